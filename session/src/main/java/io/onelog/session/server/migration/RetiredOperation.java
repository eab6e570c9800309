package io.onelog.session.server.migration;

import io.onelog.core.ShardId;
import io.onelog.core.codec.TypeId;
import io.onelog.security.Principal;
import io.onelog.session.Will;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The operations of entry version 2 that are no longer a {@code SessionOperation}. */
public sealed interface RetiredOperation {
  /** Ended a connection, or amended its end. */
  @TypeId(2)
  record Disconnect(
      long sessionId, long atMs, long expirySeconds, boolean keepWill, long startedSequence)
      implements RetiredOperation {}

  /** See {@link DeferredStarts}. */
  @TypeId(28)
  record DeferStart(long sessionId, String filter, Map<ShardId, StartPosition> positionsBySource)
      implements RetiredOperation {}

  /** Set the deferred start of the first scan in {@code source} to {@code offset}. */
  @TypeId(29)
  record ResolveStart(long sessionId, ShardId source, long offset) implements RetiredOperation {}

  /** Bounded the entries that a connection may have been sent. */
  @TypeId(211)
  record SetSendLimit(long sessionId, long endSequence) implements RetiredOperation {}

  /** Marked a socket that a silent gateway could hold. An upgrade has stopped that gateway. */
  @TypeId(212)
  record MarkSocket(long sessionId, boolean isPossiblyOpen) implements RetiredOperation {}

  /** Kept the unreleased QoS 2 packet ids of an ended connection for the next one. */
  @TypeId(213)
  record SaveReceipts(long sessionId, Receipts receipts) implements RetiredOperation {}

  /** Kept the will that a CONNECT had canceled. */
  @TypeId(214)
  record SetSuspendedWill(
      long sessionId, @Nullable SuspendedWill will, @Nullable SuspendedWill fallback)
      implements RetiredOperation {}

  /** Made the suspended will that of the session again. */
  @TypeId(215)
  record RestoreWill(long sessionId) implements RetiredOperation {}

  /** Excluded the delay of a disconnect's commit from the expiry. */
  @TypeId(220)
  record ExtendExpiry(long sessionId, long extensionSeconds) implements RetiredOperation {}

  /** Recorded that the shard was available at {@code atMs}, after an outage of {@code outageMs}. */
  @TypeId(221)
  record Heartbeat(long atMs, long outageMs) implements RetiredOperation {}

  /** Recorded that no outage was measured until the next {@link Heartbeat}. */
  @TypeId(222)
  record SuspendHeartbeats() implements RetiredOperation {}

  /** A canceled will with its connection; {@code will} is null once it has been restored. */
  record SuspendedWill(
      @Nullable Will will,
      Principal principal,
      long gatewayId,
      long connectionId,
      long expirySeconds,
      long disconnectedAtMs,
      boolean isInGracePeriod,
      long expiryExtensionSeconds) {}

  /** The latest commit offset of a stream shard that was known before a SUBACK. */
  record StartPosition(int leaderEpoch, long commitOffset) {}

  /** Packet ids, and the fingerprints of their messages. */
  record Receipts(long connectionEpoch, int[] packetIds, long[] fingerprints) {}
}
