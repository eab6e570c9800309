package io.onelog.transport.migration;

import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.WireReader;
import org.jspecify.annotations.Nullable;

/** The start of the first frame of a build that precedes cluster versions. */
public record UnversionedHello(
    int magic, int sourceNodeId, int targetNodeId, int lane, boolean hasSourceAddress) {
  /** Says what such a peer is, and what its operator must do. */
  public static final String INCOMPATIBILITY =
      "it runs a build without cluster versions (0a980aa or older), which cannot work with cluster"
          + " version 1 or later; stop all nodes for this upgrade";

  static final int LAST_MAGIC = 0x4F4C4704;
  static final RecordCodec<UnversionedHello> CODEC = RecordCodec.of(UnversionedHello.class);

  private static final int FIRST_MAGIC = 0x4F4C4701;

  /** Returns null if {@code body} is the handshake of another build. */
  public static @Nullable UnversionedHello tryRead(WireReader body) {
    UnversionedHello hello = CODEC.read(body);
    return hello.magic >= FIRST_MAGIC && hello.magic <= LAST_MAGIC ? hello : null;
  }

  /** Returns whether an {@link UnversionedPeerProbe} has sent it. A node names its address. */
  public boolean isProbe() {
    return !hasSourceAddress;
  }
}
