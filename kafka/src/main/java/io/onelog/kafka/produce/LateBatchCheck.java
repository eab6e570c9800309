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
  /**
   * An older answer is void. If the sender has been silent for this long, the batch counts as
   * abandoned, and a client that still waits repeats it.
   */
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

  /** By node, when its last batch or answer arrived. */
  private final Map<Integer, Long> arrivalNanosByNode = new HashMap<>();

  LateBatchCheck(Environment environment, Messenger messenger) {
    this.loop = environment.loop();
    this.versionGate = environment.getVersionGate();
    this.messenger = messenger;
    messenger.register(ForwardedBatch.ClientStatus.class, this::handleStatus);
  }

  /** Returns null unless {@code message} is late. */
  @Nullable Query startQuery(Endpoint sender, ForwardedBatch message) {
    arrivalNanosByNode.put(sender.nodeId(), loop.getCycleNanos());
    if (!TransitTime.isLate(message.sendTimeMs(), MAX_TRANSIT_MS, loop.getClock())
        || !versionGate.isActive(ClusterVersion.V6)) {
      return null;
    }
    AttemptKey key = new AttemptKey(sender.nodeId(), message.attemptId());
    sendQuery(sender, key);
    return queries.computeIfAbsent(key, _ -> new Query());
  }

  /** A refusal on a link that is only slow would add the client's retry to its backlog. */
  private void sendQuery(Endpoint sender, AttemptKey key) {
    long queryNanos = loop.getMonotonicNanos();
    messenger.send(sender, new ForwardedBatch.ClientQuery(key.attemptId()));
    loop.schedule(
        QUERY_TIMEOUT,
        () -> {
          if (queries.containsKey(key)
              && arrivalNanosByNode.getOrDefault(key.nodeId(), queryNanos) > queryNanos) {
            sendQuery(sender, key);
          } else {
            endQuery(key, true);
          }
        });
  }

  private void handleStatus(Endpoint sender, ForwardedBatch.ClientStatus status) {
    arrivalNanosByNode.put(sender.nodeId(), loop.getCycleNanos());
    if (status.isAbandoned()
        || !TransitTime.isLate(status.sendTimeMs(), QUERY_TIMEOUT.toMillis(), loop.getClock())) {
      endQuery(new AttemptKey(sender.nodeId(), status.attemptId()), status.isAbandoned());
    }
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
