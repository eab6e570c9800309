package io.onelog.systemtests.admin;

import static io.onelog.systemtests.cluster.LocalCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.onelog.systemtests.client.Device;
import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.MqttLibrary;
import io.onelog.systemtests.client.RawClient;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Drives the commands and the API through a gateway-only node, which has no data of its own. */
class AdminCommandsIT {
  private static final int GATEWAY_ID = LocalCluster.STORAGE_NODE_COUNT;
  private static final String ESCAPE_SEQUENCE = "\033[2J";

  @RegisterExtension
  static final LocalCluster CLUSTER =
      new LocalCluster(
          1,
          Map.of(
              "ONELOG_TUNING_HTTP_REQUEST_TIMEOUT", "2s",
              "ONELOG_TUNING_STORAGE_WAL_BYTES", "33554432",
              "ONELOG_TUNING_STORAGE_SEGMENT_BYTES", "1048576",
              "ONELOG_TUNING_REPLICATION_TIMEOUTS_RETENTION_INTERVAL", "200ms"));

  private final ClusterNode gateway = CLUSTER.getNode(GATEWAY_ID);
  private final Api api = new Api(gateway.getHttpAddress());
  private final Cli cli = new Cli(Map.of("ONELOG_CLI_SERVER", gateway.getHttpAddress().toString()));

  @Test
  void shouldManageStreamAndItsRecords() throws Exception {
    cli.readOutput("stream", "create", "orders", "--shards=2", "--template=orders/{key}/#");
    cli.readOutput("stream", "alter", "orders", "--retention-time=3h", "--message-expiry=15m");
    cli.readOutput("publish", "orders/k1/new", "--message", "@first" + ESCAPE_SEQUENCE);
    publishMessage("{'stream': 'orders', 'key': {'text': 'k2'}, 'value': {'base64': '/wA='}}");

    assertThat(new KafkaClients(CLUSTER).readValues("orders", "k1"))
        .containsExactly("@first" + ESCAPE_SEQUENCE);
    assertThat(cli.readOutput("tail", "orders", "--from-start", "--exit-at-end").lines())
        .satisfiesExactly(
            line -> assertThat(line).endsWith("orders/k1/new  @first\\u001b[2J"),
            line -> assertThat(line).endsWith("orders/k2  base64:/wA="));
    assertThat(cli.readOutput("stream", "describe", "orders"))
        .containsPattern("Retention time +3h\n")
        .containsPattern("Message expiry +15m\n")
        .containsPattern("Records +2\n");
    assertThat(cli.runCommand(2, "stream", "delete", "orders").errors()).contains("--yes");
    cli.readOutput("stream", "delete", "orders", "--yes");
    assertThat(cli.readOutput("stream", "list")).contains("readings").doesNotContain("orders");
    assertThat(cli.runCommand(5, "tail", "orders").errors()).contains("'orders' does not exist");
  }

  @Test
  void shouldRoundMessageExpiryUpToSeconds() throws Exception {
    cli.readOutput("stream", "create", "alerts", "--shards=1", "--message-expiry=900ms");
    assertThat(cli.readOutput("stream", "describe", "alerts")).containsPattern("expiry +1s\n");

    cli.readOutput("stream", "alter", "alerts", "--message-expiry=unlimited");
    assertThat(api.sendRequest("GET /v1/streams/alerts", "").body())
        .contains("\"message_expiry_seconds\":-1");
  }

  @Test
  void shouldReadEveryRecordOnceAcrossPagesAndFilters() throws Exception {
    api.sendRequest("POST /v1/streams/paged", "{'shard_count': 2}").parseJson();
    int recordCount = 9000;
    try (var producer = new KafkaClients(CLUSTER).createProducer("zstd")) {
      for (int i = 0; i < recordCount; i++) {
        var _ = producer.send(new ProducerRecord<>("paged", "k" + i % 9, Integer.toString(i)));
      }
    }

    assertThat(cli.readOutput("tail", "paged", "--from-start", "--exit-at-end").lines())
        .map(line -> Integer.valueOf(line.substring(line.lastIndexOf(' ') + 1)))
        .doesNotHaveDuplicates()
        .hasSize(recordCount);
    for (String filter : List.of("'key': {'text': 'k4'}", "'topic_filter': '$streams/+/k4/#'")) {
      JsonNode page =
          api.sendRequest("POST /v1/streams/paged/read", "{" + filter + "}").parseJson();
      assertThat(page.get("records"))
          .map(record -> record.at("/value/text").asInt())
          .isEqualTo(IntStream.range(0, recordCount).filter(i -> i % 9 == 4).boxed().toList());
    }
    assertThat(cli.readOutput("tail", "paged", "--last=2", "--count=3", "--json").lines())
        .hasSize(3)
        .allMatch(line -> line.startsWith("{\"shard\":"));
  }

  @Test
  void shouldCountFromTheEndsOfTheFirstPageInASearchThatSpansPages() throws Exception {
    cli.readOutput("stream", "create", "long", "--shards=1");
    try (var producer = new KafkaClients(CLUSTER).createProducer("none")) {
      for (int index = 0; index < 100; index++) {
        producer
            .send(
                new ProducerRecord<>(
                    "long",
                    index % 2 == 0 ? "small" : "large",
                    index % 2 == 0 ? "v" : "x".repeat(500_000)))
            .get();
      }
      JsonNode tokens =
          api.sendRequest("POST /v1/streams/long/read", "{'default_offset': -91}")
              .parseJson()
              .get("next_offsets");
      assertThat(tokens.get("0").isTextual()).isTrue();
      var filtered = cli.runCommand(0, "tail", "long", "--last=90", "--key=small", "--exit-at-end");
      assertThat(filtered.output().lines()).hasSize(45);
      assertThat(filtered.errors()).contains("--last counts each shard's records before --key");
      producer.send(new ProducerRecord<>("long", "small", "later")).get();

      for (int attempt = 0; attempt < 2; attempt++) {
        JsonNode page =
            api.sendRequest("POST /v1/streams/long/read", "{'offsets': " + tokens + "}")
                .parseJson();
        assertThat(page.at("/records/0/offset").asInt()).isEqualTo(10);
      }
    }
  }

  @Test
  void shouldTailLastRecordsOfCompactedStream() throws Exception {
    KafkaClients kafka = new KafkaClients(CLUSTER);
    Map<String, String> settings =
        Map.of("cleanup.policy", "compact", "segment.ms", "100", "min.cleanable.dirty.ratio", "0");
    try (Admin admin = kafka.createAdmin();
        var producer = kafka.createProducer("none")) {
      NewTopic topic = new NewTopic("sparse", 1, (short) 3).configs(settings);
      admin.createTopics(List.of(topic)).all().get();
      for (String key : List.of("a", "b", "c")) {
        producer.send(new ProducerRecord<>("sparse", key, "kept-" + key)).get();
      }
      await()
          .atMost(TIMEOUT)
          .until(
              () -> {
                producer.send(new ProducerRecord<>("sparse", "d", "replaced")).get();
                return kafka.readRecords("sparse", "d").getFirst().offset() > 10;
              });
    }

    // A further pass changes the count, so it is read before and after the command.
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> {
              int recordCount = kafka.readRecords("sparse", "d").size() + 2;
              String output =
                  cli.readOutput("tail", "sparse", "--last=" + recordCount, "--exit-at-end");
              assertThat(kafka.readRecords("sparse", "d")).hasSize(recordCount - 2);
              assertThat(output.lines()).hasSize(recordCount);
              assertThat(output).contains("kept-b", "kept-c").doesNotContain("kept-a");
            });
  }

  @Test
  void shouldShowAllAllowedHeadersAndTruncateLargeRecord() throws Exception {
    api.sendRequest("POST /v1/streams/wide", "{'shard_count': 1}").parseJson();
    ProducerRecord<String, String> record = new ProducerRecord<>("wide", "k", "v");
    IntStream.range(0, 1024).forEach(i -> record.headers().add("h" + i, null));
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            CLUSTER.getBootstrapServers(),
            "compression.type",
            "zstd",
            "max.request.size",
            4 << 20);
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      producer.send(record).get();
      producer.send(new ProducerRecord<>("wide", "k", "v".repeat((2 << 20) + 1))).get();
    }

    JsonNode page = api.sendRequest("POST /v1/streams/wide/read", "{}").parseJson();

    assertThat(page.at("/records/0/headers")).hasSize(1024);
    assertThat(page.at("/records/0/is_truncated").asBoolean()).isFalse();
    assertThat(page.at("/records/1/is_truncated").asBoolean()).isTrue();
  }

  @Test
  void shouldShowDisconnectAndDeleteSession() throws Exception {
    String clientId = "a/b +%";
    try (Device device = MqttLibrary.PAHO_5.createDevice(clientId)) {
      device.connect(CLUSTER.getNode(1));
      device.subscribe("devices/d7/commands", 1);
      assertThat(cli.readOutput("device", "show", clientId))
          .containsPattern("Connected +yes, to node 1\n")
          .containsPattern("devices/d7/commands +1\n");

      cli.readOutput("device", "disconnect", clientId);
      device.awaitConnectionLoss();
      publishMessage("{'topic': 'devices/d7/commands', 'value': {'text': 'stop'}}");
      await()
          .atMost(TIMEOUT)
          .until(
              () -> api.fetchJson("/v1/sessions/a%2Fb%20+%25").get("pending_count").asInt() == 1);
      assertThat(cli.readOutput("device", "show", clientId))
          .containsPattern("queued +1 +commands/.*devices/d7/commands +stop\n");

      assertThat(cli.runCommand(2, "device", "delete", clientId).errors()).contains("--yes");
      assertThat(cli.readOutput("device", "delete-session", clientId, "--yes"))
          .contains("discarded: 1");
      assertThat(api.sendRequest("GET /v1/sessions/a%2Fb%20+%25", "").status()).isEqualTo(404);
      assertThat(device.connect(gateway)).isFalse();
    }
  }

  @Test
  void shouldNameGroupThatHoldsRetentionBack() throws Exception {
    String groupId = "billing" + ESCAPE_SEQUENCE;
    api.sendRequest("POST /v1/streams/held", "{'shard_count': 1}").parseJson();
    try (Admin admin = new KafkaClients(CLUSTER).createAdmin()) {
      for (int i = 0; i < 6; i++) {
        publishMessage("{'stream': 'held', 'value': {'text': '" + "x".repeat(600_000) + "'}}");
      }
      admin
          .alterConsumerGroupOffsets(
              groupId, Map.of(new TopicPartition("held", 0), new OffsetAndMetadata(1)))
          .all()
          .get();
    }
    api.sendRequest("PUT /v1/streams/held/settings", "{'retention_ms': 1}").parseJson();
    await()
        .atMost(TIMEOUT)
        .until(() -> api.fetchJson("/v1/groups").at("/groups/0/held_records").asInt() > 0);

    assertThat(cli.readOutput("group", "list"))
        .containsPattern("billing\\\\u001b\\[2J +0 +5 +held +no +-\n")
        .containsPattern("group billing\\\\u001b\\[2J +held +1 ");
    assertThat(cli.readOutput("group", "describe", groupId)).containsPattern("held +0 +1 +6 +5\n");
    assertThat(api.fetchJson("/v1/health").findValuesAsText("code")).contains("retention_held");
    await().atMost(TIMEOUT).until(() -> sumMetric("onelog_group_lag_records") == 5);

    cli.readOutput("group", "delete", groupId, "--yes");
    cli.readOutput("health", "--wait=50s");
  }

  @Test
  void shouldReportDeadNodesAndVerifyTheirLogs() throws Exception {
    ClusterNode target = CLUSTER.getNode(0);
    String directory = target.getDataDirectory().toString();
    JsonNode stream = api.sendRequest("POST /v1/streams/large", "{'shard_count': 1}").parseJson();
    String shard = "--shard=" + stream.get("id") + "-0";
    for (int i = 0; i < 16; i++) {
      publishMessage("{'stream': 'large', 'value': {'text': '" + "y".repeat(900_000) + "'}}");
    }
    assertThat(cli.runCommand(1, "log", "verify", directory).errors()).contains("is running");

    target.kill();
    await().atMost(TIMEOUT).until(() -> hasProblems("degraded", "nodes_dead"));
    String servers = "--server=" + target.getHttpAddress() + "," + gateway.getHttpAddress();
    assertThat(cli.runCommand(1, "health", servers).output()).contains("declared dead: node 0\n");
    assertThat(cli.readOutput("nodes")).containsPattern("\n0 +dead .*\n1\\*? +up ");
    assertThat(cli.readOutput("shards", "large", "--problems"))
        .containsPattern("large +0 +under_replicated .* 16 .*node 0 out of sync\n");

    assertThat(cli.readOutput("log", "verify", directory)).contains("no damage");
    JsonNode log = cli.runCommand(0, "log", "inspect", directory, shard, "--json").parseJson();
    Path segment = target.getDataDirectory().resolve(log.at("/logs/0/segments/0/path").asText());
    flipBit(segment);
    assertThat(cli.runCommand(1, "log", "verify", directory).output())
        .contains(segment.getFileName().toString(), "DAMAGED");
    flipBit(segment);

    CLUSTER.getNode(1).kill();
    await().atMost(TIMEOUT).until(() -> hasProblems("unavailable", "controller_unreachable"));
    assertThat(cli.runCommand(3, "health", "--json").parseJson().get("status").asText())
        .isEqualTo("unavailable");
    assertThat(cli.runCommand(3, "nodes", "--server=" + target.getHttpAddress()).errors())
        .contains("Connection refused");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          GET /v1/missing                   | ""                        | 404 | no such path
          GET /console/..%2Flogback.xml     | ""                        | 404 | no such file
          PUT /v1/health                    | ""                        | 405 | only GET
          POST /v1/streams/s                | {                         | 400 | not valid JSON
          POST /v1/streams/s                | null                      | 400 | JSON object
          POST /v1/streams/s                | {'shards': 1}             | 400 | unknown field
          POST /v1/streams/s                | {'shard_count': 1.5}      | 400 | shard_count
          POST /v1/streams/s                | {'shard_count': 0}        | 400 | invalid_request
          POST /v1/streams/s                | {'retention_ms': -2}      | 400 | invalid_request
          POST /v1/streams/s | {'message_expiry_seconds': 0}            | 400 | from 1 to
          POST /v1/streams/s | {'message_expiry_seconds': -2}           | 400 | from 1 to
          POST /v1/streams/s | {'message_expiry_seconds': 4294967296}   | 400 | from 1 to
          POST /v1/streams/s                | {'template': 'a/+'}       | 400 | {key}
          POST /v1/streams/a%2Fb            | {}                        | 400 | invalid_request
          POST /v1/streams/readings         | {}                        | 409 | conflict
          PUT /v1/streams/mqtt/settings     | {'shard_count': 99}       | 40  | cannot get more
          DELETE /v1/streams/__sessions     | ""                        | 404 | does not exist
          POST /v1/streams/__sessions/read  | {}                        | 404 | does not exist
          POST /v1/streams/mqtt/read        | {'offsets': {'99': 0}}    | 404 | no shard 99
          POST /v1/streams/mqtt/read        | {'offsets': {'0': null}}  | 400 | null
          POST /v1/streams/mqtt/read        | {'offsets': {'0': 's0'}}  | 400 | token
          POST /v1/streams/mqtt/read        | {'topic_filter': '#/a'}   | 400 | topic filter
          POST /v1/messages                 | {'topic': 'a'}            | 400 | 'value' is required
          POST /v1/messages | {'topic': 'a/#', 'value': {'text': ''}}   | 400 | neither +
          POST /v1/messages | {'topic': 'a', 'value': {'base64': '!'}}  | 400 | base64
          GET /v1/groups/missing            | ""                        | 404 | does not exist
          """)
  void shouldRefuseInvalidRequest(String request, String body, String statusPrefix, String message)
      throws IOException {
    Api.Reply reply = api.sendRequest(request, body);

    assertThat(Integer.toString(reply.status())).as(reply.body()).startsWith(statusPrefix);
    assertThat(reply.body()).contains(message);
  }

  @ParameterizedTest
  @CsvSource({
    "Origin: https://example.com, 403",
    "Origin: null, 403",
    "Origin: http://127.0.0.1:1, 403",
    "Sec-Fetch-Site: cross-site, 403",
    "Sec-Fetch-Site: same-site, 403",
    "Host: rebound.example.com, 403",
    "Host: 127.0.0.1.example.com, 403",
    "Content-Type: text/plain, 415",
    "Content-Type: application/x-www-form-urlencoded, 415",
    "Content-Length: 5000000, 413"
  })
  void shouldRefuseRequestByItsHeader(String header, int expectedStatus) throws Exception {
    double errorCount = gateway.fetchMetric("onelog_http_errors_total");

    assertThat(api.withHeader(header).sendRequest("POST /v1/streams/forged", "{}").status())
        .isEqualTo(expectedStatus);

    assertThat(gateway.fetchMetric("onelog_http_errors_total")).isGreaterThan(errorCount);
    assertThat(api.sendRequest("GET /v1/streams/forged", "").status()).isEqualTo(404);
  }

  @Test
  void shouldCloseSlowClientsAndServeOthersMeanwhile() throws IOException {
    try (RawClient silent = new RawClient(gateway.getHttpAddress());
        RawClient slowHeaders = new RawClient(gateway.getHttpAddress());
        RawClient slowBody = new RawClient(gateway.getHttpAddress())) {
      slowHeaders.writeUnlessClosed("GET /v1/health HTTP/1.1\r\nHo".getBytes(UTF_8));
      slowBody.writeUnlessClosed(
          "POST /v1/messages HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: 9\r\n\r\n{"
              .getBytes(UTF_8));

      assertThat(api.sendRequest("GET /health/live", "").status()).isEqualTo(200);
      assertThat(slowHeaders.readUntilClosed()).isEmpty();
      assertThat(slowBody.readUntilClosed()).isEmpty();
      assertThat(silent.readUntilClosed()).isEmpty();
    }
  }

  private void publishMessage(String json) throws IOException {
    api.sendRequest("POST /v1/messages", json).parseJson();
  }

  private boolean hasProblems(String status, String code) throws IOException {
    JsonNode health = api.fetchJson("/v1/health");
    return health.get("status").asText().equals(status)
        && health.findValuesAsText("code").contains(code);
  }

  private static double sumMetric(String name) throws IOException, InterruptedException {
    double sum = 0;
    for (ClusterNode node : CLUSTER.getNodes()) {
      sum += node.fetchMetric(name);
    }
    return sum;
  }

  private static void flipBit(Path file) throws IOException {
    byte[] contents = Files.readAllBytes(file);
    contents[contents.length / 2] ^= 1;
    Files.write(file, contents);
  }
}
