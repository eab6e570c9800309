package io.onelog.stream.server.retained;

import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.stream.server.state.StateChanges;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Logs the retained messages that an entry's records replace, so that the table and the log
 * together give the retained messages as of any offset.
 *
 * <p>A message of the current segment is logged as a reference, and {@link ReplacementSpans} keeps
 * its record. Retention may delete an older record at any time, so that message is copied into an
 * entry without records, which precedes its replacement. A topic thus costs at most one copy per
 * segment.
 *
 * <pre>
 * REPLACEMENTS of an entry with records, repeated:
 *   offset, offset - previousOffset, copyIndex, qos, int64 clientKey
 * REPLACEMENTS of an entry without records, repeated: length, RetainedMessage
 * </pre>
 */
public final class LoggedReplacements {
  /** The greatest encoded size of a {@link Replacement} below offset 2^42. */
  public static final int REPLACEMENT_BYTES = 28;

  private final RetainedPart part;
  private final int maxCopyEntryBytes;
  private final ToLongFunction<ByteBuffer> appendState;
  private long firstReferencedOffset;

  /**
   * Creates the writer of one leader epoch.
   *
   * @param appendState appends an entry without records, and returns its index
   */
  public LoggedReplacements(
      RetainedPart part, int maxCopyEntryBytes, ToLongFunction<ByteBuffer> appendState) {
    this.part = part;
    this.maxCopyEntryBytes = maxCopyEntryBytes;
    this.appendState = appendState;
  }

  /** Has the messages below {@code offset}, which is at most the log's end, copied from now on. */
  public void copyMessagesBelow(long offset) {
    firstReferencedOffset = Math.max(firstReferencedOffset, offset);
  }

  /**
   * Appends the copies that {@code replaced} needs, and returns the complete state changes of the
   * entry whose other ones are {@code changes}. That entry must be appended next.
   */
  public ByteBuffer logReplacements(
      List<ReplacedMessage> replaced, long baseOffset, long logStartOffset, WireWriter changes) {
    if (replaced.isEmpty()) {
      return changes.getView();
    }
    copyMessagesBelow(logStartOffset);
    WireWriter items = new WireWriter();
    for (int startIndex = 0; startIndex < replaced.size(); ) {
      startIndex = appendCopies(replaced, startIndex, items);
    }
    // The copies precede the entry at baseOffset, and may end the segment before it.
    long startOffset = Math.max(0, Math.min(firstReferencedOffset, baseOffset - 1));
    part.addSpan(
        new ReplacementSpans.Span(startOffset, replaced.getLast().offset() + 1),
        logStartOffset,
        changes);
    return wrapItems(items).writeRaw(changes.getView().position(1)).getView();
  }

  /** Returns the replacements among the {@code changes} of an entry with records, in log order. */
  public static List<Replacement> readReplacements(ByteBuffer changes) {
    WireReader items = openItems(changes);
    List<Replacement> replacements = new ArrayList<>();
    while (items.hasRemaining()) {
      long offset = items.readUnsignedVarint();
      replacements.add(
          new Replacement(
              offset,
              offset - items.readUnsignedVarint(),
              items.readUnsignedVarint(),
              (int) items.readUnsignedVarint(),
              items.readLong()));
    }
    return replacements;
  }

  /**
   * Returns the messages in the {@code changes} of the entry at a {@link Replacement#copyIndex}.
   */
  public static List<RetainedMessage> readCopies(ByteBuffer changes) {
    WireReader items = openItems(changes);
    List<RetainedMessage> copies = new ArrayList<>();
    while (items.hasRemaining()) {
      copies.add(StoredMessageCodec.decodeMessage(items.readBytes()));
    }
    return copies;
  }

  /**
   * Handles the replacements from {@code startIndex} on whose copies fill one entry, and returns
   * the next index.
   */
  private int appendCopies(List<ReplacedMessage> replaced, int startIndex, WireWriter items) {
    WireWriter copies = new WireWriter(0);
    int endIndex = startIndex;
    for (; endIndex < replaced.size(); endIndex++) {
      RetainedTable.Stored previous = replaced.get(endIndex).previous();
      if (needsCopy(previous)) {
        if (copies.getSize() > 0
            && copies.getSize() + previous.encoded().length > maxCopyEntryBytes) {
          break;
        }
        copies.writeBytes(previous.encoded());
      }
    }
    long copyIndex =
        copies.getSize() == 0
            ? Replacement.NO_COPY
            : appendState.applyAsLong(wrapItems(copies).getView());
    for (ReplacedMessage message : replaced.subList(startIndex, endIndex)) {
      RetainedTable.Stored previous = message.previous();
      items
          .writeUnsignedVarint(message.offset())
          .writeUnsignedVarint(message.offset() - previous.offset())
          .writeUnsignedVarint(needsCopy(previous) ? copyIndex : Replacement.NO_COPY)
          .writeUnsignedVarint(StoredMessageCodec.decodeMessage(previous).message().qos())
          .writeLong(message.clientKey());
    }
    return endIndex;
  }

  private boolean needsCopy(RetainedTable.Stored previous) {
    return previous.offset() < firstReferencedOffset;
  }

  private static WireWriter wrapItems(WireWriter items) {
    return StateChanges.startChange(RetainedPart.REPLACEMENTS, items.getSize(), new WireWriter())
        .writeRaw(items.getView());
  }

  private static WireReader openItems(ByteBuffer changes) {
    WireReader input = StateChanges.openChanges(changes.duplicate());
    boolean hasItems = input.hasRemaining() && input.readByte() == RetainedPart.REPLACEMENTS;
    return new WireReader(input.readSlice(hasItems ? input.readLength() : 0));
  }
}
