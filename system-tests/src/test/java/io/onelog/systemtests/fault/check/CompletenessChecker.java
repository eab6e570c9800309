package io.onelog.systemtests.fault.check;

import io.onelog.systemtests.fault.history.Event.Acknowledged;
import io.onelog.systemtests.fault.history.Event.Assigned;
import io.onelog.systemtests.fault.history.Event.Delivered;
import io.onelog.systemtests.fault.history.Event.FaultStarted;
import io.onelog.systemtests.fault.history.Event.LoadStopped;
import io.onelog.systemtests.fault.history.Event.Produced;
import io.onelog.systemtests.fault.history.Event.Read;
import io.onelog.systemtests.fault.history.Event.ScanEnded;
import io.onelog.systemtests.fault.history.Event.Subscribed;
import io.onelog.systemtests.fault.history.History.Entry;
import io.onelog.systemtests.fault.history.MessageId;
import io.onelog.systemtests.fault.history.MessageId.Series;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Checks that acknowledged messages reached every group, subscriber and scan. */
final class CompletenessChecker {
  /**
   * A scan during an outage may miss messages acknowledged this shortly before it began, because a
   * follower learns the commit index after the writer does.
   */
  static final long COMMIT_PROPAGATION_MILLIS = 2000;

  private record Acknowledgment(long timeMillis, MessageId message) {}

  private final Violations violations;
  private final Map<String, Set<MessageId>> received = new HashMap<>();
  private final Set<String> groups = new TreeSet<>();
  private final Map<Series, List<String>> subscribers = new HashMap<>();
  private final List<Acknowledgment> acknowledgments = new ArrayList<>();
  private long faultStartMillis;

  CompletenessChecker(List<Entry> entries, Violations violations) {
    this.violations = violations;
    for (Entry entry : entries) {
      switch (entry.event()) {
        case Read read -> getReceived(read.group()).add(read.message());
        case Delivered delivered -> getReceived(delivered.device()).add(delivered.message());
        case Assigned assigned -> groups.add(assigned.group());
        case Subscribed(String device, Series series) ->
            subscribers.computeIfAbsent(series, _ -> new ArrayList<>()).add(device);
        default -> {}
      }
    }
  }

  void checkEntry(Entry entry) {
    switch (entry.event()) {
      case Acknowledged(MessageId message) ->
          acknowledgments.add(new Acknowledgment(entry.timeMillis(), message));
      case Produced produced ->
          acknowledgments.add(new Acknowledgment(entry.timeMillis(), produced.message()));
      case FaultStarted _ -> faultStartMillis = entry.timeMillis();
      case ScanEnded scan -> checkScan(entry, scan);
      case LoadStopped _ ->
          acknowledgments.forEach(acknowledgment -> checkReaders(entry, acknowledgment.message()));
      default -> {}
    }
  }

  private void checkScan(Entry entry, ScanEnded scan) {
    for (Acknowledgment acknowledgment : acknowledgments) {
      MessageId message = acknowledgment.message();
      if (message.series().stream().equals(scan.stream())
          && acknowledgment.timeMillis() < faultStartMillis - COMMIT_PROPAGATION_MILLIS) {
        checkReceipt(entry, Rule.P5_COMMITTED_DATA_IS_READABLE, scan.reader(), message);
      }
    }
  }

  private void checkReaders(Entry entry, MessageId message) {
    Stream.concat(groups.stream(), subscribers.getOrDefault(message.series(), List.of()).stream())
        .forEach(
            reader ->
                checkReceipt(entry, Rule.P3_EVERY_MESSAGE_REACHES_EVERY_READER, reader, message));
  }

  private void checkReceipt(Entry entry, Rule rule, String reader, MessageId message) {
    violations.require(
        getReceived(reader).contains(message),
        rule,
        entry,
        "%s did not receive %s",
        reader,
        message);
  }

  private Set<MessageId> getReceived(String reader) {
    return received.computeIfAbsent(reader, _ -> new HashSet<>());
  }
}
