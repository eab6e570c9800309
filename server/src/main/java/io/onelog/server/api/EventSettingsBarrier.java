package io.onelog.server.api;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.server.admin.Query;
import io.onelog.server.admin.QueryResult;
import io.onelog.server.http.ApiException;
import java.util.Map;
import java.util.TreeMap;

/** Makes a change of a stream's {@code events} hold for every record that follows its response. */
final class EventSettingsBarrier {
  /** Each attempt repeats its queries for 5 s. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  private EventSettingsBarrier() {}

  /** Blocks until every session shard has committed the settings of this node's metadata. */
  static void awaitSessionShards(ApiContext context) {
    ClusterMetadata metadata = context.mainLoop().getMetadata();
    if (!context.node().getVersionGate().isActive(ClusterVersion.V4)) {
      return;
    }
    Map<ShardId, Query> queries = new TreeMap<>();
    StreamNames.requireSessionStream(metadata)
        .forEachShard(
            (shardId, _) ->
                queries.put(
                    shardId, new Query.ConfirmEventSettings(shardId, metadata.getVersion())));
    for (int attempt = 1; ; attempt++) {
      try {
        context.queries().queryLeaders(queries, QueryResult.Completed.class);
        return;
      } catch (ApiException e) {
        if (attempt == MAX_ATTEMPT_COUNT) {
          throw new ApiException(
              ApiException.Code.TIMEOUT,
              "the settings are stored, but commands may lack outcomes until a repetition of this request succeeds; "
                  + e.getMessage());
        }
      }
    }
  }
}
