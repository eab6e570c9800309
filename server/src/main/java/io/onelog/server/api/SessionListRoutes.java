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
import io.onelog.session.server.shard.listing.SessionFilter;
import io.onelog.session.server.shard.listing.SessionPage;
import io.onelog.session.server.state.SessionSummary;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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

  /** Added to a shard's even part of a page, because the hash spreads client ids unevenly. */
  private static final int EXTRA_SESSIONS_PER_SHARD = 16;

  /**
   * The body of {@code GET /v1/sessions}.
   *
   * @param nextAfter the next request's {@code after}, or null at the end
   */
  public record Page(List<Row> sessions, @Nullable String nextAfter) {}

  /** The JSON form of a {@link SessionSummary}; {@code disconnectedAtMs} is null if connected. */
  public record Row(
      String clientId,
      boolean isConnected,
      long connectedAtMs,
      @Nullable Long disconnectedAtMs,
      int pendingCount,
      boolean hasBacklog) {
    private static Row describeSession(SessionSummary session) {
      return new Row(
          session.clientId(),
          session.isConnected(),
          session.connectedAtMs(),
          session.isConnected() ? null : session.disconnectedAtMs(),
          session.pendingCount(),
          session.hasBacklog());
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
      for (SessionSummary session : page.sessions()) {
        rows.add(Row.describeSession(session));
        characterCount += session.clientId().length();
      }
      after = page.nextAfter();
    } while (after != null
        && rows.size() < limit
        && characterCount < MAX_PAGE_CHARACTERS
        && System.nanoTime() - startNanos < MAX_PAGE_TIME.toNanos());
    return new Page(rows, after);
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
