package io.onelog.systemtests.kafka;

import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ClassicGroupDescription;
import org.apache.kafka.common.ClassicGroupState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Kafka Connect with exactly-once sources. MirrorMaker's connector copies within the cluster. */
class ExactlyOnceConnectIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(1);

  @Test
  void shouldCopyEachReadingOnceThroughFailuresOfNodesAndWorkers(@TempDir Path directory)
      throws Exception {
    int port = findFreePort();
    try (BillingRun run = new BillingRun(CLUSTER, "grid.readings", BillingRun.COPY);
        Program worker = startWorker(directory, port)) {
      Programs.createConnector(
          port,
          "mirror",
          """
          {"connector.class": "MirrorSourceConnector", "topics": "readings", "exactly.once.support": "required",
           "source.cluster.alias": "grid", "target.cluster.alias": "billing",
           "source.cluster.bootstrap.servers": "%1$s", "target.cluster.bootstrap.servers": "%1$s",
           "source.consumer.isolation.level": "read_committed",
           "sync.topic.acls.enabled": "false", "sync.topic.configs.enabled": "false"}
          """
              .formatted(CLUSTER.getBootstrapServers()));
      run.awaitProgress(worker);
      run.failCoordinators(worker);
      run.failApplication(
          worker,
          () -> startWorker(directory, findFreePort()),
          ExactlyOnceConnectIT::haveBothWorkersJoined);
      run.finish(worker);
    }
  }

  /**
   * Connect restarts a fenced task only when it is assigned anew. A worker that rejoins after its
   * successor's death keeps its assignment, and with it the failed task.
   */
  private static boolean haveBothWorkersJoined() throws Exception {
    try (Admin admin = new KafkaClients(CLUSTER).createAdmin()) {
      ClassicGroupDescription group =
          admin.describeClassicGroups(List.of("connect")).all().get().get("connect");
      return group.state() == ClassicGroupState.STABLE && group.members().size() == 2;
    }
  }

  private static int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }

  private static Program startWorker(Path directory, int port) throws IOException {
    Path settings =
        Files.writeString(
            directory.resolve(port + ".properties"),
            """
            bootstrap.servers=%s
            listeners=http://127.0.0.1:%d
            group.id=connect
            exactly.once.source.support=enabled
            producer.transaction.timeout.ms=10000
            config.storage.topic=connect-configs
            offset.storage.topic=connect-offsets
            offset.storage.partitions=3
            status.storage.topic=connect-status
            key.converter=org.apache.kafka.connect.converters.ByteArrayConverter
            value.converter=org.apache.kafka.connect.converters.ByteArrayConverter
            plugin.discovery=service_load
            scheduled.rebalance.max.delay.ms=0
            session.timeout.ms=6000
            heartbeat.interval.ms=500
            """
                .formatted(CLUSTER.getBootstrapServers(), port));
    return new Program(Programs.formatConnectWorker(settings));
  }
}
