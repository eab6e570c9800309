package io.onelog.stream.server.compaction;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.WireWriter;

/**
 * What a pass logs before its first chunk, so that a later attempt can continue it.
 *
 * @param previousEndOffset the end of the result that it extends
 */
@Since(ClusterVersion.V3)
public record PassStart(PassIdentity pass, long previousEndOffset, RemovalAges ages) {
  static final RecordCodec<PassStart> CODEC = RecordCodec.of(PassStart.class);

  @Since(ClusterVersion.V3)
  byte[] encode(ClusterVersion version) {
    WireWriter output = new WireWriter().setClusterVersion(version);
    CODEC.write(output.requireVersion(ClusterVersion.V3, "the start of a compaction pass"), this);
    return output.toByteArray();
  }

  /**
   * Returns whether a pass that extends {@code previous} with {@code newAges} keeps no other
   * records.
   */
  boolean canBeContinued(CompactedChunkIndex previous, RemovalAges newAges) {
    return pass.startOffset() == previous.startOffset()
        && previousEndOffset == previous.endOffset()
        && ages.equals(newAges);
  }
}
