package io.onelog.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.SessionCluster;
import io.onelog.stream.mapping.KeyEncoding;
import io.onelog.stream.mapping.Partitioner;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Topics move between the catch-all stream and a stream that is created or deleted. */
class TopicTransferTest {
  private static final String COMMAND_TOPIC = "devices/d1/commands";

  private final SessionCluster cluster = new SessionCluster(1, SessionCluster.TINY_CONFIG);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldDeliverMessagesThatFollowDeletionOfTheirStream(boolean failsOver) {
    Device device = new Device(cluster, "d1").connect(0).subscribe(COMMAND_TOPIC, 1);
    cluster.getSessionShard("d1").setCommitsHeld(failsOver);

    cluster.deleteStream(SessionCluster.COMMANDS);
    cluster.publish(COMMAND_TOPIC, 1, "first");
    cluster.settle();
    if (failsOver) {
      cluster.failOver(cluster.getSessionShard("d1"), 0);
    }
    cluster.runForSeconds(3);
    cluster.publish(COMMAND_TOPIC, 1, "second");
    cluster.settle();

    assertThat(device.payloads).containsExactly("first", "second");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldSkipNothingWhileSessionShardDoesNotKnowOfDeletion(boolean readsCatchAll) {
    ShardId source =
        new ShardId(
            3,
            Partitioner.selectShard(
                KeyEncoding.TOPIC.decode(COMMAND_TOPIC), SessionCluster.SHARD_COUNT));
    int staleNodeId =
        (cluster.getShard(source).getLeaderId() + 1) % SessionCluster.STORAGE_NODE_COUNT;
    Device device =
        new Device(cluster, cluster.findClientIdOnNode(staleNodeId))
            .connect(0)
            .subscribe(COMMAND_TOPIC, 1);
    if (readsCatchAll) {
      device.subscribe("other", 1);
    }

    cluster.setStaleNode(staleNodeId);
    cluster.deleteStream(SessionCluster.COMMANDS);
    cluster.settle();
    cluster.publish(COMMAND_TOPIC, 1, "command");
    cluster.runForSeconds(3);
    cluster.setStaleNode(-1);
    cluster.runForSeconds(3);

    assertThat(device.payloads).containsExactly("command");
  }
}
