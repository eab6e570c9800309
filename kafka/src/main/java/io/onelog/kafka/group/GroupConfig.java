package io.onelog.kafka.group;

import java.time.Duration;

/**
 * The limits and timeouts of consumer groups.
 *
 * @param initialRebalanceDelay how long the first rebalance waits after each new member
 * @param consumerSessionTimeout the session timeout in the consumer protocol, where the server sets
 *     it
 * @param consumerHeartbeatInterval the heartbeat interval in the consumer protocol
 * @param maxGroups the number of groups with members at which a coordinator refuses new groups
 * @param maxMembers the number of members of a group
 * @param maxSubscriptionBytes the total size of a member's protocol metadata
 * @param maxUnsavedBytes the heap of a coordinator's members beyond what the controller has saved
 * @param maxOffsetMetadataLength the length of the string committed with an offset
 */
public record GroupConfig(
    Duration initialRebalanceDelay,
    Duration minSessionTimeout,
    Duration maxSessionTimeout,
    Duration consumerSessionTimeout,
    Duration consumerHeartbeatInterval,
    int maxGroups,
    int maxMembers,
    int maxSubscriptionBytes,
    long maxUnsavedBytes,
    int maxOffsetMetadataLength) {
  public static final GroupConfig DEFAULT =
      new GroupConfig(
          Duration.ofMillis(500),
          Duration.ofSeconds(1),
          Duration.ofMinutes(30),
          Duration.ofSeconds(45),
          Duration.ofSeconds(1),
          10_000,
          1_000,
          256 << 10,
          32 << 20,
          4_096);
}
