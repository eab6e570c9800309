package io.onelog.server.api;

import static io.onelog.server.http.Permission.AUTHENTICATED;
import static java.util.Objects.requireNonNullElse;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.GrowthRequest;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.TopicTemplate;
import io.onelog.metadata.state.ConfigUpdateCheck;
import io.onelog.server.admin.Query;
import io.onelog.server.admin.QueryResult;
import io.onelog.server.http.ApiException;
import io.onelog.server.http.ApiRequest;
import io.onelog.server.http.MainLoop;
import io.onelog.server.http.Permission;
import io.onelog.server.http.Routes;
import java.util.List;
import java.util.Optional;

/** Listing, creating, altering, deleting and restoring streams. */
final class StreamRoutes {
  private final ApiContext context;
  private final MainLoop mainLoop;

  StreamRoutes(ApiContext context) {
    this.context = context;
    this.mainLoop = context.mainLoop();
  }

  void addRoutes(Routes routes) {
    routes.addRoute("GET", "/v1/streams", AUTHENTICATED, this::listStreams);
    routes.addRoute(
        "GET", "/v1/streams/{name}", AUTHENTICATED, context.confirmAbsence(this::describeStream));
    routes.addRoute("POST", "/v1/streams/{name}", AUTHENTICATED, this::createStream);
    routes.addRoute("PUT", "/v1/streams/{name}/settings", AUTHENTICATED, this::alterStream);
    routes.addRoute("DELETE", "/v1/streams/{name}", AUTHENTICATED, this::deleteStream);
    routes.addRoute("POST", "/v1/streams/{name}/restore", AUTHENTICATED, this::restoreStream);
  }

  private StreamView.Listing listStreams(ApiRequest request) {
    context.fetchCurrentMetadata();
    ClusterSnapshot snapshot = context.queries().takeSnapshot();
    StreamNames.requireSessionStream(snapshot.getMetadata());
    return new StreamView.Listing(
        StreamView.describeStreams(snapshot, ShardView.describeShards(snapshot)).stream()
            .filter(stream -> request.isVisible(Permission.DESCRIBE_STREAM, stream.name()))
            .toList());
  }

  private StreamView describeStream(ApiRequest request) {
    String name = request.getVisibleName("name", Permission.DESCRIBE_STREAM);
    ClusterSnapshot snapshot = context.queries().takeSnapshot();
    StreamInfo stream = StreamNames.requireStream(snapshot.getMetadata(), name);
    List<ShardView> shards =
        ShardView.describeShards(snapshot).stream()
            .filter(shard -> shard.stream().equals(stream.name()))
            .map(shard -> request.isClusterVisible() ? shard : shard.withoutRetentionHold())
            .toList();
    return StreamView.describeStream(snapshot, stream, shards, true);
  }

  private Object createStream(ApiRequest request) {
    String name = request.getAuthorizedName("name", Permission.MANAGE_STREAM);
    StreamSettings settings = request.readBody(StreamSettings.class);
    request.setChangeDescription(settings.toString());
    StreamConfig defaults = StreamConfig.createDefault(name);
    StreamConfig config = settings.applyTo(defaults);
    if (!List.of(defaults.template(), TopicTemplate.NONE).contains(config.template())) {
      // Such a template takes topics away from the catch-all stream.
      request.checkPermission(Permission.ALTER_CLUSTER, "");
    }
    int defaultShardCount = context.config().modules().metadata().clusterSettings().shardCount();
    long streamId =
        mainLoop
            .submitCommand(
                new Command.CreateStream(
                    name,
                    requireNonNullElse(settings.shardCount(), defaultShardCount),
                    config,
                    false))
            .value();
    return createReference(name, streamId);
  }

  private Object alterStream(ApiRequest request) {
    StreamInfo stream = fetchCurrentStream(request);
    StreamSettings settings = request.readBody(StreamSettings.class);
    request.setChangeDescription(settings.toString());
    int shardCount = requireNonNullElse(settings.shardCount(), stream.getShardCount());
    StreamConfig config = settings.applyTo(stream.config());
    ApiException.requireSuccess(ConfigUpdateCheck.validateUpdate(stream, config));
    if (shardCount == stream.getShardCount()) {
      mainLoop.submitCommand(new Command.UpdateStreamConfig(stream.id(), stream.config(), config));
    } else {
      growAndUpdate(request, stream, shardCount, config);
    }
    if (settings.events() != null) {
      Optional<String> failure = mainLoop.awaitResult(context.node()::confirmEventSettings);
      if (failure.isPresent()) {
        throw new ApiException(ApiException.Code.TIMEOUT, failure.get());
      }
    }
    return createReference(stream.name(), stream.id());
  }

  /**
   * A refused request changes nothing. The growth goes first, because its outcome depends on the
   * stream's clients at that moment, while {@code config} is known to be valid.
   */
  private void growAndUpdate(
      ApiRequest request, StreamInfo stream, int shardCount, StreamConfig config) {
    mainLoop.addShards(new Command.AddShards(stream.name(), shardCount, true, List.of()));
    ClusterMetadata metadata = mainLoop.getMetadata();
    GrowthRequest validated = StreamNames.requireStream(metadata, stream.name()).growthRequest();
    boolean isSplit =
        validated != null
            && (validated.hasDeviceState()
                || metadata.getReaders().mayHaveSubscribers(stream.id(), metadata));
    ApiException.requireSuccess(ConfigUpdateCheck.validateCompaction(stream, config, isSplit));
    boolean changesConfig = !config.equals(stream.config());
    try {
      mainLoop.addShards(new Command.AddShards(stream.name(), shardCount, false, List.of()));
    } catch (ApiException e) {
      throw changesConfig
          ? new ApiException(e.getCode(), e.getMessage() + "; the other settings are unchanged")
          : e;
    }
    if (changesConfig) {
      request.markChangeStored();
      try {
        mainLoop.submitCommand(
            new Command.UpdateStreamConfig(stream.id(), stream.config(), config));
      } catch (ApiException e) {
        throw new ApiException(
            e.getCode(),
            "the stream has grown to shardCount=%d, but for the other settings: %s"
                .formatted(shardCount, e.getMessage()));
      }
    }
  }

  private Object deleteStream(ApiRequest request) {
    StreamInfo stream = fetchCurrentStream(request);
    mainLoop.submitCommand(new Command.DeleteStream(stream.id()));
    return createReference(stream.name(), stream.id());
  }

  /**
   * It exposes records that the stream's current rules were not written for, and may take over
   * topics.
   */
  private RestoredStream restoreStream(ApiRequest request) {
    String name = request.getAuthorizedName("name", Permission.MANAGE_STREAM);
    request.checkPermission(Permission.ALTER_CLUSTER, "");
    RestoredStream.Selection selection = request.readBody(RestoredStream.Selection.class);
    request.setChangeDescription(selection.toString());
    context.fetchCurrentMetadata();
    context.requireVersion(ClusterVersion.V3, "restoring a stream");
    QueryResult.StreamRestored answer =
        context
            .queries()
            .queryStorageNode(
                new Query.RestoreStream(name, requireNonNullElse(selection.id(), -1)),
                QueryResult.StreamRestored.class);
    return new RestoredStream(
        name,
        ApiException.requireSuccess(answer.result()).value(),
        answer.timeMillis(),
        answer.emptyShardIndexes());
  }

  /** The barrier makes changes through other nodes visible here. */
  private StreamInfo fetchCurrentStream(ApiRequest request) {
    String name = request.getAuthorizedName("name", Permission.MANAGE_STREAM);
    mainLoop.submitCommand(new Command.Barrier());
    return StreamNames.requireStream(mainLoop.getMetadata(), name);
  }

  private static Object createReference(String name, long id) {
    record StreamReference(String name, long id) {}
    return new StreamReference(name, id);
  }
}
