package io.onelog.mqtt;

import io.onelog.core.ShardId;
import io.onelog.stream.client.PublishClient;
import io.onelog.stream.client.PublishListener;
import io.onelog.stream.client.PublishOutcome;
import io.onelog.stream.mapping.Publication;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Looks for the first attempt of a resent QoS 2 PUBLISH in the shards of other streams. A new
 * stream may have taken over the topic in between, and a shard deduplicates only its own messages.
 * A probe also fences the first attempt, in case it is still on its way. The connection is
 * suspended meanwhile.
 *
 * <p>A PUBLISH without DUP may be a resend too. Its probe also asks whether each shard awaits any
 * resend, so that the connection's later publishes need not probe the shards that do not.
 */
final class ResendProbe implements PublishListener {
  /** The token of a probe for the message. Any other token is an index in {@link #candidates}. */
  private static final int MESSAGE_TOKEN = -1;

  private final MqttConnection connection;
  private final ShardId shard;
  private final List<ShardId> candidates;
  private final Set<ShardId> shardsWithoutResends = new HashSet<>();
  private int pendingCount;
  private boolean isFound;

  /** Creates the probe of a PUBLISH that now resolves to {@code shard}. */
  ResendProbe(MqttConnection connection, ShardId shard, List<ShardId> candidates) {
    this.candidates = candidates;
    this.connection = connection;
    this.shard = shard;
  }

  /** Returns the shards of {@code usedShards} that may hold a topic of {@code shard}. */
  static List<ShardId> listCandidates(GatewayContext context, ShardId shard, ShardId[] usedShards) {
    return Arrays.stream(usedShards)
        .filter(other -> context.publishClient.mayShareTopic(shard, other))
        .toList();
  }

  /** Returns whether {@link #listCandidates} has a result, without allocation. */
  static boolean hasCandidate(GatewayContext context, ShardId shard, ShardId[] usedShards) {
    for (ShardId other : usedShards) {
      if (context.publishClient.mayShareTopic(shard, other)) {
        return true;
      }
    }
    return false;
  }

  void sendProbes(
      PublishClient client,
      Publication publication,
      long sessionId,
      long connectionEpoch,
      int packetId) {
    for (int index = 0; index < candidates.size(); index++) {
      ShardId other = candidates.get(index);
      pendingCount++;
      client.probe(other, publication, sessionId, connectionEpoch, packetId, this, MESSAGE_TOKEN);
      if (!publication.isResent()) {
        pendingCount++;
        client.probe(
            other,
            publication,
            sessionId,
            connectionEpoch,
            PublishClient.NO_PACKET_ID,
            this,
            index);
      }
    }
  }

  /** Returns {@code shards} without those that have answered that they await no resend. */
  ShardId[] filterShardsAwaitingResends(ShardId[] shards) {
    return Arrays.stream(shards)
        .filter(other -> !shardsWithoutResends.contains(other))
        .toArray(ShardId[]::new);
  }

  boolean isFor(ShardId otherShard) {
    return shard.equals(otherShard);
  }

  boolean isPending() {
    return pendingCount > 0;
  }

  /** Returns whether the first attempt is committed in another stream. */
  boolean isFound() {
    return isFound;
  }

  @Override
  public void onComplete(int token, PublishOutcome outcome) {
    if (connection.isClosed()) {
      return;
    }
    if (token == MESSAGE_TOKEN) {
      isFound |= outcome == PublishOutcome.PACKET_ID_HELD;
    } else if (outcome != PublishOutcome.PACKET_ID_HELD) {
      shardsWithoutResends.add(candidates.get(token));
    }
    if (outcome == PublishOutcome.FENCED) {
      connection.close(CloseCause.PUBLISH_FENCED);
    } else if (--pendingCount == 0) {
      connection.resume();
    }
  }
}
