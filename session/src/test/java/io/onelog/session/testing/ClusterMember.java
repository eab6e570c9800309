package io.onelog.session.testing;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.HostPort;
import io.onelog.metadata.MutableMetadataView;
import io.onelog.testkit.SimulatedProcess;
import io.onelog.testkit.Simulator;
import io.onelog.transport.Endpoint;
import io.onelog.transport.NetworkMessenger;
import io.onelog.transport.TransportConfig;

/** A simulated process with a real messenger, and metadata that the test controls. */
public class ClusterMember {
  private static final int PORT = 7000;

  final SimulatedProcess process;
  final NetworkMessenger messenger;
  final MutableMetadataView metadataView = new MutableMetadataView();

  ClusterMember(Simulator simulator, Endpoint endpoint) {
    process = simulator.getHost("host" + endpoint.nodeId()).startProcess();
    messenger =
        new NetworkMessenger(
            process.getEnvironment(), process.getNetwork(), endpoint, TransportConfig.DEFAULT);
    if (endpoint.isMain()) {
      HostPort address = process.getHost().getAddress(PORT);
      messenger.listen(address, address);
    }
    for (int nodeId = 0; nodeId < SessionCluster.STORAGE_NODE_COUNT; nodeId++) {
      messenger.setAddress(nodeId, new HostPort("host" + nodeId, PORT));
    }
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  double getCount(String name, String... tags) {
    return process.getEnvironment().metrics().find(name).tags(tags).counters().stream()
        .mapToDouble(Counter::count)
        .sum();
  }
}
