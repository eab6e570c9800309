package io.onelog.tiering.format;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.WireWriter;
import io.onelog.replication.log.EntryCursor;
import io.onelog.storage.Entry;
import io.onelog.storage.SegmentSummary;
import io.onelog.stream.record.Decompressor;
import io.onelog.stream.record.RecordReader;
import io.onelog.tiering.layout.RangeEncoder;
import io.onelog.tiering.layout.ShardDirectory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Builds one object in the format that {@link ObjectFooter} describes. */
@Since(ClusterVersion.V3)
public final class ObjectWriter implements RangeEncoder {
  /** A block holds this many bytes of entries at most, or one entry. */
  public static final int DEFAULT_BLOCK_BYTES = 256 << 10;

  private final int maxBlockBytes;
  private final RecordReader reader;
  private final List<BlockKeys> blocks = new ArrayList<>();
  private final List<Section> sections = new ArrayList<>();
  private final List<byte[]> parts = new ArrayList<>();
  private final WireWriter openEntries = new WireWriter();
  private BlockKeys openBlock = new BlockKeys();

  /** {@code decompressor} opens the batches that producers have compressed, for their keys. */
  public ObjectWriter(Decompressor decompressor, int maxBlockBytes) {
    this.reader = new RecordReader(decompressor);
    this.maxBlockBytes = maxBlockBytes;
  }

  @Override
  public void addEntries(byte[] entries) {
    for (EntryCursor cursor = new EntryCursor(ByteBuffer.wrap(entries)); cursor.advance(); ) {
      Entry entry = cursor.getEntry();
      if (openEntries.getSize() + entry.getLength() > maxBlockBytes) {
        closeBlock();
      }
      openEntries.writeRaw(entry.getBuffer(), entry.getPosition(), entry.getLength());
      openBlock.addEntry(entry, reader);
    }
  }

  @Override
  public EncodedRange finishRange(ShardDirectory directory, SegmentSummary entries) {
    closeBlock();
    byte[] index = IndexEncoder.encodeIndex(directory, entries, blocks, sections);
    parts.add(index);
    return new EncodedRange(
        parts,
        ObjectFooter.readLength(index),
        KeyIndex.computeBounds(blocks, directory.shardId().index()));
  }

  private void closeBlock() {
    if (openEntries.getSize() == 0) {
      return;
    }
    byte[] compressed = BlockCodec.encodeBlock(openEntries.getView());
    long position = sections.isEmpty() ? 0 : sections.getLast().getEndPosition();
    sections.add(Section.describe(position, compressed));
    parts.add(compressed);
    blocks.add(openBlock);
    openEntries.clear();
    openBlock = new BlockKeys();
  }
}
