package io.onelog.systemtests.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.LocalCluster;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A stopped librdkafka group, with group expiry and retention scaled from days to seconds. */
class GroupProtectionIT {
  @RegisterExtension
  static final LocalCluster CLUSTER =
      new LocalCluster(
          0,
          Map.of(
              "ONELOG_TUNING_METADATA_GROUP_RETENTION", "10s",
              "ONELOG_TUNING_METADATA_GROUP_PROTECTION_AGE", "1ms",
              "ONELOG_TUNING_KAFKA_GROUPS_INITIAL_REBALANCE_DELAY", "100ms",
              "ONELOG_TUNING_REPLICATION_TIMEOUTS_RETENTION_INTERVAL", "200ms"));

  private static final String TOPIC = "invoices";

  private final Api api = new Api(CLUSTER.getNode(0).getHttpAddress());
  private final Cli cli = new Cli(Map.of("ONELOG_CLI_SERVER", api.address().toString()));
  private final String kcat = "kcat -b " + CLUSTER.getBootstrapServers();

  @Test
  void shouldKeepAndReportUnreadRecordsUntilGroupIsReleased() throws Exception {
    cli.readOutput("stream", "create", TOPIC, "--shards=2", "--max-unread-time=30d");
    Program.run(kcat + " -P -p 0 -t " + TOPIC, "read");
    Program.run(kcat + " -G billing -X auto.offset.reset=earliest -c 1 " + TOPIC);
    // The controller's time advances once per clock poll, so one short run may span no time.
    await()
        .atMost(LocalCluster.TIMEOUT)
        .untilAsserted(
            () -> {
              Program.run(kcat + " -G billing -e " + TOPIC);
              assertThat(cli.readOutput("group", "list")).containsPattern("invoices +yes");
            });
    Program.run(kcat + " -P -p 0 -t " + TOPIC, "a");
    Program.run(kcat + " -P -p 1 -t " + TOPIC, "b", "c");
    try (Admin admin = new KafkaClients(CLUSTER).createAdmin()) {
      for (String groupId : List.of("console", "audit")) {
        admin
            .alterConsumerGroupOffsets(
                groupId,
                Map.of(
                    new TopicPartition(groupId.equals("audit") ? "readings" : TOPIC, 0),
                    new OffsetAndMetadata(0)))
            .all()
            .get();
      }
    }
    api.sendRequest("POST /v1/groups/audit/protect", "").parseJson();
    cli.readOutput("stream", "alter", TOPIC, "--retention-time=1s");

    awaitWarning("group_removed", "group console in invoices (4 records)");
    awaitWarning("group_idle", "if nothing is deleted): group billing in invoices (3 records)");
    awaitWarning("retention_held", "group billing in invoices (3 records)");
    for (String metric :
        List.of("onelog_group_idle_lag_records", "onelog_retention_holder_bytes")) {
      assertThat(CLUSTER.getNodes())
          .anySatisfy(node -> assertThat(node.fetchMetric(metric, "billing")).isPositive());
    }
    assertThat(cli.readOutput("health")).contains("is healthy", "warning", "group billing");
    assertThat(cli.readOutput("group", "list"))
        .containsPattern("billing +0 +3 +invoices +yes")
        .containsPattern("audit +0 +0 +readings +yes")
        .doesNotContain("console");
    assertThat(Program.run(kcat + " -C -e -t " + TOPIC)).containsExactlyInAnyOrder("a", "b", "c");

    // A group that is released from its only stream would expire 10 s later, between two commands.
    try (Admin admin = new KafkaClients(CLUSTER).createAdmin()) {
      var offsets = Map.of(new TopicPartition("readings", 0), new OffsetAndMetadata(0));
      admin.alterConsumerGroupOffsets("billing", offsets).all().get();
    }
    cli.runCommand(5, "group", "release", "billing", "--stream=commands", "--yes");
    cli.readOutput("group", "release", "billing", "--stream=" + TOPIC, "--yes");
    awaitWarning("unread_deleted", "group billing in invoices (3 records)");
    assertThat(cli.readOutput("group", "describe", "billing"))
        .containsPattern("Released streams +invoices");
    cli.readOutput("group", "protect", "billing");
    assertThat(api.fetchJson("/v1/groups/billing").get("released_streams")).isEmpty();
  }

  @Test
  void shouldReportLagAtTimeOfDeletion() throws Exception {
    cli.readOutput("stream", "create", "orders", "--shards=1");
    TopicPartition partition = new TopicPartition("orders", 0);
    Program.run(kcat + " -P -t orders", "a", "b");
    try (Admin admin = new KafkaClients(CLUSTER).createAdmin()) {
      admin
          .alterConsumerGroupOffsets("shipping", Map.of(partition, new OffsetAndMetadata(1)))
          .all()
          .get();
      Program.run(kcat + " -P -t orders", "c", "d");
      admin.deleteConsumerGroups(List.of("shipping")).all().get();
    }

    awaitWarning("group_removed", "group shipping in orders (3 records)");
  }

  private void awaitWarning(String code, String text) {
    await()
        .atMost(LocalCluster.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(api.fetchJson("/v1/health").get("warnings"))
                    .anyMatch(
                        warning ->
                            warning.get("code").asText().equals(code)
                                && warning.get("message").asText().contains(text)));
  }
}
