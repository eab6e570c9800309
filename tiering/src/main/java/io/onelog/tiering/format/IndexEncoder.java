package io.onelog.tiering.format;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.WireWriter;
import io.onelog.storage.SegmentSummary;
import io.onelog.tiering.layout.ShardDirectory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Encodes the skippable frame with which an object ends: the key pages and the footer. */
@Since(ClusterVersion.V3)
public final class IndexEncoder {
  private static final int SKIPPABLE_FRAME_MAGIC = 0x184D_2A50;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private IndexEncoder() {}

  /** Encodes the index alone, for entries that stay in the local log. */
  public static byte[] encodeIndex(
      ShardDirectory directory, SegmentSummary entries, List<BlockKeys> blocks) {
    return encodeIndex(
        directory, entries, blocks, blocks.stream().map(_ -> new Section(0, 0, 0)).toList());
  }

  /** Encodes the index that follows the {@code sections} of {@code blocks}. */
  static byte[] encodeIndex(
      ShardDirectory directory,
      SegmentSummary entries,
      List<BlockKeys> blocks,
      List<Section> sections) {
    long position = sections.getLast().getEndPosition();
    WireWriter output = new WireWriter().writeRaw(new byte[HEADER_BYTES]);
    List<Section> keyPages = new ArrayList<>();
    for (byte[] page : KeyIndex.encodePages(blocks)) {
      keyPages.add(Section.describe(position + output.getSize(), page));
      output.writeRaw(page);
    }
    List<ObjectFooter.Block> described =
        IntStream.range(0, blocks.size())
            .mapToObj(index -> blocks.get(index).describeBlock(sections.get(index)))
            .toList();
    byte[] frame =
        output
            .writeRaw(new ObjectFooter(directory, entries, described, keyPages).encode())
            .toByteArray();
    ByteBuffer.wrap(frame)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(SKIPPABLE_FRAME_MAGIC)
        .putInt(frame.length - HEADER_BYTES);
    return frame;
  }
}
