package io.onelog.metadata.state;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.ClusterSettings;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.CommandResult.Status;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.TopicTemplate;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;

/** Creation, configuration and deletion of streams. */
final class StreamRules {
  private static final int MAX_TOTAL_SHARDS = 100_000;

  /** Kafka's rule for topic names. Such a name is also a valid MQTT topic level. */
  private static final Pattern VALID_NAME = Pattern.compile("(?!\\.\\.?$)[a-zA-Z0-9._-]{1,249}");

  private StreamRules() {}

  /** Creates the built-in streams, once, when enough storage nodes have registered. */
  static void createInitialStreams(ControllerState state) {
    ClusterSettings settings = state.settings;
    ClusterMetadata metadata = state.getMetadata();
    if (metadata.getNextStreamId() > 0
        || metadata.getNodes().stream().filter(node -> node.hasRole(NodeRole.STORAGE)).count()
            < settings.initialNodeCount()
        || !ReplicaPlacement.isPossible(metadata, settings.replicationFactor())) {
      return;
    }
    addStream(
        state,
        "__sessions",
        settings.sessionShardCount(),
        new StreamConfig(
            TopicTemplate.parse("$sessions/{key}"),
            StreamConfig.UNLIMITED,
            StreamConfig.UNLIMITED,
            false));
    addInitialStream(state, "readings", TopicTemplate.parse("devices/{key}/readings/#"));
    addInitialStream(state, "commands", TopicTemplate.parse("devices/{key}/commands/#"));
    addInitialStream(state, "mqtt", TopicTemplate.CATCH_ALL);
  }

  static CommandResult createStream(ControllerState state, Command.CreateStream command) {
    CommandResult validation = validateCreation(state.getMetadata(), state.settings, command);
    return !validation.isOk() || command.validateOnly()
        ? validation
        : CommandResult.createSuccess(
            addStream(state, command.name(), command.shardCount(), command.config()));
  }

  static CommandResult deleteStream(ControllerState state, Command.DeleteStream command) {
    StreamInfo stream = state.getMetadata().getStream(command.streamId());
    if (stream == null || stream.isInternal()) {
      return createNotFound(command.streamId());
    }
    if (stream.config().template().isCatchAll()) {
      return CommandResult.createFailure(
          Status.INVALID_CONFIG,
          "stream '" + stream.name() + "' stores every unmatched MQTT topic and cannot be deleted");
    }
    state.removeStream(stream.id());
    GroupRules.deleteStreamOffsets(state, stream.id());
    return CommandResult.OK;
  }

  static CommandResult updateConfig(ControllerState state, Command.UpdateStreamConfig command) {
    StreamInfo stream = state.getMetadata().getStream(command.streamId());
    if (stream == null || stream.isInternal()) {
      return createNotFound(command.streamId());
    }
    if (!command.config().template().equals(stream.config().template())) {
      return CommandResult.createFailure(
          Status.INVALID_CONFIG,
          "the template '"
              + stream.config().template()
              + "' of stream '"
              + stream.name()
              + "' cannot be changed");
    }
    CommandResult validation = validateRetention(command.config());
    if (validation.isOk()) {
      state.putStream(stream.withConfig(command.config()));
    }
    return validation;
  }

  private static CommandResult validateCreation(
      ClusterMetadata metadata, ClusterSettings settings, Command.CreateStream command) {
    if (!VALID_NAME.matcher(command.name()).matches()) {
      return CommandResult.createFailure(
          Status.INVALID_NAME,
          "a stream name has 1 to 249 ASCII letters, digits, '.', '_' or '-', and is not '.' or '..'");
    }
    if (metadata.getStreamByName(command.name()) != null) {
      return CommandResult.createFailure(
          Status.ALREADY_EXISTS, "stream '" + command.name() + "' already exists");
    }
    if (command.shardCount() < 1 || command.shardCount() > ClusterSettings.MAX_SHARDS_PER_STREAM) {
      return CommandResult.createFailure(
          Status.INVALID_SHARD_COUNT,
          "expected shardCount from 1 to "
              + ClusterSettings.MAX_SHARDS_PER_STREAM
              + ", got "
              + command.shardCount());
    }
    if (metadata.getSessionStream() == null
        || !ReplicaPlacement.isPossible(metadata, settings.replicationFactor())) {
      return CommandResult.createFailure(
          Status.NOT_ENOUGH_NODES,
          "too few storage nodes for replicationFactor=" + settings.replicationFactor());
    }
    int totalShardCount = command.shardCount();
    TopicTemplate template = command.config().template();
    for (StreamInfo stream : metadata.getStreams()) {
      totalShardCount += stream.getShardCount();
      if (!stream.isInternal() && template.overlaps(stream.config().template())) {
        return CommandResult.createFailure(
            Status.INVALID_CONFIG,
            "template '%s' overlaps '%s' of stream '%s'"
                .formatted(template, stream.config().template(), stream.name()));
      }
    }
    if (totalShardCount > MAX_TOTAL_SHARDS) {
      return CommandResult.createFailure(
          Status.LIMIT_EXCEEDED,
          "totalShardCount=" + totalShardCount + " would exceed " + MAX_TOTAL_SHARDS);
    }
    return validateRetention(command.config());
  }

  private static CommandResult validateRetention(StreamConfig config) {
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
        settings.shardCount(),
        new StreamConfig(template, settings.retentionMs(), settings.retentionBytes(), false));
  }

  private static int addStream(
      ControllerState state, String name, int shardCount, StreamConfig config) {
    ClusterMetadata metadata = state.getMetadata();
    int streamId = metadata.getNextStreamId();
    List<ShardInfo> shards =
        ReplicaPlacement.placeShards(metadata, state.settings.replicationFactor(), shardCount);
    state.putStream(
        new StreamInfo(streamId, new UUID(state.clusterId, streamId), name, config, shards));
    return streamId;
  }

  private static CommandResult createNotFound(int streamId) {
    return CommandResult.createFailure(
        Status.NOT_FOUND, "streamId=" + streamId + " does not exist");
  }
}
