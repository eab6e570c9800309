package io.onelog.stream.server.shard;

import io.onelog.core.codec.WireWriter;
import io.onelog.stream.protocol.ChannelHeader;
import io.onelog.stream.protocol.RejectionList;
import io.onelog.stream.protocol.ShardBatchResult;
import io.onelog.stream.protocol.WriteFrameBatcher.Frame;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The encoded results of a leader's shard batches, which wait for the commit of their entries. A
 * deposed leader drops them, and the writers resend when they learn of the next leader.
 *
 * <pre>
 * int64 entryIndex, int32 length, ShardBatchResult; repeated
 * </pre>
 */
final class PendingResults {
  private static final int PREFIX_BYTES = Long.BYTES + Integer.BYTES;

  /** There is a buffer for each shard, and no budget counts an empty one. */
  private static final int MAX_IDLE_BYTES = 16 << 10;

  private final Queue<Frame> frames = new ArrayDeque<>();
  private WireWriter results = new WireWriter(0);

  /**
   * Holds the result of {@code channel} for {@code frame} until {@code entryIndex} is committed.
   */
  void addResult(
      long entryIndex,
      Frame frame,
      ChannelHeader channel,
      long endSequence,
      RejectionList rejections) {
    frames.add(frame);
    int start = results.writeLong(entryIndex).writeInt(0).getSize();
    ShardBatchResult.writeCommitted(results, channel, endSequence, rejections);
    results.reserve(0).putInt(start - Integer.BYTES, results.getSize() - start);
  }

  void onCommit(long commitIndex) {
    ByteBuffer bytes = results.reserve(0);
    int sizeBytes = results.getSize();
    int position = 0;
    while (position < sizeBytes && bytes.getLong(position) <= commitIndex) {
      int length = bytes.getInt(position + Long.BYTES);
      frames.remove().startItem().writeRaw(bytes, position + PREFIX_BYTES, length);
      position += PREFIX_BYTES + length;
    }
    if (position == sizeBytes && bytes.capacity() > MAX_IDLE_BYTES) {
      results = new WireWriter(0);
    } else if (position > 0) {
      System.arraycopy(bytes.array(), position, bytes.array(), 0, sizeBytes - position);
      results.truncate(sizeBytes - position);
    }
  }
}
