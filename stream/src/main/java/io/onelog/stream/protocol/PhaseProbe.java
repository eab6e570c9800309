package io.onelog.stream.protocol;

import static io.onelog.core.codec.ClusterVersion.V5;

import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.transport.GatewayMessage;
import io.onelog.transport.Message;

/**
 * Follows shard batches to a relay's endpoint, and asks how long they wait on that node: for the
 * next forwarding if the sender is a gateway, and for the deferred round if it is a relay.
 *
 * @param dueNanos the sender's monotonic time at which the batches were due to leave
 * @param sentAtNanos the sender's monotonic time at which they left
 */
@Since(V5)
@TypeId(2812)
public record PhaseProbe(long dueNanos, long sentAtNanos) implements GatewayMessage {
  /**
   * The answer to a probe.
   *
   * @param deadlineNanos the latest {@code dueNanos} at which the batches would have been in time
   * @param sentAtNanos that of the probe
   * @param periodNanos the time between two deadlines
   * @param roundTime that of the answering node
   */
  @Since(V5)
  @TypeId(2813)
  public record Reply(long deadlineNanos, long sentAtNanos, long periodNanos, long roundTime)
      implements Message {}
}
