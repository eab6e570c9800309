package io.onelog.metadata;

import java.time.Duration;

/**
 * The timers and limits of the controller and its client.
 *
 * @param heartbeatInterval how often a node sends a heartbeat to each voter
 * @param failureTimeout the silence after which the controller declares a node dead
 * @param retryInterval how long an unanswered request or proposal waits before it is repeated
 * @param commandTimeout when {@link MetadataClient#submit} reports an unknown outcome
 * @param voteTimeout how long an election that has enough votes waits for the other live members
 * @param groupCommitInterval the least time between two log entries for group commands alone
 * @param generationInterval how often a node raises and syncs its disk generation
 * @param groupRetention the controller running time after which an unused, empty group expires,
 *     unless it is established
 * @param groupProtectionAge the span of activity after which a group is established
 * @param maxQueuedCommands the capacity of each of the client's two command queues
 * @param maxMovesPerNode the replicas that automatic moves copy to one node at a time
 * @param trustsDataDirectories whether a majority starts without waiting for absent nodes. It is
 *     off because a copy that is restored without {@code onelog node restore} then loses
 *     acknowledged data; turn it on only where that cannot happen. See
 *     journal/2101-declared-identity.md.
 */
public record MetadataConfig(
    ClusterSettings clusterSettings,
    Duration heartbeatInterval,
    Duration failureTimeout,
    Duration retryInterval,
    Duration commandTimeout,
    Duration voteTimeout,
    Duration groupCommitInterval,
    Duration generationInterval,
    Duration groupRetention,
    Duration groupProtectionAge,
    int maxQueuedCommands,
    int maxMovesPerNode,
    boolean trustsDataDirectories,
    SlowNodeConfig slowNodes,
    PlacementConfig placement) {

  public static final MetadataConfig DEFAULT =
      new MetadataConfig(
          ClusterSettings.DEFAULT,
          Duration.ofMillis(200),
          Duration.ofSeconds(1),
          Duration.ofMillis(400),
          Duration.ofSeconds(5),
          Duration.ofMillis(300),
          Duration.ofMillis(20),
          Duration.ofMillis(100),
          Duration.ofDays(7),
          Duration.ofHours(1),
          16_384,
          8,
          false,
          SlowNodeConfig.DEFAULT,
          PlacementConfig.DEFAULT);

  public MetadataConfig withClusterSettings(ClusterSettings settings) {
    return new MetadataConfig(
        settings,
        heartbeatInterval,
        failureTimeout,
        retryInterval,
        commandTimeout,
        voteTimeout,
        groupCommitInterval,
        generationInterval,
        groupRetention,
        groupProtectionAge,
        maxQueuedCommands,
        maxMovesPerNode,
        trustsDataDirectories,
        slowNodes,
        placement);
  }

  public MetadataConfig withGroupRetention(Duration retention) {
    return withGroupExpiry(retention, groupProtectionAge);
  }

  public MetadataConfig withGroupExpiry(Duration retention, Duration protectionAge) {
    return new MetadataConfig(
        clusterSettings,
        heartbeatInterval,
        failureTimeout,
        retryInterval,
        commandTimeout,
        voteTimeout,
        groupCommitInterval,
        generationInterval,
        retention,
        protectionAge,
        maxQueuedCommands,
        maxMovesPerNode,
        trustsDataDirectories,
        slowNodes,
        placement);
  }

  public MetadataConfig withPlacement(PlacementConfig newPlacement) {
    return new MetadataConfig(
        clusterSettings,
        heartbeatInterval,
        failureTimeout,
        retryInterval,
        commandTimeout,
        voteTimeout,
        groupCommitInterval,
        generationInterval,
        groupRetention,
        groupProtectionAge,
        maxQueuedCommands,
        maxMovesPerNode,
        trustsDataDirectories,
        slowNodes,
        newPlacement);
  }
}
