package io.onelog.simulation.check;

import io.onelog.core.ShardId;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.StreamInfo;
import io.onelog.server.admin.Query;
import io.onelog.server.admin.QueryResult;
import io.onelog.session.protocol.ClientIdPartitioner;
import io.onelog.session.server.shard.listing.SessionFilter;
import io.onelog.session.server.shard.listing.SessionPage;
import io.onelog.session.server.state.SessionSummary;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.history.Coverage;
import io.onelog.simulation.history.Event;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;

/**
 * A page of a listing is in ascending order, and has each persistent session in its range that was
 * acknowledged before the request. Every storage node is asked, so also a deposed leader.
 */
final class SessionListingChecker extends Checker {
  private static final Duration QUERY_INTERVAL = Duration.ofMillis(300);
  private static final int MAX_PAGE_SIZE = 8;

  private final SimulatedCluster cluster;
  private final NodeQueries queries;
  private final Coverage coverage;
  private final SplittableRandom random = new SplittableRandom(1);
  private final Set<String> persistentClientIds = new TreeSet<>();
  private final Map<Integer, String> cursorsByShardIndex = new HashMap<>();

  SessionListingChecker(SimulatedCluster cluster, NodeQueries queries, Coverage coverage) {
    super("session-listing");
    this.cluster = cluster;
    this.queries = queries;
    this.coverage = coverage;
    if (cluster.getShape().searchesRecords()) {
      cluster.getSimulator().schedule(QUERY_INTERVAL, this::requestPage);
    }
  }

  @Override
  public void onEvent(Event event) {
    if (event instanceof Event.Connected connected && connected.isPersistent()) {
      persistentClientIds.add(connected.device());
    }
  }

  private void requestPage() {
    cluster.getSimulator().schedule(QUERY_INTERVAL, this::requestPage);
    StreamInfo stream = cluster.getMetadata().getSessionStream();
    if (stream == null) {
      return;
    }
    int shardIndex = random.nextInt(stream.getShardCount());
    Query.ListSessions query =
        new Query.ListSessions(
            new ShardId(stream.id(), shardIndex),
            SessionFilter.ALL,
            cursorsByShardIndex.getOrDefault(shardIndex, ""),
            1 + random.nextInt(MAX_PAGE_SIZE));
    List<String> expectedIds =
        persistentClientIds.stream()
            .filter(
                id -> ClientIdPartitioner.getShardIndex(id, stream.getShardCount()) == shardIndex)
            .filter(id -> id.compareTo(query.after()) > 0)
            .toList();
    for (SimulatedNode node : cluster.getNodes(NodeRole.STORAGE)) {
      queries.sendQuery(
          node,
          query,
          result -> {
            if (result instanceof QueryResult.Sessions(SessionPage page)) {
              checkPage(query, expectedIds, page);
            }
          });
    }
  }

  private void checkPage(Query.ListSessions query, List<String> expectedIds, SessionPage page) {
    String nextAfter = page.nextAfter();
    List<String> listedIds = page.sessions().stream().map(SessionSummary::clientId).toList();
    String previousId = query.after();
    for (String id : listedIds) {
      require(
          id.compareTo(previousId) > 0 && (nextAfter == null || id.compareTo(nextAfter) <= 0),
          query,
          " gave ",
          page);
      previousId = id;
    }
    for (String id : expectedIds) {
      if (nextAfter == null || id.compareTo(nextAfter) <= 0) {
        require(listedIds.contains(id), query, " omits ", id, ": ", page);
        coverage.increment("session.listed_sessions_checked");
      }
    }
    cursorsByShardIndex.put(query.shardId().index(), nextAfter == null ? "" : nextAfter);
  }
}
