package io.onelog.mqtt;

import io.onelog.core.ShardId;
import io.onelog.stream.client.MoveVerdict;
import io.onelog.stream.client.PublishListener;
import io.onelog.stream.client.PublishOutcome;
import io.onelog.stream.record.Slice;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Records the latency of one publish, and passes its outcome to {@code delegate}. */
record SamplingListener(
    GatewayContext context, boolean isOrdinary, PublishListener delegate, long startNanos)
    implements PublishListener {

  static PublishListener wrapIfSampled(
      GatewayContext context, @Nullable PublishWindow window, PublishListener delegate) {
    if (!context.metrics.acknowledgmentLatency.selectEvent()) {
      return delegate;
    }
    boolean isOrdinary = window == null || window.isOrdinary();
    return new SamplingListener(context, isOrdinary, delegate, context.loop.getMonotonicNanos());
  }

  @Override
  public void onComplete(int token, PublishOutcome outcome) {
    long nowNanos = context.loop.getMonotonicNanos();
    context.metrics.acknowledgmentLatency.recordLatency(
        nowNanos - startNanos, TimeUnit.NANOSECONDS);
    if (isOrdinary) {
      context.congestion.recordLatency(nowNanos, nowNanos - startNanos);
      context.resumePacer.recordLatency(nowNanos, nowNanos - startNanos);
    }
    delegate.onComplete(token, outcome);
  }

  @Override
  public MoveVerdict decideMove(ShardId shard, int packetId, @Nullable Slice topic) {
    return delegate.decideMove(shard, packetId, topic);
  }
}
