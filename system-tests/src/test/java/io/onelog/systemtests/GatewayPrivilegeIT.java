package io.onelog.systemtests;

import static io.onelog.systemtests.client.AccessClient.getPassword;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.AccessClient;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a gateway serves with a key that allows no administration, and without password hashes. */
class GatewayPrivilegeIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(1).enableSecurity();

  private static final int GATEWAY_ID = LocalCluster.STORAGE_NODE_COUNT;

  private static AccessClient access;

  @BeforeAll
  static void createClient() throws Exception {
    access = new AccessClient(CLUSTER, CLUSTER.getCredentials().createClientContext());
  }

  @Test
  void shouldServeStatusAndRedirectEverythingElse() throws Exception {
    String expected =
        """
        GET /health/ready 200
        GET /health/stoppable 200
        GET /metrics 200
        GET /v1/overview 200
        GET /v1/membership 200
        GET /v1/upgrade 200
        GET /v1/streams/readings 200
        GET /v1/groups 200
        GET /v1/users 200
        POST /v1/login 200
        GET / 307
        GET /v1/transactions 307
        GET /v1/sessions?limit=1 307
        POST /v1/streams/readings/read 307
        DELETE /v1/users/admin 307
        """;
    for (String line : expected.lines().toList()) {
      String[] fields = line.split(" ");
      assertThat(fields[0] + " " + fields[1] + " " + send(fields[0], fields[1], null).statusCode())
          .isEqualTo(line);
    }
    String path = "/v1/users/a%20b?x=%2F";
    assertThat(send("POST", path, Map.of()).headers().firstValue("Location").orElseThrow())
        .isIn(
            CLUSTER.getStorageNodes().stream()
                .map(node -> "https://" + node.getHttpAddress() + path)
                .toList());
    for (ClusterNode node : CLUSTER.getStorageNodes()) {
      assertThat(
              node.fetchMetric(
                  "onelog_transport_unauthorized_messages_total", "type", "Query$Envelope"))
          .isZero();
    }
  }

  @Test
  void shouldCreateUserThroughGatewayAndAcceptItsPasswordThere() throws Exception {
    ClusterNode gateway = CLUSTER.getNode(GATEWAY_ID);
    String options = " " + gateway.formatCliOptions();
    String launcher = System.getProperty("onelog.launcher");

    Program.run(
        launcher + " user create service --new-password-file -" + options, getPassword("service"));
    Program.run(launcher + " rule add user:service write client:s1 stream:readings" + options);

    Program.run(
        "mosquitto_pub -h %s -p %d --cafile %s -u service -P %s -i s1 -q 1 -t devices/s1/readings -m 1"
            .formatted(
                gateway.getMqttAddress().host(),
                gateway.getMqttAddress().port(),
                CLUSTER.getCredentials().caFile(),
                getPassword("service")));
    assertThat(
            access
                .sendRequest(gateway, "service:" + getPassword("other"), "GET", "/metrics", null)
                .statusCode())
        .isEqualTo(401);
  }

  @Test
  void shouldStopStorageNodeThatHasGatewayKey() throws Exception {
    ClusterNode gateway = CLUSTER.getNode(GATEWAY_ID);
    Path logFile = CLUSTER.getDirectory().resolve("node-" + GATEWAY_ID + ".log");
    gateway.kill();
    gateway.setCommandPrefix(
        List.of(
            "env",
            "ONELOG_KAFKA_LISTEN=" + gateway.getHttpAddress(),
            "ONELOG_HTTP_LISTEN=" + gateway.getMqttAddress(),
            "ONELOG_ROLES=storage"));
    try {
      gateway.restart();

      await()
          .atMost(LocalCluster.TIMEOUT)
          .until(() -> Files.readString(logFile).contains("allows only the gateway role"));
    } finally {
      gateway.kill();
      gateway.setCommandPrefix(List.of());
      gateway.restart();
      CLUSTER.awaitRecovery();
    }
  }

  private static HttpResponse<String> send(String method, String path, Object body)
      throws Exception {
    return access.sendRequest(
        CLUSTER.getNode(GATEWAY_ID), access.getAdminLogin(), method, path, body);
  }
}
