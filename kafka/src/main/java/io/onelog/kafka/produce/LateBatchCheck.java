package io.onelog.kafka.produce;

import io.onelog.core.Environment;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.loop.EventLoop;
import io.onelog.stream.protocol.TransitTime;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Asks the sender of a late {@link ForwardedBatch} whether its client still awaits it. The queries
 * for a backlog overlap, so a slow link costs one round trip, and not one for each batch.
 */
final class LateBatchCheck {
  /** A batch without an answer counts as abandoned, and a client that still waits repeats it. */
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(3);

  /** The default retry backoff of clients, which follows the error for a recalled batch. */
  private static final long MAX_TRANSIT_MS = 100;

  private record AttemptKey(int nodeId, long attemptId) {}

  /** The check of one batch. */
  static final class Query {
    private boolean isPending = true;
    private boolean isAbandoned;
    private Runnable listener = () -> {};

    boolean isPending() {
      return isPending;
    }

    boolean isAbandoned() {
      return isAbandoned;
    }

    /** Runs {@code newListener} when this pending query ends. */
    void setListener(Runnable newListener) {
      listener = newListener;
    }
  }

  private final EventLoop loop;
  private final VersionGate versionGate;
  private final Messenger messenger;

  /** Each has a batch that {@link HeldBytes} counts. */
  private final Map<AttemptKey, Query> queries = new HashMap<>();

  LateBatchCheck(Environment environment, Messenger messenger) {
    this.loop = environment.loop();
    this.versionGate = environment.getVersionGate();
    this.messenger = messenger;
    messenger.register(
        ForwardedBatch.ClientStatus.class,
        (sender, status) ->
            endQuery(new AttemptKey(sender.nodeId(), status.attemptId()), status.isAbandoned()));
  }

  /** Returns null unless {@code message} is late. */
  @Nullable Query startQuery(Endpoint sender, ForwardedBatch message) {
    if (!TransitTime.isLate(message.sendTimeMs(), MAX_TRANSIT_MS, loop.getClock())
        || !versionGate.isActive(ClusterVersion.V6)) {
      return null;
    }
    AttemptKey key = new AttemptKey(sender.nodeId(), message.attemptId());
    messenger.send(sender, new ForwardedBatch.ClientQuery(message.attemptId()));
    loop.schedule(QUERY_TIMEOUT, () -> endQuery(key, true));
    return queries.computeIfAbsent(key, _ -> new Query());
  }

  private void endQuery(AttemptKey key, boolean isAbandoned) {
    Query query = queries.remove(key);
    if (query != null) {
      query.isPending = false;
      query.isAbandoned = isAbandoned;
      query.listener.run();
    }
  }
}
