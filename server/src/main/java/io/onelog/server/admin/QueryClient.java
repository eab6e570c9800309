package io.onelog.server.admin;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.EventLoop;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import io.onelog.transport.PeerListener;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Sends queries to nodes, this one included. Confined to the main loop. */
public final class QueryClient implements PeerListener {
  private static final int MAX_PENDING_QUERIES = 4096;

  private record PendingQuery(Endpoint peer, Cancellable timer, Consumer<QueryResult> callback) {}

  private final EventLoop loop;
  private final Messenger messenger;
  private final Counter failedQueries;
  private final Map<Long, PendingQuery> pendingQueries = new TreeMap<>();
  private long nextQueryId;

  public QueryClient(Environment environment, Messenger messenger) {
    this.loop = environment.loop();
    this.messenger = messenger;
    failedQueries = environment.metrics().counter("onelog.admin.queries.failed");
    // An answer to a query of the previous boot must not match.
    nextQueryId = loop.getRandom().nextLong();
    messenger.register(QueryResult.Envelope.class, this::handleAnswer);
    messenger.addListener(this);
  }

  /** Sends {@code query}, and calls {@code callback} exactly once, within {@code timeout}. */
  public void sendQuery(int nodeId, Query query, Duration timeout, Consumer<QueryResult> callback) {
    if (pendingQueries.size() >= MAX_PENDING_QUERIES) {
      failedQueries.increment();
      callback.accept(new QueryResult.Unavailable("too many queries are in progress"));
      return;
    }
    long queryId = nextQueryId++;
    QueryResult timedOut =
        new QueryResult.Unknown(
            "node %d did not answer within %d ms".formatted(nodeId, timeout.toMillis()));
    Endpoint peer = Endpoint.ofNode(nodeId);
    Cancellable timer = loop.schedule(timeout, () -> completeQuery(queryId, timedOut));
    pendingQueries.put(queryId, new PendingQuery(peer, timer, callback));
    messenger.send(peer, new Query.Envelope(queryId, query));
  }

  @Override
  public void onDisconnected(Endpoint peer) {
    pendingQueries.entrySet().stream()
        .filter(entry -> entry.getValue().peer().equals(peer))
        .map(Map.Entry::getKey)
        .toList()
        .forEach(
            queryId ->
                completeQuery(
                    queryId, new QueryResult.Unknown("no connection to node " + peer.nodeId())));
  }

  /** Query ids are consecutive, so a gateway could otherwise answer for another node. */
  private void handleAnswer(Endpoint sender, QueryResult.Envelope envelope) {
    PendingQuery pending = pendingQueries.get(envelope.queryId());
    if (pending != null && pending.peer().equals(sender)) {
      completeQuery(envelope.queryId(), envelope.answer());
    }
  }

  private void completeQuery(long queryId, QueryResult answer) {
    PendingQuery pending = pendingQueries.remove(queryId);
    if (pending != null) {
      if (answer instanceof QueryResult.Unknown) {
        failedQueries.increment();
      }
      pending.timer().cancel();
      pending.callback().accept(answer);
    }
  }
}
