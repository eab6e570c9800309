package io.onelog.session;

import io.onelog.core.codec.ProtocolConstant;
import java.time.Duration;

/** The limits and timeouts of sessions. Gateways and storage nodes must use the same values. */
public record SessionConfig(Limits limits, Timeouts timeouts, Routing routing) {
  public static final SessionConfig DEFAULT =
      new SessionConfig(Limits.DEFAULT, Timeouts.DEFAULT, Routing.DEFAULT);

  /** How long an isolated gateway serves its connections. Other nodes depend on the value. */
  @ProtocolConstant public static final Duration GATEWAY_LEASE_DURATION = Duration.ofSeconds(30);

  /**
   * How long a gateway with stale metadata keeps the connections of a session shard whose leader
   * does not answer. That leader depends on the value.
   */
  public static final Duration MAX_LEADER_TIMEOUT = Duration.ofMinutes(5);

  /**
   * Bounds on memory.
   *
   * @param inboxCapacity references per session; later messages are read from the log when there is
   *     room. It is at most 65,535, which keeps the packet ids of one inbox distinct.
   * @param maxShardReferences references per session shard, above which an inbox takes only 16
   * @param maxSubscriptions subscriptions per session
   * @param maxConnectsInFlight unanswered connects per gateway and session shard, with up to three
   *     gateways; see {@link #computeConnectWindow}
   * @param maxWaitingConnects further connects that wait in the gateway, per session shard
   * @param channelWindowBytes delivery bytes on their way from one session shard to one gateway
   * @param nodeWindowBytes the same from one node to all gateways, apart from a small reserve per
   *     channel
   * @param messageCacheBytes bytes of routed messages that one node holds until they are sent; a
   *     message that does not fit is read from the log again
   * @param requestsPerCycle gateway requests that a storage node handles before it polls its
   *     sockets again
   */
  public record Limits(
      int inboxCapacity,
      int maxShardReferences,
      int maxSubscriptions,
      int maxConnectsInFlight,
      int maxWaitingConnects,
      int channelWindowBytes,
      int nodeWindowBytes,
      int messageCacheBytes,
      int requestsPerCycle) {
    public static final Limits DEFAULT =
        new Limits(4096, 200_000, 1024, 128, 65_536, 1 << 20, 8 << 20, 32 << 20, 256);

    /** Rejects an {@code inboxCapacity} that would repeat a packet id. */
    public Limits {
      if (inboxCapacity < 1 || inboxCapacity > 65_535) {
        throw new IllegalArgumentException(
            "inboxCapacity=" + inboxCapacity + " is not between 1 and 65535");
      }
    }

    /**
     * Returns the unanswered connects that each of {@code gatewayCount} gateways may have per
     * session shard. Their sum is nearly constant, so a storm waits in the gateways, and not in
     * front of the requests of connected devices. See journal/28-fleet-scale-layout.md.
     */
    public int computeConnectWindow(int gatewayCount) {
      return (int)
          Math.min(
              maxConnectsInFlight,
              Math.ceilDiv(3L * maxConnectsInFlight, Math.max(1, gatewayCount)));
    }
  }

  /**
   * Intervals and timeouts.
   *
   * @param batchInterval the least time between two frames from a gateway to a storage node; zero
   *     sends once per loop cycle
   * @param tickInterval the resolution of a storage node's timers, and the unit of the time for
   *     which a PUBACK or PUBCOMP stays out of the log
   * @param retryDelay the wait before a refused request is repeated
   * @param heartbeatInterval how often a gateway confirms its channels
   * @param requestTimeout the silence after which a channel, poll or read is given up
   * @param gatewayGracePeriod how long connections outlive the loss of contact with their gateway,
   *     before undelayed wills are published
   * @param maxSessionExpiry the longest time for which a disconnected session is kept
   */
  public record Timeouts(
      Duration batchInterval,
      Duration tickInterval,
      Duration retryDelay,
      Duration heartbeatInterval,
      Duration requestTimeout,
      Duration gatewayGracePeriod,
      Duration maxSessionExpiry) {
    public static final Timeouts DEFAULT =
        new Timeouts(
            Duration.ZERO,
            Duration.ofMillis(100),
            Duration.ofMillis(25),
            Duration.ofSeconds(1),
            Duration.ofSeconds(4),
            Duration.ofSeconds(15),
            Duration.ofDays(30));
  }

  /**
   * Settings for reading stream shards on behalf of sessions.
   *
   * @param keyBucketCount the largest size in bits of the key filter that a source applies
   * @param maxReplyBytes the bytes of messages, or of log scanned per shard, that end a reply
   * @param maxReadsInFlight payload and refill reads that one node has outstanding
   * @param maxDirectSubscriptions the most subscriptions of a session shard for which a record goes
   *     straight into inboxes, and not into queues
   * @param maxPollWait how often a source reports the progress of a poll that matches nothing
   * @param cursorCheckpointInterval how often cursors that passed no match are logged
   */
  public record Routing(
      int keyBucketCount,
      int maxReplyBytes,
      int maxReadsInFlight,
      int maxDirectSubscriptions,
      Duration maxPollWait,
      Duration cursorCheckpointInterval) {
    public static final Routing DEFAULT =
        new Routing(1 << 22, 512 << 10, 64, 16, Duration.ofSeconds(1), Duration.ofSeconds(1));
  }
}
