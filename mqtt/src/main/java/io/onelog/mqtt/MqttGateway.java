package io.onelog.mqtt;

import io.onelog.core.Environment;
import io.onelog.core.HostPort;
import io.onelog.core.net.Connection;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.core.net.ConnectionLayer;
import io.onelog.core.net.Listener;
import io.onelog.core.net.Network;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataView;
import io.onelog.mqtt.adapter.ProxyAdapter;
import io.onelog.mqtt.adapter.WebSocketAdapter;
import io.onelog.session.SessionClient;
import io.onelog.stream.client.PublishClient;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One gateway instance. It must be created and called on the loop of its {@link Environment}.
 *
 * <p>A CONNECT that waited in a paused or isolated gateway may be older than the client's current
 * connection through another gateway, and must not take the session over. So when the gateway finds
 * that it was paused, or that the controller has declared its node dead, it discards its accept
 * backlog and closes every connection that has no CONNACK.
 */
public final class MqttGateway {
  private static final Logger LOG = LoggerFactory.getLogger(MqttGateway.class);

  private final GatewayContext context;
  private final Environment environment;
  private final int nodeId;

  private final List<Listener> listeners = new ArrayList<>();
  private boolean isNodeAlive;
  private @Nullable ConnectionReleaser releaser;

  /** Creates a gateway, whose clients are all anonymous if {@code authenticator} is null. */
  public MqttGateway(
      Environment environment,
      MqttConfig config,
      int nodeId,
      MetadataView metadataView,
      PublishClient publishClient,
      SessionClient sessionClient,
      @Nullable ClientAuthenticator authenticator,
      ClientHistory clientHistory) {
    this.context =
        new GatewayContext(
            environment,
            config,
            publishClient,
            sessionClient,
            authenticator,
            clientHistory,
            this::handlePause);
    this.environment = environment;
    this.nodeId = nodeId;
    this.isNodeAlive = metadataView.getMetadata().isAlive(nodeId);
    context.loop.schedulePeriodic(config.timeouts().sweepInterval(), this::sweep);
    metadataView.addListener(this::checkFencing);
    if (authenticator != null) {
      authenticator.addChangeListener(
          () -> context.connections.getConnections().forEach(MqttConnection::checkAccess));
    }
  }

  /** Starts to accept MQTT connections on {@code address}, which ends a release. */
  public void listen(Network network, HostPort address) {
    if (releaser != null) {
      releaser.cancel();
      releaser = null;
    }
    Function<Connection, ConnectionHandler> acceptor = this::accept;
    if (context.config.features().websocket()) {
      acceptor = WebSocketAdapter.wrapAcceptor(environment, context.rateLimiting, acceptor);
    }
    // A load balancer sends the PROXY header in plaintext, before the device's TLS handshake.
    ConnectionLayer socketLayer =
        context.config.features().proxyProtocol()
            ? upper -> ProxyAdapter.wrapAcceptor(environment, upper)
            : ConnectionLayer.NONE;
    listeners.add(network.listen(address, socketLayer, acceptor));
  }

  /**
   * Closes every connection of {@code clientId}, whose device has been revoked or deleted. Returns
   * false while a write of one of its connections may still be committed.
   */
  public boolean revokeConnections(String clientId) {
    context.connections.getConnections().forEach(connection -> connection.revokeLogin(clientId));
    return context.drainingConnections.stream()
        .noneMatch(connection -> connection.hasClientId(clientId));
  }

  /**
   * Closes the connections that have had their CONNACK, with a retriable reason. New ones wait for
   * {@link #resumeService}, for at most the hold timeout.
   */
  public void suspendService() {
    context.admission.setSuspended(true);
    for (MqttConnection connection : context.connections.getConnections()) {
      if (connection.isEstablished()) {
        connection.closeOnTimeout(CloseCause.HOLD_TIMEOUT);
      }
    }
  }

  public void resumeService() {
    context.admission.setSuspended(false);
  }

  public int getConnectionCount() {
    return context.connections.getSize();
  }

  /**
   * Stops listening, closes the connections gradually with a retriable reason, then runs {@code
   * onReleased}.
   */
  public void releaseDevices(ReleaseConfig config, Runnable onReleased) {
    listeners.forEach(Listener::close);
    listeners.clear();
    context.idleSockets.limitSocketCount(0);
    releaser = new ConnectionReleaser(context, config, onReleased);
  }

  private ConnectionHandler accept(Connection socket) {
    boolean isFromStaleBacklog = context.pauseDetector.check();
    int freeCount = context.config.capacity().maxConnections() - getConnectionCount();
    boolean isOverLimit = freeCount <= 0;
    context.idleSockets.limitSocketCount(freeCount - 1);
    MqttConnection connection = new MqttConnection(context, socket);
    context.connections.add(connection);
    context.metrics.acceptedConnections.increment();
    if (isFromStaleBacklog) {
      connection.close(CloseCause.STALE_CONNECT);
    } else if (isOverLimit) {
      connection.close(CloseCause.CONNECTION_LIMIT);
    }
    return connection;
  }

  private void sweep() {
    context.metrics.reportPublishes();
    context.pauseDetector.check();
    context.connections.sweep(context.loop.getMonotonicNanos());
    context.bufferBudget.enforceLimit();
    context.floodPacer.updateRates(context.loop.getMonotonicNanos(), getConnectionCount());
  }

  private void handlePause() {
    LOG.warn("The gateway was paused; closing the connections that have no CONNACK");
    context.metrics.pauses.increment();
    discardStaleConnects();
  }

  private void checkFencing(ClusterMetadata metadata) {
    boolean wasAlive = isNodeAlive;
    isNodeAlive = metadata.isAlive(nodeId);
    if (wasAlive && !isNodeAlive) {
      discardStaleConnects();
    }
  }

  private void discardStaleConnects() {
    listeners.forEach(Listener::discardBacklog);
    closeUnestablishedConnections(CloseCause.STALE_CONNECT);
  }

  private void closeUnestablishedConnections(CloseCause cause) {
    for (MqttConnection connection : context.connections.getConnections()) {
      if (!connection.isEstablished()) {
        connection.close(cause);
      }
    }
  }
}
