package io.onelog.session.server.shard.connection;

import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The ended connections whose last publishes are still on their way to stream shards. A will or a
 * later connection's publish would fence them, so those wait in the {@link ClientTaskQueue} until
 * the gateway reports their commit or is lost. Order does not depend on this wait, which is not
 * replicated.
 */
final class PublishDrains {

  private record ConnectionKey(long gatewayId, long connectionId) {}

  private static final class Drain {
    final String clientId;
    boolean isComplete;

    /** Discards the will that a takeover has made due. */
    @Nullable Runnable willDiscarder;

    @Nullable Runnable onComplete;
    @Nullable Cancellable timeout;

    Drain(String clientId) {
      this.clientId = clientId;
    }
  }

  private final EventLoop loop;
  private final Duration silenceTimeout;
  private final ClientTaskQueue tasks;
  private final Map<ConnectionKey, Drain> drains = new HashMap<>();
  private final Map<String, Integer> drainCountsByClientId = new HashMap<>();

  PublishDrains(EventLoop loop, Duration silenceTimeout, ClientTaskQueue tasks) {
    this.silenceTimeout = silenceTimeout;
    this.loop = loop;
    this.tasks = tasks;
  }

  boolean hasDrain(String clientId) {
    return drainCountsByClientId.containsKey(clientId);
  }

  /** Starts a drain, unless the connection has one. {@link #restartTimeout} must follow. */
  void startDrain(GatewayChannel channel, long connectionId, String clientId) {
    Drain drain = new Drain(clientId);
    if (drains.putIfAbsent(new ConnectionKey(channel.getGatewayId(), connectionId), drain)
        != null) {
      return;
    }
    drainCountsByClientId.merge(clientId, 1, Integer::sum);
    tasks.addTask(
        clientId,
        onComplete -> {
          if (drain.isComplete) {
            onComplete.run();
          } else {
            drain.onComplete = onComplete;
          }
        });
  }

  /** As {@link #startDrain}, and {@link #discardWill} runs {@code willDiscarder} until its end. */
  void startTakeoverDrain(Attachment previous, Runnable willDiscarder) {
    startDrain(previous.channel, previous.connectionId, previous.session.getClientId());
    Objects.requireNonNull(findDrain(previous.channel, previous.connectionId)).willDiscarder =
        willDiscarder;
  }

  /** Discards the will of a connection that had ended in order when it was taken over. */
  void discardWill(GatewayChannel channel, long connectionId) {
    Drain drain = findDrain(channel, connectionId);
    if (drain != null && drain.willDiscarder != null) {
      drain.willDiscarder.run();
    }
  }

  void restartTimeout(GatewayChannel channel, long connectionId) {
    Drain drain = findDrain(channel, connectionId);
    if (drain != null) {
      cancelTimeout(drain);
      drain.timeout = loop.schedule(silenceTimeout, () -> completeDrain(channel, connectionId));
    }
  }

  void completeDrain(GatewayChannel channel, long connectionId) {
    Drain drain = drains.remove(new ConnectionKey(channel.getGatewayId(), connectionId));
    if (drain == null) {
      return;
    }
    cancelTimeout(drain);
    drainCountsByClientId.computeIfPresent(
        drain.clientId, (_, count) -> count == 1 ? null : count - 1);
    drain.isComplete = true;
    if (drain.onComplete != null) {
      drain.onComplete.run();
    }
  }

  /** Completes every drain of the gateway of {@code channel}. */
  void completeDrains(GatewayChannel channel) {
    for (ConnectionKey key : List.copyOf(drains.keySet())) {
      if (key.gatewayId() == channel.getGatewayId()) {
        completeDrain(channel, key.connectionId());
      }
    }
  }

  void close() {
    drains.values().forEach(PublishDrains::cancelTimeout);
  }

  private @Nullable Drain findDrain(GatewayChannel channel, long connectionId) {
    return drains.get(new ConnectionKey(channel.getGatewayId(), connectionId));
  }

  private static void cancelTimeout(Drain drain) {
    if (drain.timeout != null) {
      drain.timeout.cancel();
    }
  }
}
