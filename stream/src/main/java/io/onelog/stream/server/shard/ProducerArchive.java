package io.onelog.stream.server.shard;

import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.stream.server.state.StateChanges;
import java.util.Arrays;
import java.util.List;

/**
 * A hash table of expired producers whose chains are in the shard's log. Memory holds only the
 * entry index of each bucket's latest {@link Node}.
 */
final class ProducerArchive {
  /** Ends a chain that has all expired producers of its bucket. */
  static final long CHAIN_END = 0;

  /** Ends a chain that lacks the producers which an earlier release has expired. */
  static final long TRUNCATED_CHAIN_END = -1;

  /** Part of the stored format. */
  private static final int BUCKET_BITS = 8;

  /** Empty until the first expiry. */
  private long[] headIndexes = new long[0];

  /**
   * The state of a producer at its expiry, which is the first change of entry {@code entryIndex}.
   *
   * @param previousIndex the entry of the bucket's previous node, or an end of the chain
   */
  record Node(
      long producerId,
      long entryIndex,
      long previousIndex,
      int firstSequence,
      List<ProducerTable.Batch> batches) {
    static final RecordCodec<Node> CODEC = RecordCodec.of(Node.class);
  }

  boolean isEmpty() {
    return headIndexes.length == 0;
  }

  /** Returns where the chain of {@code producerId} starts. The archive must not be empty. */
  long getHeadIndex(long producerId) {
    return headIndexes[computeBucket(producerId)];
  }

  /** The {@code previousIndex} of the first node ends every chain. */
  void addNode(Node node) {
    if (isEmpty()) {
      headIndexes = new long[1 << BUCKET_BITS];
      Arrays.fill(headIndexes, node.previousIndex());
    }
    headIndexes[computeBucket(node.producerId())] = node.entryIndex();
  }

  void writeSnapshot(WireWriter log) {
    if (!isEmpty()) {
      StateChanges.startChange(ProducerPart.PRODUCER_ARCHIVE_HEADS, 0, log);
      Arrays.stream(headIndexes).forEach(log::writeLong);
    }
  }

  void readSnapshot(WireReader input) {
    headIndexes = new long[1 << BUCKET_BITS];
    Arrays.setAll(headIndexes, _ -> input.readLong());
  }

  /** Fibonacci hashing, because the first ids of all blocks have the same low bits. */
  private static int computeBucket(long producerId) {
    return (int) ((producerId * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - BUCKET_BITS));
  }
}
