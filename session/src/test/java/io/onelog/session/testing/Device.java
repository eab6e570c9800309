package io.onelog.session.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.EventLoop;
import io.onelog.session.ClientState;
import io.onelog.session.CloseReason;
import io.onelog.session.ConnectOptions;
import io.onelog.session.Delivery;
import io.onelog.session.EndReason;
import io.onelog.session.InFlightLimits;
import io.onelog.session.Login;
import io.onelog.session.PendingWork;
import io.onelog.session.SessionHandle;
import io.onelog.session.SessionInfo;
import io.onelog.session.SessionListener;
import io.onelog.session.SubscribeResult;
import io.onelog.session.Subscription;
import io.onelog.session.Will;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * An MQTT receiver that keeps its QoS 2 packet ids across connections. Its fields are the options
 * of the next connection, and what it has observed.
 */
public final class Device {
  public boolean cleanStart;
  public long expirySeconds = 3600;
  public Will will;
  public Login login = Login.ANONYMOUS;
  public int qos2Maximum = 65_535;
  public int receiveMaximum = 65_535;
  public int maxPayloadBytes = Integer.MAX_VALUE;

  /** Whether PUBLISH and PUBREL are answered at once. */
  public boolean acknowledging = true;

  /** The payloads that the application was given: QoS 2 duplicates are left out. */
  public final List<String> payloads = new ArrayList<>();

  public final List<Delivery> deliveries = new ArrayList<>();
  public final List<Integer> releases = new ArrayList<>();

  /** The most exchanges that were open at the arrival of a QoS 1 or 2 PUBLISH, with that one. */
  public int maxOpenExchangeCount;

  /** What the gateway knows about the socket while a CONNECT is unanswered. */
  public ClientState clientState = ClientState.WAITING;

  /** How long the CONNECT has waited behind earlier ones in its gateway. */
  public Duration queueTime = Duration.ZERO;

  /** How long its authentication has taken after that. */
  public Duration authenticationTime = Duration.ZERO;

  /** Whether PUBLISH and PUBREL are lost on their way, as on a broken connection. */
  public boolean isUnreachable;

  public boolean isGatewayPaused;
  public boolean isConnectBlocked;
  public boolean hasPendingPublishes;
  public boolean hasUnhandledSessionPackets;

  public SessionHandle handle;
  public SessionInfo session;
  public CloseReason closeReason;

  private final SessionCluster cluster;
  private final String clientId;
  private final Set<Integer> heldPacketIds = new HashSet<>();
  private Connection connection;

  public Device(SessionCluster cluster, String clientId) {
    this.cluster = cluster;
    this.clientId = clientId;
  }

  /** Connects through gateway {@code gatewayIndex}, and waits for the outcome. */
  public Device connect(int gatewayIndex) {
    startConnect(gatewayIndex);
    cluster.runUntil(() -> session != null || closeReason != null);
    return this;
  }

  /** Sends a CONNECT, and ignores the events of any earlier connection from now on. */
  public void startConnect(int gatewayIndex) {
    session = null;
    closeReason = null;
    connection = new Connection(cluster.getGateway(gatewayIndex).process);
    ConnectOptions options =
        new ConnectOptions(
            clientId,
            cleanStart,
            expirySeconds,
            will,
            new InFlightLimits(receiveMaximum, qos2Maximum),
            login);
    handle = cluster.getGateway(gatewayIndex).client.connect(options, connection);
    connection.ownHandle = handle;
  }

  /** Takes each QoS 2 PUBLISH with {@code packetId} for a resend, until a PUBREL releases it. */
  public void holdPacketId(int packetId) {
    heldPacketIds.add(packetId);
  }

  public Cancellable reportQueuedConnect(int gatewayIndex) {
    Gateway gateway = cluster.getGateway(gatewayIndex);
    return gateway.client.reportQueuedConnect(clientId, gateway.process.getMonotonicNanos());
  }

  public Cancellable announceConnect(int gatewayIndex) {
    Gateway gateway = cluster.getGateway(gatewayIndex);
    return gateway.client.announceConnect(clientId, gateway.process.getMonotonicNanos());
  }

  public Device subscribe(String filter, int qos) {
    subscribe(Subscription.of(filter, qos));
    return this;
  }

  /** Subscribes and waits for the results. */
  public List<SubscribeResult> subscribe(Subscription... subscriptions) {
    List<SubscribeResult> results = new ArrayList<>();
    handle.subscribe(List.of(subscriptions), results::addAll);
    cluster.runUntil(() -> !results.isEmpty());
    return results;
  }

  /** Disconnects normally and lets the cluster settle. */
  public void disconnect() {
    handle.disconnect(false, SessionHandle.KEEP_EXPIRY);
    cluster.settle();
  }

  /** Loses the connection, which the gateway notices at once. */
  public void dropConnection() {
    handle.abort(EndReason.SOCKET_CLOSED);
  }

  private final class Connection implements SessionListener {
    private final long turnStartNanos;
    private final EventLoop loop;
    private SessionHandle ownHandle;
    private boolean isWatched;

    Connection(EventLoop loop) {
      this.loop = loop;
      turnStartNanos = loop.getMonotonicNanos() - authenticationTime.toNanos();
    }

    @Override
    public long getArrivalNanos() {
      return turnStartNanos - queueTime.toNanos();
    }

    @Override
    public long getTurnStartNanos() {
      return turnStartNanos;
    }

    @Override
    public ClientState pollClientState() {
      return clientState;
    }

    /** Tests change the device's fields without a call, so a timer stands for the next event. */
    @Override
    public PendingWork watchPendingWork() {
      PendingWork work = new PendingWork(hasUnhandledSessionPackets, hasPendingPublishes);
      if (!work.isEmpty() && !isWatched) {
        isWatched = true;
        loop.schedule(
            Duration.ofMillis(5),
            () -> {
              isWatched = false;
              ownHandle.onProgress();
            });
      }
      return work;
    }

    /** Tests read {@link SessionHandle#arePublishesHeld}. */
    @Override
    public void onTakeoverRequested() {}

    @Override
    public void onPublishesResumed() {}

    @Override
    public void onConnectBlocked() {
      isConnectBlocked = true;
    }

    @Override
    public boolean refuseIfPaused() {
      if (isGatewayPaused) {
        handle.abort(EndReason.CLOSED_BY_GATEWAY);
      }
      return isGatewayPaused;
    }

    @Override
    public void onConnected(SessionInfo info) {
      if (connection == this) {
        session = info;

        if (!info.sessionPresent()) {
          heldPacketIds.clear();
        }
      }
    }

    @Override
    public void onDeliver(Delivery delivery) {
      if (connection != this || isUnreachable) {
        return;
      }
      if (delivery.message().payload().length > maxPayloadBytes) {
        handle.discard(delivery);
        return;
      }
      deliveries.add(delivery);
      if (delivery.qos() < 2 || heldPacketIds.add(delivery.packetId())) {
        payloads.add(new String(delivery.message().payload(), UTF_8));
      }
      if (delivery.qos() > 0) {
        int openCount = heldPacketIds.size() + (delivery.qos() == 1 ? 1 : 0);
        maxOpenExchangeCount = Math.max(maxOpenExchangeCount, openCount);
      }
      if (acknowledging && delivery.qos() == 1) {
        handle.acknowledge(delivery.packetId());
      } else if (acknowledging && delivery.qos() == 2) {
        handle.markReceived(delivery.packetId());
      }
    }

    @Override
    public void onRelease(int packetId) {
      if (connection != this || isUnreachable) {
        return;
      }
      releases.add(packetId);
      heldPacketIds.remove(packetId);
      if (acknowledging) {
        handle.complete(packetId);
      }
    }

    @Override
    public void onClosed(CloseReason reason) {
      if (connection == this) {
        closeReason = reason;
      }
    }
  }
}
