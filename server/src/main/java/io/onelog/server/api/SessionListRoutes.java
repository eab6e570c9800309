package io.onelog.server.api;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.access.NamePattern;
import io.onelog.server.admin.Query;
import io.onelog.server.admin.QueryResult;
import io.onelog.server.http.ApiRequest;
import io.onelog.server.http.Permission;
import io.onelog.server.http.Routes;
import io.onelog.session.protocol.ClientIdPartitioner;
import io.onelog.session.server.shard.leader.SessionAdministration.Action;
import io.onelog.session.server.shard.listing.SessionFilter;
import io.onelog.session.server.shard.listing.SessionPage;
import io.onelog.session.server.state.SessionDescription;
import io.onelog.session.server.state.SessionSummary;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lists sessions by ascending client id. A listing's whole state is its last client id, so any node
 * continues it under any leaders.
 */
public final class SessionListRoutes {
  public static final int MAX_LIMIT = 10_000;

  private static final int DEFAULT_LIMIT = 1000;

  /** A page starts no further round of queries after this time, or with so many characters. */
  private static final Duration MAX_PAGE_TIME = Duration.ofSeconds(2);

  private static final int MAX_PAGE_CHARACTERS = 1 << 20;

  /** Less than a shard loop's queue holds, so that no listing is refused by itself. */
  private static final int MAX_QUERIES_IN_FLIGHT = 64;

  /** A small part of the queries that a node may have pending for all requests. */
  private static final int MAX_SESSION_QUERIES_IN_FLIGHT = 128;

  /** Added to a shard's even part of a page, because the hash spreads client ids unevenly. */
  private static final int EXTRA_SESSIONS_PER_SHARD = 16;

  /**
   * The body of {@code GET /v1/sessions}.
   *
   * @param nextAfter the next request's {@code after}, or null at the end
   */
  public record Page(List<Row> sessions, @Nullable String nextAfter) {}

  /**
   * The JSON form of a {@link SessionSummary}.
   *
   * @param isGatewayInContact false while the connection outlives a gateway that is dead or cut
   *     off; null if the session is disconnected, or its leader did not confirm either state
   * @param disconnectedAtMs null if connected
   */
  public record Row(
      String clientId,
      boolean isConnected,
      @Nullable Boolean isGatewayInContact,
      long connectedAtMs,
      @Nullable Long disconnectedAtMs,
      int pendingCount,
      boolean hasBacklog) {
    private static Row describeSession(SessionSummary session, @Nullable QueryResult detail) {
      return new Row(
          session.clientId(),
          session.isConnected(),
          findGatewayContact(detail),
          session.connectedAtMs(),
          session.isConnected() ? null : session.disconnectedAtMs(),
          session.pendingCount(),
          session.hasBacklog());
    }

    private static @Nullable Boolean findGatewayContact(@Nullable QueryResult detail) {
      SessionDescription session =
          detail instanceof QueryResult.SessionResult result ? result.report().session() : null;
      return (session == null || !session.isConnected()) ? null : session.gateway() != null;
    }
  }

  private final ApiContext context;

  SessionListRoutes(ApiContext context) {
    this.context = context;
  }

  void addRoutes(Routes routes) {
    routes.addRoute("GET", "/v1/sessions", Permission.AUTHENTICATED, this::listPage);
  }

  private Page listPage(ApiRequest request) {
    String prefix = request.getQueryParameter("prefix").orElse("");
    // No rule has a literal *, so only one that covers every id with the prefix matches this name.
    request.checkPermission(Permission.DESCRIBE_CLIENT, prefix + NamePattern.ANY_TEXT);
    request.checkQueryParameterNames(
        List.of("prefix", "is_connected", "offline_since_ms", "has_pending", "after", "limit"));
    SessionFilter filter =
        new SessionFilter(
            prefix,
            request.getBooleanQueryParameter("is_connected").orElse(null),
            request.getLongQueryParameter("offline_since_ms", 0, Long.MAX_VALUE).orElse(null),
            request.getBooleanQueryParameter("has_pending").orElse(null));
    int limit =
        request
            .getLongQueryParameter("limit", 1, MAX_LIMIT)
            .map(Long::intValue)
            .orElse(DEFAULT_LIMIT);
    StreamInfo stream = StreamNames.requireSessionStream(context.mainLoop().getMetadata());
    context.requireVersion(ClusterVersion.V3, "a listing of sessions");

    long startNanos = System.nanoTime();
    List<Row> rows = new ArrayList<>();
    long characterCount = 0;
    String after = request.getQueryParameter("after").orElse("");
    do {
      SessionPage page = queryShards(stream, filter, after, limit - rows.size());
      List<Row> addedRows = describeSessions(stream, page.sessions());
      rows.addAll(addedRows);
      characterCount += addedRows.stream().mapToInt(row -> row.clientId().length()).sum();
      after =
          addedRows.size() < page.sessions().size() ? rows.getLast().clientId() : page.nextAfter();
    } while (after != null
        && rows.size() < limit
        && characterCount < MAX_PAGE_CHARACTERS
        && System.nanoTime() - startNanos < MAX_PAGE_TIME.toNanos());
    return new Page(rows, after);
  }

  /**
   * Asks for the gateway of each connected session, which a summary lacks. After {@link
   * #MAX_PAGE_TIME} it returns only the first rows, but at least one.
   */
  private List<Row> describeSessions(StreamInfo stream, List<SessionSummary> sessions) {
    Function<String, ShardId> shardLookup =
        clientId ->
            new ShardId(
                stream.id(), ClientIdPartitioner.getShardIndex(clientId, stream.getShardCount()));
    long startNanos = System.nanoTime();
    List<Row> rows = new ArrayList<>();
    do {
      Map<String, Query> queries = new TreeMap<>();
      int endIndex = rows.size();
      while (endIndex < sessions.size() && queries.size() < MAX_SESSION_QUERIES_IN_FLIGHT) {
        SessionSummary session = sessions.get(endIndex++);
        String clientId = session.clientId();
        if (session.isConnected()) {
          // This pendingStartIndex lists no inbox entry, so the leader reads no record.
          queries.put(
              clientId,
              new Query.ApplySessionAction(
                  shardLookup.apply(clientId), clientId, Action.DESCRIBE, Integer.MAX_VALUE));
        }
      }
      Map<String, QueryResult> details = context.queries().queryLeadersOnce(queries, shardLookup);
      for (SessionSummary session : sessions.subList(rows.size(), endIndex)) {
        rows.add(Row.describeSession(session, details.get(session.clientId())));
      }
    } while (rows.size() < sessions.size()
        && System.nanoTime() - startNanos < MAX_PAGE_TIME.toNanos());
    return rows;
  }

  /** Throws unless every shard answers, because a page must not omit a session. */
  private SessionPage queryShards(
      StreamInfo stream, SessionFilter filter, String after, int maxCount) {
    int shardCount = stream.getShardCount();
    int countPerShard = maxCount / shardCount + EXTRA_SESSIONS_PER_SHARD;
    SessionPage merged = new SessionPage(List.of(), null);
    for (int startIndex = 0; startIndex < shardCount; startIndex += MAX_QUERIES_IN_FLIGHT) {
      Map<ShardId, Query> queries = new TreeMap<>();
      int endIndex = Math.min(shardCount, startIndex + MAX_QUERIES_IN_FLIGHT);
      for (int index = startIndex; index < endIndex; index++) {
        ShardId shardId = new ShardId(stream.id(), index);
        queries.put(shardId, new Query.ListSessions(shardId, filter, after, countPerShard));
      }
      List<SessionPage> pages = new ArrayList<>(List.of(merged));
      context
          .queries()
          .queryLeaders(queries, QueryResult.Sessions.class)
          .forEach(answer -> pages.add(answer.page()));
      merged = SessionPage.mergePages(pages, maxCount);
    }
    return merged;
  }
}
