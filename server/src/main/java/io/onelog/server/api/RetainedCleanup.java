package io.onelog.server.api;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.MutableMetadataView;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.ShardRouting;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.TopicTemplate;
import io.onelog.security.Authorizer;
import io.onelog.security.Permissions;
import io.onelog.security.Principal;
import io.onelog.server.admin.Query;
import io.onelog.server.admin.QueryResult;
import io.onelog.server.http.ApiException;
import io.onelog.session.protocol.ClientKeys;
import io.onelog.stream.mapping.KeyEncoding;
import io.onelog.stream.record.Slice;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Removes a deleted device's retained messages from every shard: those that it published, and those
 * under its own key in the streams that it may publish to. The latter include messages that version
 * 0.1.0 stored without their publisher.
 */
final class RetainedCleanup {
  private RetainedCleanup() {}

  /** Throws if a shard is unavailable, once the other shards have removed their messages. */
  static void removeMessages(ApiContext context, String clientId) {
    ClusterMetadata metadata = context.mainLoop().getMetadata();
    List<ShardRouting> routings;
    // A child shard may have inherited messages between its own removal and its parent's.
    do {
      routings = listGrownRoutings(metadata);
      removeFromShards(context, metadata, clientId);
      context.mainLoop().submitCommand(new Command.Barrier());
      metadata = context.mainLoop().getMetadata();
    } while (!routings.equals(listGrownRoutings(metadata)));
  }

  private static List<ShardRouting> listGrownRoutings(ClusterMetadata metadata) {
    return metadata.getStreams().stream()
        .map(StreamInfo::getRouting)
        .filter(routing -> !routing.steps().isEmpty())
        .toList();
  }

  private static void removeFromShards(
      ApiContext context, ClusterMetadata metadata, String clientId) {
    long clientKey = ClientKeys.computeClientKey(clientId);
    Map<Integer, List<Query.RetainedTarget>> targetsByLeader =
        groupTargetsByLeader(metadata, clientId);
    Map<Integer, Query> queries = new TreeMap<>();
    targetsByLeader.forEach(
        (leaderId, targets) -> queries.put(leaderId, new Query.RemoveRetained(clientKey, targets)));
    queries.remove(ShardInfo.NO_NODE);
    Map<Integer, QueryResult> answers = context.queries().queryNodes(queries);
    targetsByLeader
        .keySet()
        .removeIf(leaderId -> answers.get(leaderId) instanceof QueryResult.Completed);
    for (List<Query.RetainedTarget> targets : targetsByLeader.values()) {
      for (Query.RetainedTarget target : targets) {
        Query retry = new Query.RemoveRetained(clientKey, List.of(target));
        try {
          context.queries().queryLeader(target.shardId(), retry, true, QueryResult.Completed.class);
        } catch (ApiException e) {
          throw new ApiException(
              ApiException.Code.PENDING,
              "the device is deleted, but may still have retained messages; repeat the request: "
                  + e.getMessage());
        }
      }
    }
  }

  private static Map<Integer, List<Query.RetainedTarget>> groupTargetsByLeader(
      ClusterMetadata metadata, String clientId) {
    MutableMetadataView view = new MutableMetadataView();
    view.publish(metadata);
    Permissions permissions =
        new Authorizer(view).getPermissions(new Principal.Device(clientId), clientId);
    Map<Integer, List<Query.RetainedTarget>> targetsByLeader = new TreeMap<>();
    for (StreamInfo stream : metadata.getStreams()) {
      if (stream.isInternal()) {
        continue;
      }
      String keyTopic = findOwnTopic(stream.config().template(), clientId, permissions);
      for (int index = 0; index < stream.getShardCount(); index++) {
        ShardId shardId = new ShardId(stream.id(), index);
        targetsByLeader
            .computeIfAbsent(metadata.getLeaderId(shardId), _ -> new ArrayList<>())
            .add(new Query.RetainedTarget(shardId, keyTopic));
      }
    }
    return targetsByLeader;
  }

  private static @Nullable String findOwnTopic(
      TopicTemplate template, String clientId, Permissions permissions) {
    String key =
        KeyEncoding.LEVEL.encode(new Slice().wrap(clientId.getBytes(StandardCharsets.UTF_8)));
    String topic = template.formatTopic(key, null);
    return !template.isCatchAll() && permissions.canPublish(topic) ? topic : null;
  }
}
