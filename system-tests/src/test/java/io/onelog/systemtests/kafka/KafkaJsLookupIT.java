package io.onelog.systemtests.kafka;

import static io.onelog.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** KafkaJS looks up a coordinator, and each of its random choices is a killed node. */
class KafkaJsLookupIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(0);

  private final ClusterNode survivor = CLUSTER.getNode(1);

  @Test
  void shouldAskAnotherBrokerAfterRefusedConnection() throws Exception {
    try (Program client =
        new Program(
            "node %s %s"
                .formatted(Programs.getScript("kafkajs_lookup.js"), survivor.getKafkaAddress()))) {
      await().atMost(LocalCluster.TIMEOUT).until(() -> client.readOutput().contains("cached"));
      CLUSTER.getNode(0).kill();
      awaitBrokerCount(2);

      client.writeLine("describe");
      client.closeInput();

      String result = client.awaitOutput().getLast();
      expectFailure(
          "kafkajs-dials-killed-node", () -> assertThat(result).doesNotContain("ECONNREFUSED"));
    }
  }

  private void awaitBrokerCount(int count) {
    await()
        .atMost(LocalCluster.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(Program.run("kcat -L -b " + survivor.getKafkaAddress()))
                    .contains(" %d brokers:".formatted(count)));
  }
}
