package io.onelog.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.TopicTemplate;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.InMemoryShard;
import io.onelog.session.testing.SessionCluster;
import io.onelog.stream.mapping.KeyEncoding;
import io.onelog.stream.mapping.Partitioner;
import io.onelog.stream.server.retained.RetainedChange;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Topics move between the catch-all stream and a stream that is created or deleted. */
class TopicTransferTest {
  private static final String COMMAND_TOPIC = "devices/d1/commands";
  private static final String LIMIT_TOPIC = "sites/s1/limit";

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

  @Test
  void shouldDeliverBacklogOfCatchAllStreamBeforeMessagesOfNewStream() {
    Device device = new Device(cluster, "d1").connect(0).subscribe(LIMIT_TOPIC, 1);
    device.disconnect();

    publishAcrossCreation(50);
    device.connect(0);
    cluster.runForSeconds(5);

    assertThat(listValues(device)).hasSize(60).isSorted();
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 50, 58})
  void shouldDeliverQueuedBroadcastOfCatchAllStreamBeforeMessagesOfNewStream(int earlierCount) {
    List<Device> devices =
        IntStream.range(0, 100)
            .mapToObj(index -> "d" + index)
            .filter(
                clientId -> cluster.getSessionShard(clientId).equals(cluster.getSessionShard("d0")))
            .limit(2)
            .map(clientId -> new Device(cluster, clientId).connect(0).subscribe(LIMIT_TOPIC, 1))
            .toList();
    devices.forEach(Device::disconnect);

    publishAcrossCreation(earlierCount);
    Device device = devices.getFirst().connect(0);
    cluster.runForSeconds(5);

    assertThat(listValues(device)).hasSize(60).isSorted();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void shouldKeepOrderAcrossCreationWhileCatchAllShardIsUnavailable(
      boolean failsOver, boolean isBroadcast) {
    IntStream.range(0, 100)
        .mapToObj(index -> "offline" + index)
        .filter(id -> cluster.getSessionShard(id).equals(cluster.getSessionShard("d1")))
        .limit(isBroadcast ? 2 : 0)
        .forEach(id -> new Device(cluster, id).connect(0).subscribe(LIMIT_TOPIC, 1).disconnect());
    Device device = new Device(cluster, "d1").connect(0).subscribe(LIMIT_TOPIC, 1);
    InMemoryShard source =
        cluster.getShard(
            cluster.getStreams().resolveShard(SessionCluster.createMessage(LIMIT_TOPIC, 1, "")));
    source.setAvailable(false, false);

    publishAcrossCreation(50);
    if (failsOver) {
      cluster.failOver(cluster.getSessionShard("d1"), 0);
      cluster.runForSeconds(5);
    }
    source.setAvailable(true, true);
    cluster.runForSeconds(15);

    assertThat(device.payloads).hasSize(60);
    assertThat(listValues(device)).isSorted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldWaitForLaterOutageOfCatchAllShardOnlyIfItHasInheritedMessages(boolean isInherited) {
    InMemoryShard source =
        cluster.getShard(
            cluster.getStreams().resolveShard(SessionCluster.createMessage(LIMIT_TOPIC, 1, "")));
    Device device = new Device(cluster, "d1").connect(0).subscribe(LIMIT_TOPIC, 1);
    cluster.publishRetained(isInherited ? LIMIT_TOPIC : "other", 1, "0");
    cluster.createStream(4, "sites", "sites/{key}/#");
    if (isInherited) {
      source.applyRetainedChange(
          new RetainedChange.Transfer(
              1, 4, cluster.getMetadata().getStream(4).config().template()));
    }
    cluster.runForSeconds(5);
    device.payloads.clear();
    source.setAvailable(false, false);
    cluster.failOver(cluster.getSessionShard("d1"), 0);

    device.subscribe(LIMIT_TOPIC, 1);
    cluster.publish(LIMIT_TOPIC, 1, "1");
    cluster.runForSeconds(5);

    assertThat(device.payloads).hasSize(isInherited ? 0 : 1);
    source.setAvailable(true, true);
    cluster.runForSeconds(10);
    assertThat(listValues(device)).isEqualTo(isInherited ? List.of(0, 1) : List.of(1));
  }

  @Test
  void shouldDeliverInheritedRetainedMessageBeforeMessagesOfNewStream() {
    cluster.publishRetained(LIMIT_TOPIC, 1, "0");
    cluster.createStream(4, "sites", "sites/{key}/#");
    Device device = new Device(cluster, "d1").connect(0);

    device.handle.subscribe(List.of(Subscription.of(LIMIT_TOPIC, 1)), _ -> {});
    for (int value = 1; value < 300; value++) {
      cluster.publish(LIMIT_TOPIC, 1, Integer.toString(value));
      cluster.getSimulator().runFor(Duration.ofNanos(200_000));
    }
    cluster.runForSeconds(5);

    assertThat(listValues(device)).startsWith(0).endsWith(299).isSorted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldDeliverInheritedRetainedMessagesThatAreReplacedDuringScan(boolean isInherited) {
    List<String> topics = IntStream.range(0, 50).mapToObj("sites/s%d/limit"::formatted).toList();
    topics.forEach(topic -> cluster.publishRetained(topic, 1, "old"));
    if (isInherited) {
      cluster.createStream(4, "sites", "sites/{key}/#");
    }
    Device device = new Device(cluster, "d1");
    device.acknowledging = false;
    device.connect(0).subscribe("sites/#", 1);

    topics.forEach(topic -> cluster.publishRetained(topic, 1, "new"));
    device.disconnect();
    for (int index = 0; isInherited && index < SessionCluster.SHARD_COUNT; index++) {
      InMemoryShard shard = cluster.getShard(new ShardId(3, index));
      // Each entry has one record.
      shard.applyRetainedChange(
          new RetainedChange.QuotaRelease(shard.getEntryCount(), Long.MAX_VALUE, topics));
    }
    device.payloads.clear();
    device.acknowledging = true;
    device.connect(0);
    cluster.runForSeconds(10);

    assertThat(Collections.frequency(device.payloads, "new")).isEqualTo(topics.size());
    assertThat(Collections.frequency(device.payloads, "old")).isEqualTo(topics.size());
  }

  @Test
  void shouldNotDeliverInheritedMessageWhoseDeletionIsInTheBacklog() {
    cluster.publishRetained(LIMIT_TOPIC, 1, "deleted");
    cluster.createStream(4, "sites", "sites/{key}/#");
    Device device = new Device(cluster, "d1").connect(0);
    device.subscribe(new Subscription(LIMIT_TOPIC, 1, false, false, 2, 0));
    device.handle.setWritable(false);
    IntStream.range(0, 20).forEach(_ -> cluster.publish(LIMIT_TOPIC, 1, "backlog"));
    cluster.publishRetained(LIMIT_TOPIC, 1, "");
    cluster.settle();

    device.subscribe(LIMIT_TOPIC, 1).handle.setWritable(true);
    cluster.runForSeconds(5);

    assertThat(device.payloads).hasSize(21).doesNotContain("deleted");
  }

  /** The catch-all shard has yet to commit the removal of the transferred messages. */
  @Test
  void shouldNotDeliverInheritedMessageOfDeletedStream() {
    InMemoryShard source =
        cluster.getShard(
            cluster.getStreams().resolveShard(SessionCluster.createMessage(LIMIT_TOPIC, 1, "")));
    cluster.publishRetained(LIMIT_TOPIC, 1, "deleted");
    cluster.createStream(4, "sites", "sites/{key}/#");
    source.applyRetainedChange(
        new RetainedChange.Transfer(1, 4, cluster.getMetadata().getStream(4).config().template()));
    cluster.publishRetained(LIMIT_TOPIC, 1, "");
    cluster.deleteStream(4);

    Device first = new Device(cluster, "d1").connect(0).subscribe(LIMIT_TOPIC, 1);
    cluster.runForSeconds(2);
    cluster.publishRetained(LIMIT_TOPIC, 1, "later");
    Device second = new Device(cluster, "d2").connect(0).subscribe(LIMIT_TOPIC, 1);
    cluster.runForSeconds(2);

    assertThat(first.payloads).containsExactly("later");
    assertThat(second.payloads).containsExactly("later");
  }

  @Test
  void shouldNotDeliverInheritedMessageOfDeletedStreamThatTheShardHasNotLogged() {
    cluster.publishRetained(LIMIT_TOPIC, 1, "deleted");
    cluster.settle();
    getLimitShard().setWritable(false);
    cluster.createStream(4, "sites", "sites/{key}/#");
    cluster.publishRetained(LIMIT_TOPIC, 1, "");
    cluster.deleteStream(4);

    Device device = new Device(cluster, "d1").connect(0).subscribe(LIMIT_TOPIC, 1);
    cluster.runForSeconds(2);

    assertThat(device.payloads).isEmpty();
  }

  @Test
  void shouldDeliverRetainedMessageOfStreamThatWasCreatedAgain() {
    cluster.createStream(4, "sites", "sites/{key}/#");
    cluster.deleteStream(4);
    cluster.createStream(5, "sites", "sites/{key}/#");
    cluster.publishRetained(LIMIT_TOPIC, 1, "new");
    cluster.settle();

    Device device = new Device(cluster, "d1").connect(0).subscribe(LIMIT_TOPIC, 1);
    cluster.runForSeconds(2);

    assertThat(device.payloads).containsExactly("new");
  }

  @Test
  void shouldDeliverInheritedMessageOfStreamWhoseCreationIsLost() {
    cluster.publishRetained(LIMIT_TOPIC, 1, "kept");
    getLimitShard()
        .applyRetainedChange(
            new RetainedChange.Transfer(1, 4, TopicTemplate.parse("sites/{key}/#")));
    cluster.skipStreamId();

    Device device = new Device(cluster, "d1").connect(0).subscribe(LIMIT_TOPIC, 1);
    cluster.runForSeconds(2);

    assertThat(device.payloads).containsExactly("kept");
  }

  @Test
  void shouldAddShardsToStreamWhoseTemplateHasTheHashOfAFilter() {
    Device device = new Device(cluster, "d1").connect(0).subscribe("!]/#", 1);
    assertThat("!]".hashCode()).isEqualTo(TopicTemplate.NONE.getLevels().getFirst().hashCode());

    for (int index = 0; index < 100; index++) {
      new Device(cluster, "other" + index)
          .connect(0)
          .subscribe(
              IntStream.range(0, 90)
                  .mapToObj(level -> new Subscription("t/" + level, 1, false, false, 2, 0))
                  .toArray(Subscription[]::new));
    }

    for (int streamId = 4; streamId < 44; streamId++) {
      cluster.createStream(streamId, "s" + streamId, "none");
      cluster.getSimulator().runFor(Duration.ofMillis((streamId - 4) * 7L));
      cluster.addShards(streamId);
    }
    cluster.publish("!]/a", 1, "m");
    cluster.runForSeconds(3);

    assertThat(device.payloads).containsExactly("m");
  }

  private InMemoryShard getLimitShard() {
    return cluster.getShard(
        cluster.getStreams().resolveShard(SessionCluster.createMessage(LIMIT_TOPIC, 1, "")));
  }

  private void publishAcrossCreation(int earlierCount) {
    for (int value = 0; value < 60; value++) {
      if (value == earlierCount) {
        cluster.settle();
        cluster.createStream(4, "sites", "sites/{key}/#");
      }
      cluster.publish(LIMIT_TOPIC, 1, Integer.toString(value));
    }
    cluster.runForSeconds(5);
  }

  private static List<Integer> listValues(Device device) {
    return device.payloads.stream().map(Integer::valueOf).toList();
  }
}
