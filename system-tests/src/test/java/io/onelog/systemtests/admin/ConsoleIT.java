package io.onelog.systemtests.admin;

import static io.onelog.systemtests.cluster.LocalCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.Device;
import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.MqttLibrary;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests the console in Chromium, and permissions, on a cluster whose HTTP API needs a login. */
class ConsoleIT {
  private static final String PASSWORD = "correct-horse-battery-é";
  private static final String MARKUP = "<img src=x onerror=alert(1)><b>&amp;\"'";
  private static final Path DIRECTORY =
      Path.of(System.getProperty("onelog.clusters.directory"), "ConsoleIT");
  private static final Path PASSWORD_FILE = DIRECTORY.resolveSibling("ConsoleIT.password");
  private static final LocalCluster CLUSTER =
      new LocalCluster(
          0,
          Map.of(
              "ONELOG_SECURITY_ENABLED", "true",
              "ONELOG_SECURITY_ADMIN_PASSWORD_FILE", PASSWORD_FILE.toString(),
              // The devices of a killed node keep their connections until the test has seen them.
              "ONELOG_TUNING_SESSION_TIMEOUTS_GATEWAY_GRACE_PERIOD", "1h",
              "ONELOG_MQTT_AUTHENTICATION", "false",
              "ONELOG_KAFKA_AUTHENTICATION", "false"));

  private static Api anonymous;
  private static Cli adminCli;

  @BeforeAll
  static void startCluster() throws Exception {
    Files.createDirectories(DIRECTORY);
    Files.writeString(PASSWORD_FILE, PASSWORD + "\n");
    CLUSTER.create(DIRECTORY);
    anonymous = new Api(CLUSTER.getNode(0).getHttpAddress());
    adminCli =
        new Cli(
            Map.of(
                "ONELOG_CLI_SERVER", anonymous.address().toString(),
                "ONELOG_CLI_USER", "admin",
                "ONELOG_CLI_PASSWORD_FILE", PASSWORD_FILE.toString()));
    Api admin = anonymous.withPassword("admin", PASSWORD);
    await().atMost(TIMEOUT).until(() -> admin.sendRequest("GET /v1/health", "").status() == 200);
    createUser("nobody");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    CLUSTER.destroy();
  }

  @Test
  void shouldShowLiveClusterAndKeepClientsTextAsText() throws Exception {
    try (Device offline = MqttLibrary.PAHO_5.createDevice(MARKUP);
        Admin admin = new KafkaClients(CLUSTER).createAdmin()) {
      offline.connect(CLUSTER.getNode(0));
      offline.subscribe(MARKUP, 1);
      offline.disconnect();
      admin
          .alterConsumerGroupOffsets(
              MARKUP, Map.of(new TopicPartition("readings", 0), new OffsetAndMetadata(0)))
          .all()
          .get();
    }
    createFleet();
    createLongStream();
    createGroupWithoutCommit();
    createAmbiguousPayloads();
    createWatchedAndSpacedSessions();
    String commandLine =
        String.join(
            " ",
            "node",
            System.getProperty("basedir") + "/src/test/clients/console/browse.js",
            "http://" + anonymous.address(),
            PASSWORD_FILE.toString(),
            HexFormat.of().formatHex(MARKUP.getBytes(UTF_8)),
            DIRECTORY.toString());
    try (Device device = MqttLibrary.PAHO_5.createDevice("online");
        Device watched = MqttLibrary.PAHO_5.createDevice("watched");
        Device onLiveNode = MqttLibrary.PAHO_5.createDevice("on-node-1");
        Device onKilledNode = MqttLibrary.PAHO_5.createDevice("on-node-2");
        Program browser = new Program(commandLine)) {
      onLiveNode.connect(CLUSTER.getNode(1));
      onKilledNode.connect(CLUSTER.getNode(2));
      device.connect(CLUSTER.getNode(1));
      device.subscribe(device.getCommandsTopic(), 1);
      device.publish(MARKUP, 1, MARKUP);
      await()
          .atMost(TIMEOUT)
          .until(
              () -> {
                device.publish(device.getCommandsTopic(), 1, "on");
                return browser.readOutput().contains("the figures are shown");
              });
      awaitLine(browser, "waiting for the watched device to connect");
      watched.connect(CLUSTER.getNode(1));
      awaitLine(browser, "waiting for node 0 to hang");
      CLUSTER.getNode(0).freeze();
      awaitLine(browser, "waiting for node 0 to resume");
      CLUSTER.getNode(0).resume();
      awaitLine(browser, "waiting for node 2 to die");
      CLUSTER.getNode(2).kill();

      assertThat(browser.awaitOutput()).endsWith("done");
      assertCommandsAgreeWithConsole();
    }
    // The deletion of a user stays pending while a storage node is stopped.
    CLUSTER.getNode(2).restart();
    adminCli.readOutput("health", "--wait=50s");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          GET /metrics                      | ""
          GET /v1/cluster                   | ""
          GET /v1/health                    | ""
          GET /v1/nodes                     | ""
          GET /v1/shards                    | ""
          GET /v1/overview                  | ""
          GET /v1/streams/readings          | ""
          POST /v1/streams/s                | {}
          PUT /v1/streams/readings/settings | {}
          DELETE /v1/streams/readings       | ""
          POST /v1/streams/readings/read    | {}
          POST /v1/streams/missing/read     | {}
          POST /v1/messages                 | {'topic': 'a', 'value': {'text': ''}}
          POST /v1/messages                 | {'stream': 'commands', 'value': {'text': ''}}
          GET /v1/groups/g                  | ""
          DELETE /v1/groups/g               | ""
          GET /v1/sessions                  | ""
          GET /v1/sessions/d                | ""
          POST /v1/sessions/d/disconnect    | ""
          DELETE /v1/sessions/d             | ""
          """)
  void shouldRefuseCallerWithoutCredentialsOrPermission(String request, String body)
      throws IOException {
    Api forged = anonymous.withHeader("Authorization: Bearer forged");

    assertThat(anonymous.sendRequest(request, body).status()).isEqualTo(401);
    assertThat(forged.sendRequest(request, body).status()).isEqualTo(401);
    assertThat(anonymous.withPassword("nobody", PASSWORD).sendRequest(request, body).status())
        .isEqualTo(403);
  }

  @ParameterizedTest
  @CsvSource({"streams", "groups"})
  void shouldListNothingToCallerWithoutCredentialsOrPermission(String collection)
      throws IOException {
    String request = "GET /v1/" + collection;
    Api forged = anonymous.withHeader("Authorization: Bearer forged");

    assertThat(anonymous.sendRequest(request, "").status()).isEqualTo(401);
    assertThat(forged.sendRequest(request, "").status()).isEqualTo(401);
    assertThat(anonymous.withPassword("nobody", PASSWORD).sendRequest(request, "").body())
        .isEqualToIgnoringWhitespace(
            collection.equals("streams")
                ? "{\"streams\":[]}"
                : "{\"groups\":[],\"retention_holds\":[]}");
  }

  @Test
  void shouldLimitUserToItsRulesAndEndItsLoginWithIt() throws Exception {
    createUser("support");
    adminCli.readOutput(
        "rule", "add", "user:support", "describe,manage", "client:*", "stream:own*");
    try (Device device = MqttLibrary.PAHO_3.createDevice("d9")) {
      device.connect(CLUSTER.getNode(0));
      device.subscribe(device.getCommandsTopic(), 1);
    }
    adminCli.readOutput("publish", "devices/d9/commands", "--message=confidential");
    String token =
        anonymous
            .withPassword("support", PASSWORD)
            .sendRequest("POST /v1/login", "")
            .parseJson()
            .get("token")
            .asText();
    Api support = anonymous.withHeader("Authorization: Bearer " + token);

    await()
        .atMost(TIMEOUT)
        .until(() -> support.fetchJson("/v1/sessions/d9").get("pending_count").asInt() == 1);
    assertThat(support.fetchJson("/v1/sessions/d9").toString()).doesNotContain("confidential");
    assertThat(support.sendRequest("POST /v1/streams/own1", "{'shard_count': 1}").status())
        .isEqualTo(200);
    assertThat(support.sendRequest("POST /v1/streams/own2", "{'template': 'a/{key}'}").status())
        .isEqualTo(403);
    assertThat(adminCli.runCommand(4, "nodes", "--user=support").errors())
        .contains("lacks the permission 'describe cluster'");

    adminCli.readOutput("user", "delete", "support");
    assertThat(support.sendRequest("GET /v1/sessions/d9", "").status()).isEqualTo(401);
  }

  @Test
  void shouldListOnlyPrefixesThatUsersRulesCover() throws Exception {
    createUser("depot");
    adminCli.readOutput("rule", "add", "user:depot", "describe", "client:depot7-*", "client:exact");
    Api depot = anonymous.withPassword("depot", PASSWORD);

    for (String prefix : List.of("depot7-", "depot7-1", "depot7-*")) {
      assertThat(depot.sendRequest("GET /v1/sessions?prefix=" + prefix, "").status())
          .isEqualTo(200);
    }
    for (String prefix : List.of("", "*", "depot7", "exact")) {
      assertThat(depot.sendRequest("GET /v1/sessions?prefix=" + prefix, "").status())
          .isEqualTo(403);
    }
  }

  /** Creates the sessions and records that devices.js expects. */
  private static void createFleet() throws Exception {
    for (int index = 10; index < 65; index++) {
      try (Device device = MqttLibrary.HIVEMQ_5.createDevice("charger-" + index)) {
        device.connect(CLUSTER.getNode(0));
        device.disconnect();
      }
    }
    try (Device device = MqttLibrary.PAHO_5.createDevice("charger-10")) {
      device.connect(CLUSTER.getNode(0));
      device.subscribe(device.getCommandsTopic(), 1);
      device.publish(device.getCommandsTopic(), 1, "acknowledged");
      device.takeMessages(1);
      for (int index = 1; index <= 25; index++) {
        device.publish(device.getReadingsTopic(), 1, "reading " + index);
      }
      device.disconnect();
    }
    try (Device dispatcher = MqttLibrary.PAHO_5.createDevice()) {
      dispatcher.connect(CLUSTER.getNode(0));
      for (int index = 1; index < 25; index++) {
        dispatcher.publish("devices/charger-10/commands", 1, "command " + index);
      }
      dispatcher.publish("devices/charger-10/commands", 1, "x" + "👩‍🔧".repeat(150) + "end");
    }
  }

  /** Creates a stream in which the key "rare" precedes the console's first search window. */
  private static void createLongStream() throws Exception {
    adminCli.readOutput("stream", "create", "long", "--shards=1");
    try (var producer = new KafkaClients(CLUSTER).createProducer("none")) {
      for (int index = 0; index < 5000; index++) {
        var _ =
            producer.send(
                new ProducerRecord<>("long", index % 4999 == 0 ? "rare" : "frequent", "v" + index));
      }
    }
  }

  private static void createGroupWithoutCommit() {
    try (var consumer = new KafkaClients(CLUSTER).createConsumer("uncommitted")) {
      consumer.subscribe(List.of("long"));
      KafkaClients.pollValues(consumer, "rare", 1);
    }
  }

  /** Creates the records that accuracy.js expects, the oldest first. */
  private static void createAmbiguousPayloads() throws Exception {
    adminCli.readOutput("stream", "create", "notation", "--shards=1");
    for (String value :
        List.of(
            "{'text': '\\n\\\\u{a}'}",
            "{'base64': '/wA='}",
            "{'text': 'base64:/wA='}",
            "{'text': ' a   b '}")) {
      anonymous
          .withPassword("admin", PASSWORD)
          .sendRequest("POST /v1/messages", "{'stream': 'notation', 'value': " + value + "}")
          .parseJson();
    }
  }

  private static void createWatchedAndSpacedSessions() throws Exception {
    for (String clientId : List.of("watched", "spaced", "spaced ")) {
      try (Device device = MqttLibrary.PAHO_5.createDevice(clientId)) {
        device.connect(CLUSTER.getNode(0));
        device.subscribe(device.getCommandsTopic(), 1);
        device.disconnect();
      }
    }
    adminCli.readOutput("publish", "devices/watched/commands", "--message=start");
  }

  private static void assertCommandsAgreeWithConsole() throws Exception {
    assertThat(adminCli.readOutput("group", "list"))
        .containsPattern("uncommitted +0 +5000 +long +no +-\n");
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(adminCli.readOutput("device", "list", "--prefix=on-node-"))
                    .containsPattern("online .* on-node-1\nunreachable .* on-node-2\n"));
    assertThat(adminCli.runCommand(0, "device", "list", "--offline").errors())
        .contains("Devices without a session are not listed");
    assertThat(adminCli.readOutput("tail", "notation", "--from-start", "--count=4"))
        .containsOnlyOnce("base64:/wA=")
        .contains("base64:YmFzZTY0Oi93QT0=");
  }

  private static void awaitLine(Program browser, String line) {
    await().atMost(TIMEOUT.multipliedBy(2)).until(() -> browser.readOutput().contains(line));
  }

  private static void createUser(String name) throws IOException, InterruptedException {
    adminCli.readOutput("user", "create", name, "--new-password-file=" + PASSWORD_FILE);
  }
}
