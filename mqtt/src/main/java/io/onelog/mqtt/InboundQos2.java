package io.onelog.mqtt;

import io.onelog.core.ShardId;
import io.onelog.session.SessionHandle;
import io.onelog.stream.client.MoveVerdict;
import io.onelog.stream.client.PublishListener;
import io.onelog.stream.client.PublishOutcome;
import io.onelog.stream.mapping.Publication;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where the packet ids of one connection's QoS 2 publishes are held. A PUBLISH with a held packet
 * id and the same fingerprint is a resend, whatever its DUP flag. It extends the table of ids so
 * that a reading loads one object less.
 *
 * <p>A <em>durable</em> session can be resumed by another connection, so its packet ids are also
 * held in the shard of their message. Any other session uses only the table.
 */
final class InboundQos2 extends HeldPacketIds {
  /**
   * The result of {@link #releasePacketId} if it has to wait for {@link
   * WaitReason#BUFFER_CAPACITY}.
   */
  static final int NO_CAPACITY = -1;

  private static final ShardId[] NO_SHARDS = new ShardId[0];

  private final MqttConnection connection;
  private final long sessionId;
  private final long connectionEpoch;

  /** The shards in which the durable session may hold packet ids, sorted. */
  private ShardId[] usedShards;

  /** Those of {@link #usedShards} that may hold a packet id of an earlier connection. */
  private ShardId[] inheritedShards;

  /** Those of {@link #inheritedShards} that have yet to answer whether they still do. */
  private ShardId[] queriedShards = NO_SHARDS;

  /** Set while the first deferred packet is a PUBLISH whose first attempt is searched. */
  private @Nullable ResendProbe resendProbe;

  private int moveCount;
  private @Nullable ShardId moveTarget;

  InboundQos2(
      MqttConnection connection,
      long sessionId,
      long connectionEpoch,
      List<ShardId> resumedShards) {
    this.connection = connection;
    this.sessionId = sessionId;
    this.connectionEpoch = connectionEpoch;
    usedShards = resumedShards.toArray(NO_SHARDS);
    Arrays.sort(usedShards);
    inheritedShards = usedShards;
  }

  /** Callers do not modify the result. */
  ShardId[] getUsedShards() {
    return usedShards;
  }

  boolean isShardUsed(ShardId shard) {
    return wasRecentlyAdded(shard) || Arrays.binarySearch(usedShards, shard) >= 0;
  }

  void addUsedShard(ShardId shard) {
    if (Arrays.binarySearch(usedShards, shard) < 0) {
      usedShards = addShard(usedShards, shard);
    }
    connection.resume(WaitReason.SHARD_OPENING);
  }

  /**
   * Asks the other streams that may have had the topic for the first attempt of {@code
   * publication}. Once the result is {@link WaitReason#NONE}, {@link #takeProbeResult} must follow.
   */
  WaitReason probeOtherStreams(ShardId shard, Publication publication, int packetId) {
    if (resendProbe == null && !hasInheritedShardBesides(shard) && !publication.isResent()) {
      return WaitReason.NONE;
    }
    if (resendProbe == null || !resendProbe.isFor(shard)) {
      GatewayContext context = connection.context;
      List<ShardId> candidates =
          Arrays.stream(publication.isResent() ? usedShards : inheritedShards)
              .filter(other -> context.publishClient.mayShareTopic(shard, other))
              .toList();
      if (!context.capacityWaiters.checkOrAwaitCapacity(candidates, connection)) {
        return WaitReason.BUFFER_CAPACITY;
      }
      if (hasInheritedShardBesides(shard) && !publication.isResent()) {
        Arrays.stream(inheritedShards).forEach(this::queryInheritedShard);
      }
      resendProbe = new ResendProbe(connection, shard, candidates.size());
      for (ShardId other : candidates) {
        context.publishClient.probe(
            other, publication, sessionId, connectionEpoch, packetId, resendProbe, 0);
      }
    }
    return resendProbe.isPending() ? WaitReason.RESEND_PROBE : WaitReason.NONE;
  }

  /** Ends the probe, if any, and returns whether it has found the first attempt. */
  boolean takeProbeResult() {
    if (resendProbe == null) {
      return false;
    }
    boolean isFound = resendProbe.isFound();
    resendProbe = null;
    return isFound;
  }

  void cancelProbe() {
    resendProbe = null;
  }

  /** Holds the {@code packetId} of a {@code publication} that was sent to {@code shard}. */
  void holdPacketId(int packetId, ShardId shard, Publication publication) {
    // A shard can refuse a retained message, which queryInheritedShard must then not count.
    boolean isShardUncertain =
        publication.isResent()
            || (publication.isRetain() && Arrays.binarySearch(inheritedShards, shard) >= 0);
    putPacketId(
        packetId, isShardUncertain ? ANY_USED_SHARD : shard, publication.computeFingerprint());
  }

  /** Opens {@code shard}, unless the last call has asked for that. */
  void openShardForMove(SessionHandle session, ShardId shard) {
    if (!shard.equals(moveTarget)) {
      moveTarget = shard;
      session.useShard(shard, () -> addUsedShard(shard));
    }
  }

  /** Lets the publish with {@code packetId} follow its key to a used shard. */
  MoveVerdict movePacketId(int packetId) {
    // A release that is queued behind the publish would not follow it.
    if (findShard(packetId) == null) {
      return MoveVerdict.REFUSE;
    }
    putPacketId(packetId, ANY_USED_SHARD, getFingerprint(packetId));
    moveCount++;
    return MoveVerdict.FOLLOW;
  }

  /**
   * Frees {@code packetId} of a durable session. Returns the number of outcomes that {@code
   * listener} gets with {@code token}, or {@link #NO_CAPACITY}.
   */
  int releasePacketId(int packetId, PublishListener listener, int token) {
    GatewayContext context = connection.context;
    ShardId shard = findShard(packetId);
    if (shard != null && !shard.equals(ANY_USED_SHARD)) {
      remove(packetId);
      context.publishClient.release(shard, sessionId, connectionEpoch, packetId, listener, token);
      releaseInInheritedShards(packetId, shard);
      return 1;
    }
    // An earlier connection sent it first, and PUBREL has no topic that would name the shard.
    // No earlier append bounds these releases, so they need capacity of their own.
    if (!context.capacityWaiters.checkOrAwaitCapacity(Arrays.asList(usedShards), connection)) {
      return NO_CAPACITY;
    }
    remove(packetId);
    for (ShardId used : usedShards) {
      context.publishClient.release(used, sessionId, connectionEpoch, packetId, listener, token);
    }
    return usedShards.length;
  }

  /**
   * A client that has lost its state may have left {@code packetId} held in another shard than
   * {@code messageShard}. PUBCOMP does not wait for those, which may be unavailable.
   */
  private void releaseInInheritedShards(int packetId, ShardId messageShard) {
    if (!hasInheritedShardBesides(messageShard)) {
      return;
    }
    for (ShardId other : inheritedShards) {
      if (!other.equals(messageShard) && connection.context.publishClient.hasCapacity(other)) {
        connection.context.publishClient.release(
            other, sessionId, connectionEpoch, packetId, (_, _) -> {}, 0);
      }
    }
  }

  /** A shard executes operations in order, so more ids than this connection holds are inherited. */
  private void queryInheritedShard(ShardId shard) {
    if (Arrays.binarySearch(queriedShards, shard) >= 0
        || !connection.context.publishClient.hasCapacity(shard)) {
      return;
    }
    queriedShards = addShard(queriedShards, shard);
    // A packet id that moves meanwhile is counted in the shard that has refused it.
    int knownMoveCount = moveCount;
    connection.context.publishClient.probeHeldCount(
        shard,
        sessionId,
        connectionEpoch,
        countPacketIds(shard),
        (_, outcome) -> {
          queriedShards = removeShard(queriedShards, shard);
          if (outcome != PublishOutcome.PACKET_ID_HELD && moveCount == knownMoveCount) {
            inheritedShards = removeShard(inheritedShards, shard);
          }
        });
  }

  /** Requires a used {@code shard}, so a session with one such shard loads no element. */
  private boolean hasInheritedShardBesides(ShardId shard) {
    return usedShards.length > 1
        && inheritedShards.length > 0
        && (inheritedShards.length > 1 || !inheritedShards[0].equals(shard));
  }

  private static ShardId[] addShard(ShardId[] shards, ShardId added) {
    return Stream.concat(Arrays.stream(shards), Stream.of(added)).sorted().toArray(ShardId[]::new);
  }

  private static ShardId[] removeShard(ShardId[] shards, ShardId removed) {
    return Arrays.stream(shards)
        .filter(shard -> !shard.equals(removed))
        .toList()
        .toArray(NO_SHARDS);
  }
}
