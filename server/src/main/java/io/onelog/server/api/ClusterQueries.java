package io.onelog.server.api;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.replication.SkippedOffsets;
import io.onelog.server.admin.Query;
import io.onelog.server.admin.QueryClient;
import io.onelog.server.admin.QueryResult;
import io.onelog.server.http.ApiException;
import io.onelog.server.http.ApiException.Code;
import io.onelog.server.http.MainLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Asks other nodes on behalf of a request. Every method blocks. Thread-safe. */
public final class ClusterQueries {
  /** Short, so that a frozen node delays a health check only this long. */
  static final Duration REPORT_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(10);

  /** How long a query is repeated; an election takes less. */
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration HANDOVER_DELAY = Duration.ofMillis(300);
  private static final int MAX_HANDOVER_DELAY_COUNT = 4;
  private static final QueryResult NO_LEADER =
      new QueryResult.Unavailable("the shard has no leader");

  private final MainLoop mainLoop;
  private final MetadataClient metadata;
  private final QueryClient client;
  private final Supplier<Map<ShardId, SkippedOffsets>> localSkippedOffsets;

  /** {@code localSkippedOffsets} is called on the main loop. */
  public ClusterQueries(
      MainLoop mainLoop,
      MetadataClient metadata,
      QueryClient client,
      Supplier<Map<ShardId, SkippedOffsets>> localSkippedOffsets) {
    this.localSkippedOffsets = localSkippedOffsets;
    this.mainLoop = mainLoop;
    this.metadata = metadata;
    this.client = client;
  }

  /**
   * Collects the reports of all nodes that may be alive, and leaves out those that do not answer.
   * If a shard refuses writes for no visible reason, it looks again for as long as a handover may
   * take. A restarted node takes its leaderships back in steps, so each look may meet another.
   */
  ClusterSnapshot takeSnapshot() {
    ClusterSnapshot snapshot = collectReports();
    for (int count = 0;
        count < (snapshot.hasFullDisk() ? 1 : MAX_HANDOVER_DELAY_COUNT)
            && snapshot.mayShowHandover();
        count++) {
      waitFor(HANDOVER_DELAY);
      ClusterSnapshot earlier = snapshot;
      snapshot = collectReports();
      snapshot.addWritableShardsOf(earlier);
    }
    return snapshot;
  }

  private ClusterSnapshot collectReports() {
    return mainLoop.awaitResult(
        callback -> {
          ClusterMetadata image = metadata.getMetadata();
          boolean isControllerReachable = metadata.isControllerReachable();
          Map<Integer, Query> queries = new TreeMap<>();
          // Without the controller, what the image says about a node's liveness is stale.
          image.getNodes().stream()
              .filter(node -> node.alive() || !isControllerReachable)
              .forEach(node -> queries.put(node.id(), new Query.ReportNode()));
          // A node that cannot join has no image, and its own report says why.
          if (image.getNodes().isEmpty()) {
            queries.put(metadata.getNodeId(), new Query.ReportNode());
          }
          sendQueries(
              queries,
              REPORT_TIMEOUT,
              answers ->
                  callback.accept(
                      new ClusterSnapshot(
                          metadata.getNodeId(),
                          isControllerReachable,
                          metadata.getDiskStatus(),
                          image,
                          selectReports(answers),
                          localSkippedOffsets.get())));
        });
  }

  /** Returns the consumer groups from a node of {@code snapshot}, or null if none has them. */
  @Nullable List<GroupView> fetchGroups(
      ClusterSnapshot snapshot, @Nullable String groupId, boolean allowsStaleGroups) {
    List<GroupView> groups = new ArrayList<>();
    for (int nodeId : snapshot.listStorageNodesByPreference()) {
      while (queryNode(
              nodeId,
              new Query.ListGroups(
                  groupId, groups.isEmpty() ? null : groups.getLast().id(), allowsStaleGroups),
              selectBarrierTimeout(snapshot.isControllerReachable()))
          instanceof QueryResult.Groups page) {
        page.groups()
            .forEach(
                group -> groups.add(GroupView.describeGroup(snapshot, group, groupId != null)));
        if (!page.hasMore()) {
          return groups;
        }
      }
    }
    return null;
  }

  /**
   * Asks the leader of {@code shardId}, and follows a change of leader.
   *
   * @param isIdempotent whether a query with an unknown outcome may be repeated
   */
  <T extends QueryResult> T queryLeader(
      ShardId shardId, Query query, boolean isIdempotent, Class<T> answerType) {
    return queryLeader(() -> shardId, _ -> query, isIdempotent, answerType);
  }

  /** As above, with a new shard and query for each attempt. */
  <T extends QueryResult> T queryLeader(
      Supplier<ShardId> shardSelector,
      Function<ShardId, Query> queryFactory,
      boolean isIdempotent,
      Class<T> answerType) {
    long startNanos = System.nanoTime();
    while (true) {
      ShardId shardId = shardSelector.get();
      int leaderId = mainLoop.getMetadata().getLeaderId(shardId);
      QueryResult answer =
          leaderId == ShardInfo.NO_NODE
              ? NO_LEADER
              : queryNode(leaderId, queryFactory.apply(shardId), QUERY_TIMEOUT);
      if (answerType.isInstance(answer)) {
        return answerType.cast(answer);
      }
      QueryResult failure = isIdempotent ? markRepeatable(answer) : answer;
      if (!(failure instanceof QueryResult.Unavailable)
          || System.nanoTime() - startNanos > RETRY_TIMEOUT.toNanos()) {
        throw createException(failure);
      }
      waitFor(RETRY_DELAY);
    }
  }

  /**
   * Sends the leader of each shard its idempotent query, all at once, and follows changes of
   * leaders. Returns every answer, in any order, or throws.
   */
  <T extends QueryResult> List<T> queryLeaders(Map<ShardId, Query> queries, Class<T> answerType) {
    long startNanos = System.nanoTime();
    Map<ShardId, Query> unanswered = new TreeMap<>(queries);
    List<T> results = new ArrayList<>();
    while (true) {
      Map<ShardId, QueryResult> answers =
          mainLoop.awaitResult(
              callback ->
                  sendQueries(
                      unanswered, metadata.getMetadata()::getLeaderId, REPORT_TIMEOUT, callback));
      boolean isOverdue = System.nanoTime() - startNanos > RETRY_TIMEOUT.toNanos();
      answers.forEach(
          (shardId, answer) -> {
            if (answerType.isInstance(answer)) {
              results.add(answerType.cast(answer));
              unanswered.remove(shardId);
            } else if (isOverdue) {
              throw new ApiException(
                  Code.UNAVAILABLE,
                  "%s/%d: %s"
                      .formatted(
                          StreamNames.getName(mainLoop.getMetadata(), shardId.streamId()),
                          shardId.index(),
                          createException(markRepeatable(answer)).getMessage()));
            }
          });
      if (unanswered.isEmpty()) {
        return results;
      }
      waitFor(RETRY_DELAY);
    }
  }

  /**
   * Sends each of {@code queries} once to the leader of its shard, all at once, and returns the
   * answers and failures by the same keys.
   */
  Map<String, QueryResult> queryLeadersOnce(
      Map<String, Query> queries, Function<String, ShardId> shardLookup) {
    return mainLoop.awaitResult(
        callback ->
            sendQueries(
                queries,
                key -> metadata.getMetadata().getLeaderId(shardLookup.apply(key)),
                REPORT_TIMEOUT,
                callback));
  }

  /** Sends {@code query} once, to the live storage node with the least id. */
  <T extends QueryResult> T queryStorageNode(Query query, Class<T> answerType) {
    List<NodeInfo> nodes = mainLoop.getMetadata().getLiveNodes(NodeRole.STORAGE);
    QueryResult answer =
        nodes.isEmpty()
            ? new QueryResult.Unavailable("no storage node is alive")
            : queryNode(nodes.getFirst().id(), query, QUERY_TIMEOUT);
    if (!answerType.isInstance(answer)) {
      throw createException(answer);
    }
    return answerType.cast(answer);
  }

  /** Sends each node of {@code queries} its query, all at once, and returns answers by node id. */
  Map<Integer, QueryResult> queryNodes(Map<Integer, Query> queries) {
    return mainLoop.awaitResult(callback -> sendQueries(queries, QUERY_TIMEOUT, callback));
  }

  /** Returns the reports of those of {@code nodeIds} that answer within {@code timeout}. */
  Map<Integer, QueryResult.NodeReport> fetchReports(Collection<Integer> nodeIds, Duration timeout) {
    Map<Integer, Query> queries = new TreeMap<>();
    nodeIds.forEach(nodeId -> queries.put(nodeId, new Query.ReportNode()));
    Map<Integer, QueryResult> answers =
        mainLoop.awaitResult(callback -> sendQueries(queries, timeout, callback));
    return selectReports(answers);
  }

  private static Map<Integer, QueryResult.NodeReport> selectReports(
      Map<Integer, QueryResult> answers) {
    Map<Integer, QueryResult.NodeReport> reports = new TreeMap<>();
    answers.forEach(
        (nodeId, answer) -> {
          if (answer instanceof QueryResult.NodeReport report) {
            reports.put(nodeId, report);
          }
        });
    return reports;
  }

  /** Without a reachable controller, a request waits only for an election that is under way. */
  static Duration selectBarrierTimeout(boolean isControllerReachable) {
    return Duration.ofSeconds(isControllerReachable ? 5 : 1);
  }

  /** Blocks the request's thread for {@code delay}. */
  static void waitFor(Duration delay) {
    try {
      Thread.sleep(delay);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new ApiException(Code.UNAVAILABLE, "the node is stopping");
    }
  }

  private QueryResult queryNode(int nodeId, Query query, Duration timeout) {
    return mainLoop.awaitResult(callback -> client.sendQuery(nodeId, query, timeout, callback));
  }

  private void sendQueries(
      Map<Integer, Query> queries, Duration timeout, Consumer<Map<Integer, QueryResult>> callback) {
    sendQueries(queries, nodeId -> nodeId, timeout, callback);
  }

  private <K extends Comparable<K>> void sendQueries(
      Map<K, Query> queries,
      ToIntFunction<K> nodeIdLookup,
      Duration timeout,
      Consumer<Map<K, QueryResult>> callback) {
    Map<K, QueryResult> answers = new TreeMap<>();
    if (queries.isEmpty()) {
      callback.accept(answers);
    }
    // The caller may change queries as soon as the callback has run.
    new TreeMap<>(queries)
        .forEach(
            (key, query) -> {
              Consumer<QueryResult> onAnswer =
                  answer -> {
                    answers.put(key, answer);
                    if (answers.size() == queries.size()) {
                      callback.accept(answers);
                    }
                  };
              int nodeId = nodeIdLookup.applyAsInt(key);
              if (nodeId == ShardInfo.NO_NODE) {
                onAnswer.accept(NO_LEADER);
              } else {
                client.sendQuery(nodeId, query, timeout, onAnswer);
              }
            });
  }

  /** For an idempotent query, an unknown outcome only means that it must be repeated. */
  private static QueryResult markRepeatable(QueryResult answer) {
    return answer instanceof QueryResult.Unknown(String reason)
        ? new QueryResult.Unavailable(reason)
        : answer;
  }

  private static ApiException createException(QueryResult failure) {
    return switch (failure) {
      case QueryResult.Unavailable(String reason) -> new ApiException(Code.UNAVAILABLE, reason);
      case QueryResult.Refused(String reason) -> new ApiException(Code.INVALID_REQUEST, reason);
      case QueryResult.Unknown(String reason) ->
          new ApiException(Code.TIMEOUT, reason + "; the outcome is unknown");
      default -> throw new IllegalStateException("unexpected answer " + failure.getClass());
    };
  }
}
