package io.onelog.stream;

import static io.onelog.stream.client.PublishClient.NO_PACKET_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.stream.client.PublishClient;
import io.onelog.stream.client.PublishConfig;
import io.onelog.stream.client.PublishOutcome;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.stream.mapping.Publication;
import io.onelog.stream.server.retained.RetainedRemover;
import io.onelog.stream.server.retained.RetainedSource;
import io.onelog.stream.server.retained.RetainedTable;
import io.onelog.stream.server.shard.ShardConfig;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Many retained messages of one shard expire at about the same time. */
class RetainedExpiryTest {
  private static final int MESSAGE_COUNT = 3000;
  private static final int MAX_REMOVALS_PER_TASK = 1000;
  private static final int EXPIRY_SECONDS = 20;

  private final StreamCluster cluster =
      new StreamCluster(1, PublishConfig.DEFAULT, ShardConfig.DEFAULT);

  @BeforeEach
  void publishMessages() {
    submitRetained("permanent", MessageProperties.NO_EXPIRY);
    submitRetained("later", 3600);
    for (int index = 0; index < MESSAGE_COUNT; index++) {
      submitRetained("d" + index, EXPIRY_SECONDS);
    }
    waitForCount(MESSAGE_COUNT + 2);
  }

  @Test
  void shouldRemoveExpiredMessagesInSeveralTasks() {
    int leaderId = cluster.waitForLeader();
    AtomicInteger previousCount = new AtomicInteger(getCount(leaderId));
    cluster
        .getProcess(StreamCluster.FIRST_GATEWAY)
        .schedule(
            Duration.ofSeconds(EXPIRY_SECONDS),
            () -> submitRetained("permanent", MessageProperties.NO_EXPIRY));

    cluster.waitUntil(
        () -> {
          int count = getCount(leaderId);
          assertThat(previousCount.getAndSet(count) - count)
              .as("messages removed by one task")
              .isLessThanOrEqualTo(MAX_REMOVALS_PER_TASK);
          return count == 2;
        });
  }

  @Test
  void shouldRemoveMessagesOfDeviceInSeveralTasksAndKeepLaterOne() {
    for (int index = 0; index < MESSAGE_COUNT; index++) {
      submitRetained("d0", "/" + index, MessageProperties.NO_EXPIRY);
    }
    waitForCount(2 * MESSAGE_COUNT + 2);
    Object shard = cluster.waitForLeaderReplica(cluster.shard).getStateMachine();
    RetainedTable table = ((RetainedSource) shard).getRetainedTable();
    AtomicInteger previousCount = new AtomicInteger(table.getCount());

    cluster
        .getProcess(cluster.waitForLeader())
        .execute(
            () ->
                ((RetainedRemover) shard)
                    .removeRetainedMessages(7, "devices/d0/readings", _ -> {}));
    cluster.waitUntil(
        () -> {
          assertThat(previousCount.getAndSet(table.getCount()) - table.getCount())
              .as("messages removed by one task")
              .isLessThanOrEqualTo(MAX_REMOVALS_PER_TASK);
          return table.getCount() == MESSAGE_COUNT + 1;
        });

    submitRetained("d0", "/1", MessageProperties.NO_EXPIRY);
    waitForCount(MESSAGE_COUNT + 2);
  }

  @Test
  void shouldRemoveExpiredMessagesAfterRestartWithoutFurtherPublish() {
    cluster.restartAllAfterPowerLoss();

    waitForCount(2);
  }

  private void waitForCount(int expectedCount) {
    for (int nodeId = 0; nodeId < StreamCluster.STORAGE_NODE_COUNT; nodeId++) {
      int replicaId = nodeId;
      cluster.waitUntil(() -> getCount(replicaId) == expectedCount);
    }
  }

  private int getCount(int nodeId) {
    return ((RetainedSource) cluster.getReplica(nodeId).getStateMachine())
        .getRetainedTable()
        .getCount();
  }

  private void submitRetained(String key, long expirySeconds) {
    submitRetained(key, "", expirySeconds);
  }

  private void submitRetained(String key, String subtopic, long expirySeconds) {
    PublishClient client = cluster.getClient(StreamCluster.FIRST_GATEWAY);
    Publication publication =
        new Publication()
            .setMessage(
                new MqttMessage(
                    "devices/" + key + "/readings" + subtopic,
                    1,
                    true,
                    new byte[1],
                    MessageProperties.NONE.withExpirySeconds(expirySeconds)));
    assertThat(client.resolve(publication)).isEqualTo(cluster.shard);
    assertThat(
            client.publish(
                cluster.shard,
                publication,
                1,
                1,
                NO_PACKET_ID,
                (_, outcome) -> assertThat(outcome).isEqualTo(PublishOutcome.COMMITTED),
                0))
        .isTrue();
  }
}
