package io.onelog.tiering.format;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.WireWriter;
import io.onelog.replication.log.EntryCursor;
import io.onelog.replication.remote.RecordBounds;
import io.onelog.storage.Entry;
import io.onelog.storage.SegmentSummary;
import io.onelog.stream.record.Decompressor;
import io.onelog.stream.record.RecordReader;
import io.onelog.tiering.layout.RangeEncoder;
import io.onelog.tiering.layout.ShardDirectory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/** Builds one object in the format that {@link ObjectFooter} describes. */
@Since(ClusterVersion.V3)
public final class ObjectWriter implements RangeEncoder {
  /** A block holds this many bytes of entries at most, or one entry. */
  public static final int DEFAULT_BLOCK_BYTES = 256 << 10;

  private static final int SKIPPABLE_FRAME_MAGIC = 0x184D_2A50;
  private static final int SKIPPABLE_HEADER_BYTES = 2 * Integer.BYTES;

  private final int maxBlockBytes;
  private final RecordReader reader;
  private final KeyIndex keyIndex = new KeyIndex();
  private final List<ObjectFooter.Block> blocks = new ArrayList<>();
  private final List<byte[]> parts = new ArrayList<>();
  private long position;

  // The open block.
  private final WireWriter blockEntries = new WireWriter();
  private long lastIndex;
  private long endOffset;
  private long minTimestamp = Long.MAX_VALUE;
  private long maxTimestamp = Entry.NO_TIMESTAMP;

  /** {@code decompressor} opens the batches that producers have compressed, for their keys. */
  public ObjectWriter(Decompressor decompressor) {
    this(decompressor, DEFAULT_BLOCK_BYTES);
  }

  public ObjectWriter(Decompressor decompressor, int maxBlockBytes) {
    this.reader = new RecordReader(decompressor);
    this.maxBlockBytes = maxBlockBytes;
  }

  @Override
  public void addEntries(byte[] entries) {
    for (EntryCursor cursor = new EntryCursor(ByteBuffer.wrap(entries)); cursor.advance(); ) {
      Entry entry = cursor.getEntry();
      if (blockEntries.getSize() + entry.getLength() > maxBlockBytes) {
        closeBlock();
      }
      blockEntries.writeRaw(entry.getBuffer(), entry.getPosition(), entry.getLength());
      lastIndex = entry.getIndex();
      endOffset = entry.getEndOffset();
      maxTimestamp = Math.max(maxTimestamp, entry.getMaxTimestamp());
      if (entry.getRecordCount() > 0) {
        indexRecords(entry);
      }
    }
  }

  @Override
  public EncodedRange finishRange(ShardDirectory directory, SegmentSummary entries) {
    closeBlock();
    WireWriter pageBytes = new WireWriter();
    List<Section> keyPages = new ArrayList<>();
    for (byte[] page : keyIndex.encodePages(blocks.size())) {
      keyPages.add(Section.describe(position + SKIPPABLE_HEADER_BYTES + pageBytes.getSize(), page));
      pageBytes.writeRaw(page);
    }
    byte[] footer = new ObjectFooter(directory, entries, blocks, keyPages).encode();
    parts.add(
        ByteBuffer.allocate(SKIPPABLE_HEADER_BYTES)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putInt(SKIPPABLE_FRAME_MAGIC)
            .putInt(pageBytes.getSize() + footer.length)
            .array());
    parts.add(pageBytes.toByteArray());
    parts.add(footer);
    RecordBounds bounds =
        new RecordBounds(
            blocks.stream().mapToLong(ObjectFooter.Block::minTimestamp).min().orElseThrow(),
            keyIndex.computeKeyModulus(directory.shardId().index()));
    return new EncodedRange(parts, footer.length, bounds);
  }

  private void indexRecords(Entry entry) {
    reader.wrap(entry.sliceRecords());
    while (reader.next()) {
      minTimestamp = Math.min(minTimestamp, reader.getTimestamp());
      if (!reader.getKey().isNull()) {
        keyIndex.addKey(reader.getKey(), blocks.size());
      }
    }
  }

  private void closeBlock() {
    if (blockEntries.getSize() == 0) {
      return;
    }
    byte[] compressed = BlockCodec.encodeBlock(blockEntries.getView());
    blocks.add(
        new ObjectFooter.Block(
            lastIndex,
            endOffset,
            minTimestamp,
            maxTimestamp,
            blockEntries.getSize(),
            Section.describe(position, compressed)));
    parts.add(compressed);
    position += compressed.length;
    blockEntries.clear();
    minTimestamp = Long.MAX_VALUE;
    maxTimestamp = Entry.NO_TIMESTAMP;
  }
}
