package io.onelog.simulation.check;

import io.onelog.simulation.history.Event;
import io.onelog.simulation.history.History;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;

/** P4: committed offsets and persistent sessions survive, and readers resume from them. */
final class ResumptionChecker extends Checker {
  private record Key(String group, TopicPartition partition) {}

  /** The commits of one group in one partition. */
  private static final class Commits {
    final Set<Long> sentOffsets = new HashSet<>();

    /** The greatest acknowledged offset, by the time from which it was that. */
    final NavigableMap<Long, Long> acknowledgedOffsets = new TreeMap<>(Map.of(Long.MIN_VALUE, -1L));
  }

  private final History history;
  private final Map<Key, Commits> commits = new HashMap<>();
  private final Set<String> devicesWithSession = new HashSet<>();

  ResumptionChecker(History history) {
    super("P4");
    this.history = history;
  }

  @Override
  public void onEvent(Event event) {
    switch (event) {
      case Event.CommitSent sent ->
          sent.offsets()
              .forEach(
                  (partition, offset) ->
                      getCommits(sent.group(), partition).sentOffsets.add(offset));
      case Event.CommitAcknowledged commit -> {
        NavigableMap<Long, Long> offsets =
            getCommits(commit.group(), commit.partition()).acknowledgedOffsets;
        offsets.put(
            history.getNowNanos(), Math.max(commit.offset(), offsets.lastEntry().getValue()));
      }
      case Event.OffsetFetched fetched -> {
        Commits known = getCommits(fetched.group(), fetched.partition());
        long acknowledgedOffset =
            known.acknowledgedOffsets.lowerEntry(fetched.sentNanos()).getValue();
        require(
            fetched.offset() >= acknowledgedOffset,
            fetched,
            " is below the acknowledged offset=",
            acknowledgedOffset);
        require(
            fetched.offset() == -1 || known.sentOffsets.contains(fetched.offset()),
            fetched,
            " was never committed");
      }
      case Event.Connected connected when connected.isPersistent() ->
          require(
              devicesWithSession.add(connected.device()) || connected.isSessionPresent(),
              connected,
              " has lost its session");
      case Event.Connected connected ->
          require(!connected.isSessionPresent(), connected, " has a session after a clean start");
      default -> {}
    }
  }

  private Commits getCommits(String group, TopicPartition partition) {
    return commits.computeIfAbsent(new Key(group, partition), _ -> new Commits());
  }
}
