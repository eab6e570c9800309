package io.onelog.session.server.state;

import static java.util.Objects.requireNonNull;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The outcomes whose records may belong to an open or aborted transaction, and the ranges that wait
 * for deliveries, by sequence.
 */
public final class HeldEvents {
  /** An encoded {@link EventQueue.Element} in a snapshot. */
  @Since(ClusterVersion.V4)
  public record Image(long sequence, byte[] element) {}

  /** The array's header, a tree node and its key. */
  private static final int ELEMENT_OVERHEAD_BYTES = 80;

  private final NavigableMap<Long, byte[]> elementsBySequence = new TreeMap<>();
  private long sizeBytes;

  /** Returns the estimated heap of the events. */
  public long getSizeBytes() {
    return sizeBytes;
  }

  public int getCount() {
    return elementsBySequence.size();
  }

  public List<Long> listSequences() {
    return List.copyOf(elementsBySequence.keySet());
  }

  public OutboxEvent readEvent(long sequence) {
    return EventQueue.decodeElement(requireNonNull(elementsBySequence.get(sequence))).event();
  }

  public boolean isRange(long sequence) {
    return readEvent(sequence) instanceof OutboxEvent.RangeOutcome;
  }

  void addElement(long sequence, byte[] element) {
    elementsBySequence.put(sequence, element);
    sizeBytes += element.length + ELEMENT_OVERHEAD_BYTES;
  }

  void removeElement(long sequence) {
    sizeBytes -=
        requireNonNull(elementsBySequence.remove(sequence)).length + ELEMENT_OVERHEAD_BYTES;
  }

  List<Image> takeImage() {
    return elementsBySequence.entrySet().stream()
        .map(entry -> new Image(entry.getKey(), entry.getValue()))
        .toList();
  }
}
