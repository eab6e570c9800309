package io.onelog.session.protocol;

import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;
import java.util.List;

/** The events for one gateway from the session shards that one shard loop leads. */
@TypeId(401)
public record ShardFrame(List<EventBatch> batches) implements Message {
  private static final int MAX_WINDOW_STEP_BYTES = 4096;

  /** Follows the rule of {@link GatewayFrame#isForwardable}. */
  @Override
  public boolean isForwardable() {
    for (EventBatch batch : batches) {
      for (SessionEvent event : batch.events()) {
        if (requiresDirectPath(event)) {
          return false;
        }
      }
    }
    return true;
  }

  private static boolean requiresDirectPath(SessionEvent event) {
    return event instanceof SessionEvent.Connected
        || event instanceof SessionEvent.ConnectHeld
        || event instanceof SessionEvent.ConnectConflict
        || event instanceof SessionEvent.RepeatRequest
        || event instanceof SessionEvent.PrepareTakeover
        || event instanceof SessionEvent.QueryDrain
        || event instanceof SessionEvent.ResumePublishes
        || event instanceof SessionEvent.Closed;
  }

  /**
   * Returns the delivery bytes after which a gateway confirms them without waiting for a request.
   */
  public static long computeWindowStep(int windowBytes) {
    return Math.clamp(windowBytes / 4, 1, MAX_WINDOW_STEP_BYTES);
  }

  /**
   * The next events of one channel.
   *
   * @param sequence counts the channel's batches from 0, which confirms that it is open
   * @param sentBytes the size of all deliveries on the channel so far, for flow control
   * @param nextConnectionEpoch the epoch that the shard will give to its next connect
   */
  public record EventBatch(
      int shardIndex,
      long channelId,
      long sequence,
      long sentBytes,
      long nextConnectionEpoch,
      List<SessionEvent> events) {
    /** Returns a batch that is out of sequence on any channel, and therefore ends it. */
    public static EventBatch reset(int shardIndex, long channelId) {
      return new EventBatch(shardIndex, channelId, -1, 0, 0, List.of());
    }
  }
}
