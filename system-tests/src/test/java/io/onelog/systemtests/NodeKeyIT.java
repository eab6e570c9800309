package io.onelog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.time.ClusterClock;
import io.onelog.metadata.Command;
import io.onelog.metadata.protocol.CommandRequest;
import io.onelog.metadata.protocol.Heartbeat;
import io.onelog.metadata.protocol.LossAcceptance;
import io.onelog.metadata.state.CommandLane;
import io.onelog.metadata.state.ControllerRecord.CommandBatch;
import io.onelog.server.config.NodeConfig;
import io.onelog.server.config.NodeConfigReader;
import io.onelog.server.config.NodeResources;
import io.onelog.session.protocol.GatewayFrame;
import io.onelog.session.protocol.GatewayIds;
import io.onelog.stream.protocol.WriteRequest;
import io.onelog.systemtests.client.AccessClient;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Message;
import io.onelog.transport.NetworkMessenger;
import io.onelog.transport.netty.LoopGroup;
import io.onelog.transport.netty.NativeEventLoop;
import io.onelog.transport.netty.NettyNetwork;
import io.onelog.transport.tls.TlsEndpoint;
import io.onelog.transport.tls.TlsNetwork;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A mock with the key of a stopped gateway sends to a storage node's cluster port. */
class NodeKeyIT {
  private static final int GATEWAY_ID = LocalCluster.STORAGE_NODE_COUNT;

  private final LocalCluster cluster = new LocalCluster(1).enableSecurity();
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final LoopGroup loops =
      new LoopGroup("mock", ClusterClock.createForHost(), failures::add);
  private final NativeEventLoop loop = loops.createLoop("mock");
  private NetworkMessenger mock;

  /** The cluster's own extension would restart the removed node. */
  @BeforeEach
  void createCluster(@TempDir Path directory) throws IOException {
    cluster.create(directory.resolve("cluster"));
  }

  @AfterEach
  void destroyCluster() throws IOException {
    loops.close();
    cluster.destroy();
  }

  @Test
  void shouldLimitKeyOfGatewayAndRefuseItAfterRemoval() throws Exception {
    cluster.getNode(GATEWAY_ID).kill();
    mock = loop.call(this::startMock);
    Endpoint main = Endpoint.ofNode(0);
    Endpoint shardLoop = mock.getShardEndpoint(0, new ShardId(1, 0));
    CommandBatch drain =
        new CommandBatch(
            GATEWAY_ID, 1, CommandLane.CLUSTER, 1, 0, List.of(new Command.SetDraining(0, true)));

    sendUntilRefused(main, new CommandRequest(drain, 1, List.of(Long.MAX_VALUE)), "CommandRequest");
    sendUntilRefused(main, new LossAcceptance(List.of(1, 2)), "LossAcceptance");
    // This heartbeat asks for a storage node's image, which has the password hashes.
    sendUntilRefused(main, new Heartbeat(0, 1, true, true, 0, 0, 0, false), "Heartbeat");
    sendUntilRefused(shardLoop, new WriteRequest(ByteBuffer.allocate(1), 0), "WriteRequest");
    sendUntilRefused(
        shardLoop, new GatewayFrame(GatewayIds.createGatewayId(1, 0), List.of()), "GatewayFrame");

    AccessClient access = new AccessClient(cluster, cluster.getCredentials().createClientContext());
    await()
        .atMost(LocalCluster.TIMEOUT)
        .until(
            () ->
                access
                        .sendRequest(
                            cluster.getNode(0),
                            access.getAdminLogin(),
                            "DELETE",
                            "/v1/nodes/" + GATEWAY_ID,
                            null)
                        .statusCode()
                    == 200);
    sendUntilRefused(main, new Heartbeat(0, 1, false, true, 0, 0, 0, false), "any");

    assertThat(failures).isEmpty();
    assertThat(cluster.getStorageNodes()).allMatch(ClusterNode::isRunning);
  }

  private NetworkMessenger startMock() throws Exception {
    NodeConfig config = readConfig(GATEWAY_ID);
    Environment environment = new Environment(loop, new SimpleMeterRegistry());
    environment.getVersionGate().markActive(ClusterVersion.NEWEST);
    TlsEndpoint key =
        TlsEndpoint.openForCluster(
            GATEWAY_ID, config.tls().cluster(), loop.getClock(), environment.metrics());
    NetworkMessenger messenger =
        new NetworkMessenger(
            environment,
            new TlsNetwork(environment, new NettyNetwork(loop, false), Map.of(), key),
            Endpoint.ofNode(GATEWAY_ID),
            config.modules().transport());
    messenger.setAddress(0, readConfig(0).cluster().bind());
    return messenger;
  }

  private void sendUntilRefused(Endpoint target, Message message, String type) {
    await(type)
        .atMost(LocalCluster.TIMEOUT)
        .until(
            () -> {
              loop.execute(() -> mock.send(target, message));
              return cluster
                      .getNode(0)
                      .fetchMetric("onelog_transport_unauthorized_messages_total", "type", type)
                  > 0;
            });
  }

  private NodeConfig readConfig(int nodeId) throws Exception {
    return NodeConfigReader.readConfig(
        cluster.getNode(nodeId).getConfigFile(), Map.of(), NodeResources.UNLIMITED);
  }
}
