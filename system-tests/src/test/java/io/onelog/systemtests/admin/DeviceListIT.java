package io.onelog.systemtests.admin;

import static io.onelog.systemtests.cluster.LocalCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.onelog.systemtests.client.Device;
import io.onelog.systemtests.client.MqttLibrary;
import io.onelog.systemtests.cluster.LocalCluster;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeviceListIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(0);

  private final Api api = new Api(CLUSTER.getNode(0).getHttpAddress());
  private final Cli cli = new Cli(Map.of("ONELOG_CLI_SERVER", api.address().toString()));

  @Test
  void shouldFilterDevices() throws Exception {
    createOfflineSession("f-1");
    long disconnectedAtMs = api.fetchJson("/v1/sessions/f-1").get("disconnected_at_ms").asLong();
    createOfflineSession("f-2");
    api.sendRequest(
        "POST /v1/messages",
        "{'topic': 'devices/f-2/commands', 'value': {'text': '%s'}}"
            .formatted("x".repeat(59) + "\\ud83d\\udd0c\\ud83d\\udd0c"));
    await()
        .atMost(TIMEOUT)
        .until(() -> api.fetchJson("/v1/sessions/f-2").get("pending_count").asInt() == 1);
    try (Device online = MqttLibrary.HIVEMQ_5.createDevice("f-3 &+%")) {
      online.connect(CLUSTER.getNode(1));

      assertThat(listIds()).containsExactly("f-1", "f-2", online.getId());
      assertThat(listIds("--online")).containsExactly(online.getId());
      assertThat(listIds("--offline")).containsExactly("f-1", "f-2");
      assertThat(listIds("--offline-since=" + Instant.ofEpochMilli(disconnectedAtMs)))
          .containsExactly("f-1");
      assertThat(listIds("--pending")).containsExactly("f-2");
      assertThat(listIds("--after=f-1", "--count=1")).containsExactly("f-2");
      assertThat(listIds("--after=" + online.getId())).isEmpty();
    }
    assertThat(cli.readOutput("device", "show", "f-2")).containsPattern("x{59}[^x]\\.\\.\\.");
    assertThat(cli.readOutput("device", "show", "f-2", "--skip=1")).doesNotContain("xxx");
    cli.runCommand(2, "device", "list", "--online", "--offline-since=1h");
  }

  @Test
  void shouldContinueListingOnAnotherNodeAfterLeadersDie() throws Exception {
    List<String> expectedIds = IntStream.range(10, 34).mapToObj(index -> "p-" + index).toList();
    for (String clientId : expectedIds.reversed()) {
      createOfflineSession(clientId);
    }
    List<String> listedIds = new ArrayList<>();
    String after = readPage(new Api(CLUSTER.getNode(2).getHttpAddress()), "", listedIds);

    CLUSTER.getNode(2).kill();
    while (after != null) {
      after = readPage(api, after, listedIds);
    }

    assertThat(listedIds).isEqualTo(expectedIds);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"limit=0", "limit=10001", "has_pending=1", "offline_since_ms=2h", "offline=true"})
  void shouldRefuseInvalidParameter(String parameter) throws IOException {
    Api.Reply reply = api.sendRequest("GET /v1/sessions?" + parameter, "");

    assertThat(reply.status()).isEqualTo(400);
    assertThat(reply.body()).contains(parameter.substring(0, parameter.indexOf('=')));
  }

  /** Repeats a request that gets status 503, and returns the next cursor. */
  private static String readPage(Api node, String after, List<String> listedIds)
      throws IOException {
    JsonNode page =
        await()
            .atMost(TIMEOUT)
            .until(
                () -> node.sendRequest("GET /v1/sessions?prefix=p-&limit=5&after=" + after, ""),
                reply -> reply.status() != 503)
            .parseJson();
    page.get("sessions").forEach(session -> listedIds.add(session.get("client_id").asText()));
    return page.get("next_after").textValue();
  }

  private void createOfflineSession(String clientId) throws Exception {
    try (Device device = MqttLibrary.HIVEMQ_5.createDevice(clientId)) {
      device.connect(CLUSTER.getNode(0));
      device.subscribe(device.getCommandsTopic(), 1);
      device.disconnect();
    }
    await()
        .atMost(TIMEOUT)
        .until(() -> !api.fetchJson("/v1/sessions/" + clientId).get("is_connected").asBoolean());
  }

  private List<String> listIds(String... options) throws Exception {
    String[] arguments =
        Stream.concat(Stream.of("device", "list", "--prefix=f-"), Stream.of(options))
            .toArray(String[]::new);
    return cli.readOutput(arguments).lines().skip(1).map(line -> line.split(" +", 4)[3]).toList();
  }
}
