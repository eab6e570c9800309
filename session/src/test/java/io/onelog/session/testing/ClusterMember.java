package io.onelog.session.testing;

import io.onelog.core.HostPort;
import io.onelog.metadata.MutableMetadataView;
import io.onelog.session.protocol.GatewayFrame;
import io.onelog.session.protocol.ShardFrame;
import io.onelog.session.server.protocol.Poll;
import io.onelog.testkit.SimulatedProcess;
import io.onelog.testkit.Simulator;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import io.onelog.transport.NetworkMessenger;
import io.onelog.transport.TransportConfig;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.Map;

/** A simulated process with a real messenger, and metadata that the test controls. */
public class ClusterMember {
  private static final int PORT = 7000;

  final SimulatedProcess process;
  final NetworkMessenger messenger;
  boolean isMetadataStale;
  final MutableMetadataView metadataView = new MutableMetadataView(_ -> !isMetadataStale);

  /** The messages that the session classes of this process have sent, and their elements. */
  final Map<Class<?>, Long> messageCounts = new HashMap<>();

  ClusterMember(Simulator simulator, Endpoint endpoint, SessionCluster.Shape shape) {
    process = simulator.getHost("host" + endpoint.nodeId()).startProcess();
    messenger =
        new NetworkMessenger(
            process.getEnvironment(),
            process.getNetwork(),
            endpoint,
            TransportConfig.DEFAULT.withShardLoopCount(shape.shardLoopCount()));
    if (endpoint.isMain()) {
      HostPort address = process.getHost().getAddress(PORT);
      messenger.listen(address, address);
    }
    for (int nodeId = 0; nodeId < shape.storageNodeCount(); nodeId++) {
      messenger.setAddress(nodeId, new HostPort("host" + nodeId, PORT));
    }
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  /** Returns a view of {@code delegate} that adds to {@link #messageCounts}. */
  final Messenger createCountingMessenger(Messenger delegate) {
    return (Messenger)
        Proxy.newProxyInstance(
            Messenger.class.getClassLoader(),
            new Class<?>[] {Messenger.class},
            (_, method, arguments) -> {
              if (method.getName().equals("send")) {
                countMessage(arguments[arguments.length - 1]);
              }
              return method.invoke(delegate, arguments);
            });
  }

  private void countMessage(Object message) {
    messageCounts.merge(message.getClass(), 1L, Long::sum);
    switch (message) {
      case Poll.Reply reply ->
          reply.pages().forEach(page -> page.messages().forEach(this::countMessage));
      case GatewayFrame frame -> frame.batches().forEach(this::countMessage);
      case GatewayFrame.RequestBatch batch -> batch.requests().forEach(this::countMessage);
      case ShardFrame frame -> frame.batches().forEach(this::countMessage);
      default -> {}
    }
  }

  double getCount(String name, String... tags) {
    return process.getEnvironment().metrics().find(name).tags(tags).meters().stream()
        .mapToDouble(meter -> meter.measure().iterator().next().getValue())
        .sum();
  }
}
