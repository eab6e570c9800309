package io.onelog.kafka.group;

import com.google.re2j.Pattern;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.loop.WorkBudget;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.StreamInfo;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The streams that the patterns of one group match. Each pattern is matched once against each
 * stream. That starts at the periodic check, never for a heartbeat, and yields by the work budget.
 */
final class PatternMatches {
  /** A match takes up to one step per instruction and character. */
  private static final int STEPS_PER_WORK_UNIT = 128;

  private final EventLoop loop;
  private final Map<String, Scan> scansByRegex = new HashMap<>();
  private final Deque<Scan> runningScans = new ArrayDeque<>();
  private boolean isLoading = true;
  private boolean hasNewMatches;

  /** The progress of one pattern through the stream ids. */
  private final class Scan {
    final String regex;
    final List<Integer> streamIds = new ArrayList<>();
    int nextStreamId;

    /** Compiled only while the scan runs, since it may be far larger than {@link #regex}. */
    @Nullable Pattern pattern;

    Scan(String regex) {
      this.regex = regex;
    }

    void matchNextStream(ClusterMetadata metadata, WorkBudget budget) {
      StreamInfo stream = metadata.getStream(nextStreamId++);
      budget.charge(1);
      if (stream == null || stream.isInternal()) {
        return;
      }
      if (pattern == null) {
        pattern = Pattern.compile(regex);
        budget.charge(pattern.programSize());
      }
      budget.charge((long) pattern.programSize() * stream.name().length() / STEPS_PER_WORK_UNIT);
      if (matchesName(pattern, stream.name())) {
        streamIds.add(stream.id());
        hasNewMatches = true;
      }
    }
  }

  PatternMatches(EventLoop loop) {
    this.loop = loop;
  }

  /** The matcher recurses, and version 0.1.0 saved patterns above the present limit. */
  static boolean matchesName(Pattern pattern, String name) {
    try {
      return pattern.matches(name);
    } catch (StackOverflowError _) {
      return false;
    }
  }

  static Set<String> listRegexes(Collection<ConsumerMember> members) {
    return members.stream()
        .map(member -> member.subscription.regex())
        .filter(regex -> !regex.isEmpty())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /**
   * Returns whether the first {@link #update} is still matching. An assignment by its partial
   * result would revoke partitions.
   */
  boolean isLoading() {
    return isLoading;
  }

  /** Returns the matches so far. Some may have been deleted since. */
  List<Integer> getStreamIds(String regex) {
    Scan scan = scansByRegex.get(regex);
    return scan == null ? List.of() : scan.streamIds;
  }

  /** Forgets the patterns that none of {@code members} has any more. */
  void removeUnused(Collection<ConsumerMember> members) {
    scansByRegex.keySet().retainAll(listRegexes(members));
  }

  /**
   * Starts to match new patterns and streams. Returns whether matching has ended with results that
   * no earlier call has reported.
   */
  boolean update(Collection<ConsumerMember> members, ClusterMetadata metadata) {
    if (runningScans.isEmpty()) {
      for (String regex : listRegexes(members)) {
        Scan scan = scansByRegex.computeIfAbsent(regex, Scan::new);
        if (scan.nextStreamId < metadata.getNextStreamId()) {
          scan.streamIds.removeIf(streamId -> metadata.getStream(streamId) == null);
          runningScans.add(scan);
        }
      }
      continueScans(metadata);
    }
    boolean hasChanged = hasNewMatches && runningScans.isEmpty();
    hasNewMatches &= !hasChanged;
    return hasChanged;
  }

  /** Ends the work for a group that is being discarded. */
  void stopMatching() {
    runningScans.clear();
  }

  private void continueScans(ClusterMetadata metadata) {
    WorkBudget budget = loop.getWorkBudget();
    while (!runningScans.isEmpty()) {
      if (budget.isExhausted()) {
        loop.executeInNextCycle(() -> continueScans(metadata));
        return;
      }
      Scan scan = runningScans.getFirst();
      scan.matchNextStream(metadata, budget);
      if (scan.nextStreamId == metadata.getNextStreamId()) {
        scan.pattern = null;
        runningScans.removeFirst();
      }
    }
    isLoading = false;
  }
}
