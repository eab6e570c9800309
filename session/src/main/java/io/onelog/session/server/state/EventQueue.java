package io.onelog.session.server.state;

import static io.onelog.core.Invariants.checkInvariant;
import static io.onelog.core.codec.ClusterVersion.V3;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encoded events in the order of the log. Each has an index, which is not replicated. */
public final class EventQueue {
  /** The formats store the ordinal. */
  public enum Id {
    PRESENCE,
    DELIVERIES,

    /** The commands that matched nothing in this shard, until all others have been asked. */
    UNMATCHED,

    /** The outcomes whose commands have yet to be read, and the later ones of their clients. */
    @Since(ClusterVersion.V6)
    LOOKUPS
  }

  /** An event with its number among all events of the shard. */
  @Since(V3)
  public record Element(long sequence, OutboxEvent event) {}

  /** A queue in a snapshot. */
  public record Image(List<byte[]> elements, OutboxEvent.@Nullable Gap openGap) {}

  private static final RecordCodec<Element> CODEC = RecordCodec.of(Element.class);

  /** An array's header and padding, and its slot in {@link #elements}. */
  private static final int ELEMENT_OVERHEAD_BYTES = 28;

  private static final byte[] REMOVED = {};

  private List<byte[]> elements = new ArrayList<>();
  private int firstSlot;
  private long startIndex;
  private long sizeBytes;
  private OutboxEvent.@Nullable Gap openGap;

  public long getStartIndex() {
    return startIndex;
  }

  public long getEndIndex() {
    return startIndex + elements.size() - firstSlot;
  }

  /** Returns the estimated heap of the events. */
  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the events that were lost after the last one in the queue, if any. */
  public OutboxEvent.@Nullable Gap getOpenGap() {
    return openGap;
  }

  /** Decodes the events from {@code fromIndex} on, until {@code maxBytes} of heap are exceeded. */
  public List<Element> readElements(long fromIndex, long endIndex, long maxBytes) {
    List<Element> decoded = new ArrayList<>();
    long remainingBytes = maxBytes;
    for (long index = fromIndex; index < endIndex && remainingBytes > 0; index++) {
      byte[] bytes = elements.get(firstSlot + Math.toIntExact(index - startIndex));
      decoded.add(decodeElement(bytes));
      remainingBytes -= bytes.length + ELEMENT_OVERHEAD_BYTES;
    }
    return decoded;
  }

  static Element decodeElement(byte[] bytes) {
    return CODEC.read(new WireReader(bytes).setClusterVersion(V3));
  }

  @Since(V3)
  static byte[] encodeElement(Element element, WireWriter scratch) {
    CODEC.write(scratch.clear().setClusterVersion(V3), element);
    return scratch.toByteArray();
  }

  void addElement(byte[] element, boolean isGap) {
    addBytes(element);
    if (isGap) {
      openGap = null;
    }
  }

  void removeElements(int count) {
    checkInvariant(
        count <= elements.size() - firstSlot,
        "removedCount=%d exceeds eventCount=%d",
        count,
        elements.size() - firstSlot);
    for (int endSlot = firstSlot + count; firstSlot < endSlot; firstSlot++) {
      sizeBytes -= elements.set(firstSlot, REMOVED).length + ELEMENT_OVERHEAD_BYTES;
    }
    startIndex += count;
    if (2 * firstSlot >= elements.size()) {
      elements = new ArrayList<>(elements.subList(firstSlot, elements.size()));
      firstSlot = 0;
    }
  }

  void countLostEvents(long count, long timeMs) {
    openGap =
        openGap == null
            ? new OutboxEvent.Gap(timeMs, timeMs, count)
            : new OutboxEvent.Gap(timeMs, openGap.firstTimeMs(), openGap.count() + count);
  }

  Image takeImage() {
    return new Image(elements.subList(firstSlot, elements.size()), openGap);
  }

  void restoreImage(Image image) {
    image.elements().forEach(this::addBytes);
    openGap = image.openGap();
  }

  private void addBytes(byte[] bytes) {
    elements.add(bytes);
    sizeBytes += bytes.length + ELEMENT_OVERHEAD_BYTES;
  }
}
