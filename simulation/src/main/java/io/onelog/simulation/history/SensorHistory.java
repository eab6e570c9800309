package io.onelog.simulation.history;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The sequences 1, 2, 3 and so on that each sensor has sent, and which of them a reader may lack.
 * The deletion of their stream and the loss of their cluster are interruptions: a sequence that was
 * sent before the end of an interruption is optional, and keeps its order.
 */
public final class SensorHistory {
  /** The keys of devices that publish at QoS 1, and so may store a sequence again. */
  public static final String QOS_1_PREFIX = "once-or-more";

  public static final String RETAINING_PREFIX = "retaining";

  private final Map<String, Integer> sentSequences = new TreeMap<>();
  private final Map<String, Integer> maxOptionalSequences = new TreeMap<>();
  private final Map<String, Integer> minRetainedSequences = new TreeMap<>();

  /** By key and sequence, the time of the first acknowledgment, unless the sequence is optional. */
  private final Map<String, NavigableMap<Integer, Long>> acknowledgedNanos = new TreeMap<>();

  private boolean isInterrupted;

  /** Returns the history of a cluster that is restored from the backups of this one. */
  public SensorHistory createSuccessor() {
    SensorHistory successor = new SensorHistory();
    successor.sentSequences.putAll(sentSequences);
    successor.endInterruption();
    return successor;
  }

  /** Returns a history with the acknowledgments that this one has now. */
  public SensorHistory copyAcknowledgments() {
    SensorHistory copy = new SensorHistory();
    acknowledgedNanos.forEach(
        (key, times) -> copy.acknowledgedNanos.put(key, new TreeMap<>(times)));
    return copy;
  }

  /** Returns the next sequence of {@code key}, which is about to be sent. */
  public int createSequence(String key) {
    return sentSequences.merge(key, 1, Integer::sum);
  }

  public int getSentSequence(String key) {
    return sentSequences.getOrDefault(key, 0);
  }

  public void recordAcknowledgment(String key, int sequence, long nowNanos) {
    if (!isOptional(key, sequence)) {
      acknowledgedNanos.computeIfAbsent(key, _ -> new TreeMap<>()).putIfAbsent(sequence, nowNanos);
      requireRetained(key, sequence);
    }
  }

  /** From now on, a new subscriber must get a retained {@code sequence} or a later one. */
  public void requireRetained(String key, int sequence) {
    if (key.startsWith(RETAINING_PREFIX)) {
      minRetainedSequences.merge(key, sequence, Math::max);
    }
  }

  public Map<String, Integer> getMinRetainedSequences() {
    return minRetainedSequences;
  }

  /** Returns each key's last sequence that is acknowledged and not optional. */
  public Map<String, Integer> listRequiredSequences() {
    Map<String, Integer> sequences = new TreeMap<>();
    if (!isInterrupted) {
      acknowledgedNanos.forEach((key, times) -> sequences.put(key, times.lastKey()));
    }
    return sequences;
  }

  /** Returns the sequences since the last complete interruption that precede {@code endNanos}. */
  public Map<String, List<Integer>> listAcknowledgedBefore(long endNanos) {
    Map<String, List<Integer>> sequences = new TreeMap<>();
    acknowledgedNanos.forEach(
        (key, times) ->
            sequences.put(
                key,
                times.entrySet().stream()
                    .filter(time -> time.getValue() < endNanos)
                    .map(Map.Entry::getKey)
                    .toList()));
    return sequences;
  }

  public void startInterruption() {
    isInterrupted = true;
    minRetainedSequences.clear();
  }

  public void endInterruption() {
    isInterrupted = false;
    maxOptionalSequences.putAll(sentSequences);
    acknowledgedNanos.clear();
  }

  public boolean isOptional(String key, int sequence) {
    return isInterrupted || sequence <= maxOptionalSequences.getOrDefault(key, 0);
  }

  /** Returns whether {@code sequence} is a duplicate or follows a later one, and must not. */
  public static boolean isRepeated(String key, int lastSequence, int sequence) {
    return sequence <= lastSequence && !key.startsWith(QOS_1_PREFIX);
  }

  /** Returns whether a reader may get {@code sequence} if its greatest is {@code lastSequence}. */
  public boolean mayFollow(String key, int lastSequence, int sequence) {
    return !isRepeated(key, lastSequence, sequence)
        && (sequence <= lastSequence + 1 || isOptional(key, sequence - 1));
  }
}
