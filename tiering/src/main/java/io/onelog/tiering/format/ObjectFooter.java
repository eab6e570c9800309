package io.onelog.tiering.format;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.DecodeException;
import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.replication.remote.CandidateSpans;
import io.onelog.replication.remote.RecordQuery;
import io.onelog.storage.SegmentSummary;
import io.onelog.tiering.layout.ShardDirectory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The index with which an object ends. The object is valid zstd data, which decompresses to its
 * entries as the log has them.
 *
 * <pre>
 * block, ...      one zstd frame each, of whole entries
 * int32, int32    the header of a skippable zstd frame, which extends to the end
 * key page, ...   see {@link KeyIndex}
 * int8            format version                       -+
 * bytes           this record                           |
 * int32           CRC32C of the version and the record  | the footer
 * int32           length of the footer                 -+
 * </pre>
 *
 * @param keyPages empty if the keys are not indexed
 */
@Since(ClusterVersion.V3)
public record ObjectFooter(
    ShardDirectory directory, SegmentSummary entries, List<Block> blocks, List<Section> keyPages) {
  private static final byte FORMAT_VERSION = 1;
  private static final int TRAILER_BYTES = 2 * Integer.BYTES;
  private static final RecordCodec<ObjectFooter> CODEC = RecordCodec.of(ObjectFooter.class);

  /**
   * Consecutive entries that are compressed together.
   *
   * @param minTimestamp {@link Long#MAX_VALUE} if the block has no record
   * @param entryBytes the uncompressed length
   */
  public record Block(
      long lastIndex,
      long endOffset,
      long minTimestamp,
      long maxTimestamp,
      int entryBytes,
      Section section) {}

  /** Returns the length of the footer of {@code object}, for a reader without the range's list. */
  public static int readLength(byte[] object) {
    return ByteBuffer.wrap(object).getInt(object.length - Integer.BYTES);
  }

  /** Decodes the footer with which {@code object} ends, or throws {@link DecodeException}. */
  public static ObjectFooter decodeFromEnd(byte[] object) {
    int length =
        object.length < Integer.BYTES ? 0 : Math.clamp(readLength(object), 0, object.length);
    return decode(Arrays.copyOfRange(object, object.length - length, object.length));
  }

  /** Decodes exactly the bytes of a footer, or throws {@link DecodeException}. */
  public static ObjectFooter decode(byte[] footer) {
    int length = footer.length - TRAILER_BYTES;
    if (length < 1
        || readLength(footer) != footer.length
        || Section.computeChecksum(ByteBuffer.wrap(footer, 0, length))
            != ByteBuffer.wrap(footer).getInt(length)) {
      throw new DecodeException("the footer of length=" + footer.length + " fails its checksum");
    }
    if (footer[0] != FORMAT_VERSION) {
      throw new DecodeException("unsupported object version=" + footer[0]);
    }
    return CODEC.read(
        new WireReader(ByteBuffer.wrap(footer, 1, length - 1))
            .setClusterVersion(ClusterVersion.V3));
  }

  public byte[] encode() {
    WireWriter output =
        new WireWriter().setClusterVersion(ClusterVersion.V3).writeByte(FORMAT_VERSION);
    CODEC.write(output, this);
    output.writeInt(Section.computeChecksum(output.getView()));
    return output.writeInt(output.getSize() + Integer.BYTES).toByteArray();
  }

  /** Returns the page that {@link #findSpans} needs for {@code query}, or null if it needs none. */
  public @Nullable Section selectKeyPage(RecordQuery query) {
    return query.hasKey() && !keyPages.isEmpty()
        ? keyPages.get(KeyIndex.selectPage(query.keyHash(), keyPages.size()))
        : null;
  }

  /**
   * Returns the blocks from {@code fromOffset} on that may have records which {@code query}
   * selects.
   *
   * @param keyPage the verified bytes of {@link #selectKeyPage}
   */
  public List<CandidateSpans.Span> findSpans(
      RecordQuery query, long fromOffset, byte @Nullable [] keyPage) {
    BitSet keyBlocks =
        keyPage == null
            ? null
            : KeyIndex.findBlocks(keyPage, query.keyHash(), keyPages.size(), blocks.size());
    List<CandidateSpans.Span> spans = new ArrayList<>();
    for (int blockIndex = 0; blockIndex < blocks.size(); blockIndex++) {
      Block block = blocks.get(blockIndex);
      long startOffset = Math.max(fromOffset, getBaseOffset(blockIndex));
      if (startOffset < block.endOffset()
          && (keyBlocks == null || keyBlocks.get(blockIndex))
          && query.overlapsTimestamps(block.minTimestamp(), block.maxTimestamp())) {
        spans.add(new CandidateSpans.Span(startOffset, block.endOffset(), block.entryBytes()));
      }
    }
    return spans;
  }

  public long getFirstIndex(int blockIndex) {
    return blockIndex == 0 ? entries.firstIndex() : blocks.get(blockIndex - 1).lastIndex() + 1;
  }

  private long getBaseOffset(int blockIndex) {
    return blockIndex == 0 ? entries.baseOffset() : blocks.get(blockIndex - 1).endOffset();
  }
}
