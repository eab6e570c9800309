package io.onelog.session.protocol;

import io.onelog.core.codec.TypeId;
import io.onelog.transport.GatewayMessage;
import java.util.List;

/**
 * A gateway's requests to the session shards that one shard loop leads.
 *
 * <p>A <em>channel</em> joins one gateway to one leader of one session shard. It numbers its
 * batches in each direction, so it either delivers everything in order or ends; the gateway then
 * opens another and replays the state of its connections.
 *
 * @param gatewayId different after each restart of the gateway; see {@link GatewayIds}
 */
@TypeId(400)
public record GatewayFrame(long gatewayId, List<RequestBatch> batches) implements GatewayMessage {
  @Override
  public boolean isAllowedFromGateway(int senderId) {
    return GatewayIds.isOnNode(gatewayId, senderId)
        && batches.stream()
            .allMatch(batch -> batch.requests().stream().allMatch(RequestRanges::isInRange));
  }

  /**
   * A failed relay would delay the start, takeover or end of a connection beyond {@link
   * SessionRequest.Connect#UNORDERED_WINDOW_NANOS}, and admission would count any deferral as
   * queuing. See journal/3482-frozen-relay-delays-connects.md.
   */
  @Override
  public boolean isForwardable() {
    for (RequestBatch batch : batches) {
      for (SessionRequest request : batch.requests()) {
        if (requiresDirectPath(request)) {
          return false;
        }
      }
    }
    return true;
  }

  private static boolean requiresDirectPath(SessionRequest request) {
    return request instanceof SessionRequest.Connect
        || request instanceof SessionRequest.AnnounceConnect
        || request instanceof SessionRequest.AllowTakeover
        || request instanceof SessionRequest.DelayTakeover
        || request instanceof SessionRequest.Drain
        || request instanceof SessionRequest.Disconnect;
  }

  /**
   * The next requests of one channel.
   *
   * @param leaderEpoch the epoch of the leader that the gateway expects
   * @param sequence counts the channel's batches. Batch 0 opens it, is empty, and is always
   *     answered.
   * @param receivedBytes the last {@link ShardFrame.EventBatch#sentBytes} that the gateway
   *     processed
   * @param sentAtNanos the gateway's monotonic time
   */
  public record RequestBatch(
      int shardIndex,
      int leaderEpoch,
      long channelId,
      long sequence,
      long receivedBytes,
      long sentAtNanos,
      List<SessionRequest> requests) {}
}
