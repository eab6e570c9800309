package io.onelog.server;

import io.onelog.core.Environment;
import io.onelog.core.HostPort;
import io.onelog.core.net.Network;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MutableMetadataView;
import io.onelog.mqtt.MqttGateway;
import io.onelog.security.SecurityConfig;
import io.onelog.server.config.ModuleConfigs;
import io.onelog.server.config.NodeConfig;
import io.onelog.session.client.GatewaySessionClient;
import io.onelog.stream.client.WriteDispatcher;
import io.onelog.transport.Messenger;

/**
 * One gateway instance. It shares nothing with its {@link Node} but metadata images, so it may run
 * on any loop.
 */
public final class GatewayRole implements DeviceRelease.Gateway {
  private final NodeConfig config;
  private final HostPort address;
  private final Network network;
  private final WriteDispatcher dispatcher;
  private final MqttGateway gateway;
  private final GatewayLease lease;
  private boolean hasSessionStream;

  /**
   * Starts gateway number {@code instance}, counted from 1. Call it on the loop of {@code
   * environment}.
   */
  public GatewayRole(Node node, int instance, Environment environment, Network network) {
    this(
        node,
        instance,
        environment,
        network,
        node.getConfig().mqtt().bind(),
        node.getConfig().security());
  }

  /** Starts a gateway whose {@code address} and {@code security} are not those of its node. */
  public GatewayRole(
      Node node,
      int instance,
      Environment environment,
      Network network,
      HostPort address,
      SecurityConfig security) {
    this.config = node.getConfig();
    this.address = address;
    this.network = network;
    ModuleConfigs modules = config.modules();
    Messenger messenger = node.attachEndpoint(environment, instance);
    MutableMetadataView metadata =
        new MutableMetadataView(node.getMetadataService().getClient()::isUpToDate);
    node.forwardMetadata(environment.loop(), metadata::publish);
    dispatcher =
        new WriteDispatcher(environment, modules.publish(), modules.relay(), messenger, metadata);
    gateway =
        new MqttGateway(
            environment,
            modules.mqtt(),
            config.nodeId(),
            metadata,
            dispatcher.getPublishClient(),
            new GatewaySessionClient(environment, modules.session(), messenger, metadata),
            ClientAuthenticators.create(
                environment, security, metadata, node.getRemoteKeyVerifier()),
            node.getClientHistory());
    lease =
        new GatewayLease(
            environment.loop(),
            messenger,
            metadata,
            this::handleLeaseExpiry,
            this::resumeServiceIfReady);
    // Clients such as MQTT.js do not retry after a refusal, so a CONNECT waits for the metadata.
    gateway.suspendService();
    metadata.addListener(this::checkSessionStream);
    // After a pause, a send may precede the timer of the lease.
    dispatcher.setBeforeSendHook(lease::checkExpiry);
    resumeAccepting();
    node.addGateway(environment.loop(), this);
  }

  private void checkSessionStream(ClusterMetadata image) {
    if (!hasSessionStream && image.getSessionStream() != null) {
      hasSessionStream = true;
      resumeServiceIfReady();
    }
  }

  private void resumeServiceIfReady() {
    if (hasSessionStream && !lease.isExpired()) {
      gateway.resumeService();
    }
  }

  /** Any of the devices may have been revoked without this gateway's confirmation. */
  private void handleLeaseExpiry() {
    gateway.suspendService();
    dispatcher.cancelPublishes();
  }

  /** Returns false while a publish that the withdrawn access allowed may still be committed. */
  boolean enforceAccess(AccessEnforcer.Request request) {
    return request.clientId() == null
        ? !dispatcher.hasPublishesUnderOlderAccess()
        : gateway.revokeConnections(request.clientId());
  }

  /** Thread-safe. */
  boolean isLeaseExpired() {
    return lease.isExpired();
  }

  public int getConnectionCount() {
    return gateway.getConnectionCount();
  }

  @Override
  public void releaseDevices(Runnable onReleased) {
    gateway.releaseDevices(config.modules().release(), onReleased);
  }

  @Override
  public void resumeAccepting() {
    gateway.listen(network, address);
  }
}
