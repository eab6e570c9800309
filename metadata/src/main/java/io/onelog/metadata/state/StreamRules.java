package io.onelog.metadata.state;

import static java.util.Objects.requireNonNull;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.CleanupConfig;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.ClusterSettings;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.CommandResult.Status;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.TieringConfig;
import io.onelog.metadata.TopicTemplate;
import java.util.List;
import java.util.UUID;

/** Creation, configuration and deletion of streams. */
final class StreamRules {
  private static final int MAX_TOTAL_SHARDS = 100_000;
  private static final String SESSION_STREAM_NAME = "__sessions";

  private StreamRules() {}

  /** Creates the built-in streams, once, when enough storage nodes have registered. */
  static void createInitialStreams(ControllerState state) {
    ClusterSettings settings = state.settings;
    ClusterMetadata metadata = state.getMetadataWithoutStreams();
    if (metadata.getNextStreamId() > 0
        || metadata.getNodes().stream().filter(node -> node.hasRole(NodeRole.STORAGE)).count()
            < settings.initialNodeCount()
        || !ReplicaPlacement.isPossible(metadata, MembershipRules.computeReplicaCount(state))) {
      return;
    }
    addStream(
        state,
        SESSION_STREAM_NAME,
        placeShards(state, settings.sessionShardCount(), List.of()),
        new StreamConfig(
            TopicTemplate.parse("$sessions/{key}"),
            StreamConfig.UNLIMITED,
            StreamConfig.UNLIMITED,
            false));
    addInitialStream(state, "readings", TopicTemplate.parse("devices/{key}/readings/#"));
    addInitialStream(
        state, StreamInfo.COMMANDS_STREAM_NAME, TopicTemplate.parse("devices/{key}/commands/#"));
    addInitialStream(state, "mqtt", TopicTemplate.CATCH_ALL);
  }

  static CommandResult createStream(ControllerState state, Command.CreateStream command) {
    CommandResult validation = validateCreation(state, command);
    if (validation.isOk()) {
      validation = validateReplicas(state, command.shardCount(), command.replicas());
    }
    if (validation.isOk()) {
      validation = StateAdmission.admitStream(state, command);
    }
    if (!validation.isOk()) {
      return validation;
    }
    List<ShardInfo> shards = placeShards(state, command.shardCount(), command.replicas());
    validation = ReplicaCapacity.checkNewShards(state, shards);
    return !validation.isOk() || command.validateOnly()
        ? validation
        : CommandResult.createSuccess(
            addStream(
                state,
                command.name(),
                shards,
                pinIfAssigned(command.config(), command.replicas())));
  }

  static CommandResult deleteStream(ControllerState state, Command.DeleteStream command) {
    StreamInfo stream = state.getStream(command.streamId());
    if (stream == null || stream.isInternal()) {
      return createNotFound(command.streamId());
    }
    if (stream.config().template().isCatchAll()) {
      return CommandResult.createFailure(
          Status.INVALID_CONFIG,
          "stream '" + stream.name() + "' stores every unmatched MQTT topic and cannot be deleted");
    }
    if (stream.holdsEvents()) {
      return CommandResult.createFailure(
          Status.INVALID_CONFIG,
          "stream '%s' is built in and cannot be deleted; set events=off to stop its events"
              .formatted(stream.name()));
    }
    if (state.rulesVersion >= 7) {
      SealRules.sealStream(state, stream);
    } else {
      state.removeStream(stream.id());
    }
    if (state.rulesVersion >= 5 && !stream.config().template().equals(TopicTemplate.NONE)) {
      state.recordDeletion(stream);
    }
    GroupRules.removeStream(state, stream);
    if (command.retiresLeaderEpochs()) {

      state.retiredProducerIdLimit = state.nextProducerId;
      for (ShardInfo shard : stream.shards()) {
        state.retiredLeaderEpoch = Math.max(state.retiredLeaderEpoch, shard.leaderEpoch());
      }
    }
    EventStreamRules.createEventStreams(state);
    return CommandResult.OK;
  }

  static CommandResult updateConfig(ControllerState state, Command.UpdateStreamConfig command) {
    StreamInfo stream = state.getStream(command.streamId());
    if (stream == null || stream.isInternal()) {
      return createNotFound(command.streamId());
    }
    if (!command.expectedConfig().equals(stream.config())) {
      return CommandResult.createFailure(
          Status.CONFLICT, "the settings of stream '" + stream.name() + "' have changed");
    }
    CommandResult validation =
        state.getClusterVersion().isAtLeast(ClusterVersion.V4)
            ? ConfigUpdateCheck.validateUpdate(stream, command.config())
            : validateConfigUpdate(stream, command.config());
    if (validation.isOk()) {
      if (!stream.withConfig(command.config()).requestsOutcomes()) {
        SealRules.reserveReportedOffsets(state, stream);
      }
      state.putStream(
          stream.withConfig(
              command.config().withEdgeNodePartitioning(stream.config().partitionsByEdgeNode())));
    }
    return validation;
  }

  static CommandResult validateConfigUpdate(StreamInfo stream, StreamConfig config) {
    if (!config.template().equals(stream.config().template())) {
      return CommandResult.createFailure(
          Status.INVALID_CONFIG,
          "the template '"
              + stream.config().template()
              + "' of stream '"
              + stream.name()
              + "' cannot be changed");
    }
    return validateRetention(config);
  }

  /** Balancing would otherwise undo the assignment. */
  static StreamConfig pinIfAssigned(StreamConfig config, List<List<Integer>> replicas) {
    return replicas.isEmpty() ? config : config.withPinned(true);
  }

  /**
   * Kafka clients compare the leader epochs of a topic name across its deletion. A greater epoch
   * makes them validate their position, which takes them to the start of the new log.
   */
  static List<ShardInfo> placeShards(
      ControllerState state, int shardCount, List<List<Integer>> replicas) {
    ClusterMetadata metadata = state.getMetadataWithoutStreams();
    int leaderEpoch = state.retiredLeaderEpoch + 1;
    return replicas.isEmpty()
        ? ReplicaPlacement.placeShards(
            metadata,
            state.getStreamTotals(),
            MembershipRules.computeReplicaCount(state),
            shardCount,
            leaderEpoch,
            state.getClusterVersion())
        : replicas.stream()
            .map(nodeIds -> ReplicaPlacement.createShard(metadata, nodeIds, leaderEpoch))
            .toList();
  }

  static CommandResult validateReplicas(
      ControllerState state, int shardCount, List<List<Integer>> replicas) {
    if (!replicas.isEmpty() && replicas.size() != shardCount) {
      return CommandResult.createFailure(
          Status.INVALID_REPLICAS,
          "expected the replicas of %d shards, got %d".formatted(shardCount, replicas.size()));
    }
    for (List<Integer> nodeIds : replicas) {
      CommandResult validation = MoveRules.validateReplicas(state, nodeIds, null);
      if (!validation.isOk()) {
        return CommandResult.createFailure(Status.INVALID_REPLICAS, validation.message());
      }
    }
    return CommandResult.OK;
  }

  static CommandResult validateShardCount(ControllerState state, int currentCount, int shardCount) {
    if (shardCount <= currentCount || shardCount > ClusterSettings.MAX_SHARDS_PER_STREAM) {
      return CommandResult.createFailure(
          Status.INVALID_SHARD_COUNT,
          "expected shardCount from %d to %d, got %d"
              .formatted(currentCount + 1, ClusterSettings.MAX_SHARDS_PER_STREAM, shardCount));
    }
    ClusterMetadata metadata = state.getMetadataWithoutStreams();
    if (state.getStream(StreamInfo.SESSION_STREAM_ID) == null
        || metadata.getLiveNodes(NodeRole.STORAGE).isEmpty()) {
      return CommandResult.createFailure(
          Status.OVERLOADED, "the cluster is waiting for its storage nodes");
    }
    if (!ReplicaPlacement.isPossible(metadata, MembershipRules.computeReplicaCount(state))) {
      return CommandResult.createFailure(
          Status.NOT_ENOUGH_NODES,
          "too few storage nodes for replicationFactor="
              + MembershipRules.computeReplicaCount(state));
    }
    int totalShardCount = shardCount - currentCount + state.getStreamTotals().getShardCount();
    return totalShardCount <= MAX_TOTAL_SHARDS
        ? CommandResult.OK
        : CommandResult.createFailure(
            Status.LIMIT_EXCEEDED,
            "totalShardCount=" + totalShardCount + " would exceed " + MAX_TOTAL_SHARDS);
  }

  private static CommandResult validateCreation(
      ControllerState state, Command.CreateStream command) {
    if (!StreamInfo.isValidName(command.name())) {
      return CommandResult.createFailure(
          Status.INVALID_NAME,
          "a stream name has 1 to 249 ASCII letters, digits, '.', '_' or '-', and is not '.' or '..'");
    }
    if (state.getStreamByName(command.name()) != null) {
      return CommandResult.createFailure(
          Status.ALREADY_EXISTS, "stream '" + command.name() + "' already exists");
    }
    if ((state.rulesVersion >= 6 && command.name().equals(SESSION_STREAM_NAME))
        || (state.getClusterVersion().isAtLeast(ClusterVersion.V4)
            && command.name().equals(TransactionRules.STREAM_NAME))) {
      return CommandResult.createFailure(
          Status.INVALID_NAME, "name '" + command.name() + "' is reserved for the internal stream");
    }
    CommandResult validation = validateShardCount(state, 0, command.shardCount());
    if (!validation.isOk()) {
      return validation;
    }
    TopicTemplate template = command.config().template();
    StreamInfo stream = state.findOverlappingStream(template);
    if (stream != null) {
      return CommandResult.createFailure(
          Status.INVALID_CONFIG,
          "template '%s' overlaps '%s' of stream '%s'"
              .formatted(template, stream.config().template(), stream.name()));
    }
    return validateRetention(command.config());
  }

  private static CommandResult validateRetention(StreamConfig config) {
    if (config.cleanup().policy() == CleanupConfig.Policy.COMPACT_AND_DELETE
        && config.retentionBytes() != StreamConfig.UNLIMITED) {
      return CommandResult.createFailure(
          Status.INVALID_CONFIG,
          "a compacted stream cannot be limited by size, got retentionBytes="
              + config.retentionBytes());
    }
    if (config.cleanup().maxCompactionLagMs() < config.cleanup().minCompactionLagMs()) {
      return CommandResult.createFailure(
          Status.INVALID_CONFIG,
          "maxCompactionLagMs=%d is below minCompactionLagMs=%d"
              .formatted(
                  config.cleanup().maxCompactionLagMs(), config.cleanup().minCompactionLagMs()));
    }
    if (Math.min(config.maxUnreadMs(), config.maxUnreadBytes()) < StreamConfig.UNLIMITED) {
      return CommandResult.createFailure(
          Status.INVALID_CONFIG,
          "expected -1 or more, got maxUnreadMs=%d, maxUnreadBytes=%d"
              .formatted(config.maxUnreadMs(), config.maxUnreadBytes()));
    }
    TieringConfig tiering = config.getTiering();
    if (Math.min(tiering.localRetentionMs(), tiering.localRetentionBytes())
        < TieringConfig.SAME_AS_RETENTION) {
      return CommandResult.createFailure(
          Status.INVALID_CONFIG,
          "expected -2 or more, got localRetentionMs=%d, localRetentionBytes=%d"
              .formatted(tiering.localRetentionMs(), tiering.localRetentionBytes()));
    }
    if (config.retentionMs() < StreamConfig.UNLIMITED
        || config.retentionBytes() < StreamConfig.UNLIMITED) {
      return CommandResult.createFailure(
          Status.INVALID_CONFIG,
          "expected -1 or more, got retentionMs="
              + config.retentionMs()
              + ", retentionBytes="
              + config.retentionBytes());
    }
    return CommandResult.OK;
  }

  private static void addInitialStream(ControllerState state, String name, TopicTemplate template) {
    ClusterSettings settings = state.settings;
    addStream(
        state,
        name,
        placeShards(state, settings.shardCount(), List.of()),
        new StreamConfig(template, settings.retentionMs(), settings.retentionBytes(), false)
            .withEdgeNodePartitioning(
                template.isCatchAll() && state.getClusterVersion().isAtLeast(ClusterVersion.V3)));
  }

  private static int addStream(
      ControllerState state, String name, List<ShardInfo> shards, StreamConfig config) {
    int streamId = state.getNextStreamId();
    addStream(state, streamId, name, shards, config);
    return streamId;
  }

  static void addStream(
      ControllerState state,
      int streamId,
      String name,
      List<ShardInfo> shards,
      StreamConfig config) {
    state.putStream(
        new StreamInfo(
            streamId,
            new UUID(state.clusterId, streamId),
            name,
            config,
            shards,
            state.retiredProducerIdLimit,
            SealRules.listBaseOffsets(state, name, shards.size()),
            null,
            List.of(),
            null,
            List.of(),
            List.of()));
    GroupRules.addStream(state, requireNonNull(state.getStream(streamId)));
  }

  private static CommandResult createNotFound(int streamId) {
    return CommandResult.createFailure(
        Status.NOT_FOUND, "streamId=" + streamId + " does not exist");
  }
}
