package io.onelog.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.session.server.protocol.CommitOffsets;
import io.onelog.session.server.protocol.Poll;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.SessionCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Counts the messages that routing needs, for clusters of different sizes. */
class RoutingCostTest {
  private static final int SHARD_LOOP_COUNT = 4;
  private static final int GATEWAYS_PER_NODE = 2;
  private static final int DEVICES_PER_SHARD = 8;

  /** About the rate of a storage node in the fleet. */
  private static final int COMMANDS_PER_NODE_AND_SECOND = 200;

  private static final int SECOND_COUNT = 3;
  private static final int BATCHES_PER_SECOND = 200;

  /** With this filter size, {@link #DEVICES_PER_SHARD} home keys are implied, as a fleet's are. */
  private static final int SMALL_FILTER_BIT_COUNT = 512;

  @ParameterizedTest
  @CsvSource({
    "3, 48, true",
    "9, 48, true",
    "9, 48, false",
    "12, 48, true",
    "12, 48, false",
    "3, 360, true",
    "50, 360, true"
  })
  void shouldSendEachCommandToOneShardLoopWithoutARequest(
      int nodeCount, int shardCount, boolean isKeyClientId) {
    int gatewayCount = nodeCount * GATEWAYS_PER_NODE;
    SessionCluster cluster =
        new SessionCluster(
            1,
            isKeyClientId
                ? SessionCluster.createConfig(SMALL_FILTER_BIT_COUNT)
                : SessionConfig.DEFAULT,
            new SessionCluster.Shape(nodeCount, SHARD_LOOP_COUNT, shardCount, gatewayCount));
    List<Device> devices =
        subscribeDevices(
            cluster, gatewayCount, shardCount * DEVICES_PER_SHARD, isKeyClientId ? "k" : "client");
    int commandCount = nodeCount * COMMANDS_PER_NODE_AND_SECOND * SECOND_COUNT;

    Counts start = Counts.of(cluster);
    SplittableRandom random = new SplittableRandom(1);
    for (int batch = 0; batch < BATCHES_PER_SECOND * SECOND_COUNT; batch++) {
      random
          .ints(commandCount / (BATCHES_PER_SECOND * SECOND_COUNT), 0, devices.size())
          .forEach(index -> cluster.publish("devices/k" + index + "/commands", 1, "command"));
      cluster.getSimulator().runFor(Duration.ofSeconds(1).dividedBy(BATCHES_PER_SECOND));
    }
    Counts counts = Counts.of(cluster).subtract(start);
    cluster.settle();

    long loopCount = (long) nodeCount * SHARD_LOOP_COUNT;
    long periodicCount = loopCount * loopCount * SECOND_COUNT;
    assertThat(devices.stream().mapToInt(device -> device.payloads.size()).sum())
        .isEqualTo(commandCount);
    assertThat(counts.polledRecords()).isLessThanOrEqualTo(commandCount * 110L / 100);
    assertThat(counts.scannedRecords())
        .isBetween(commandCount * 99L / 100, commandCount * 101L / 100);
    assertThat(counts.polls()).isZero();
    assertThat(counts.replies()).isLessThanOrEqualTo(counts.polledRecords() + periodicCount);
    assertThat(counts.announcements()).isLessThanOrEqualTo(periodicCount / SHARD_LOOP_COUNT);
    // A command needs at most a reply to a poll, a delivery and an acknowledgment.
    long heartbeatCount = 2L * gatewayCount * loopCount * SECOND_COUNT;
    assertThat(counts.frames())
        .isBetween(
            (long) commandCount,
            3L * commandCount + periodicCount + counts.announcements() + heartbeatCount);
  }

  private static List<Device> subscribeDevices(
      SessionCluster cluster, int gatewayCount, int deviceCount, String clientIdPrefix) {
    List<Device> devices =
        IntStream.range(0, deviceCount)
            .mapToObj(index -> new Device(cluster, clientIdPrefix + index))
            .toList();
    IntStream.range(0, deviceCount)
        .forEach(index -> devices.get(index).startConnect(index % gatewayCount));
    cluster.settle();
    List<SubscribeResult> results = new ArrayList<>();
    for (int index = 0; index < deviceCount; index++) {
      devices
          .get(index)
          .handle
          .subscribe(
              List.of(Subscription.of("devices/k" + index + "/commands", 1)), results::addAll);
    }
    cluster.runUntil(() -> results.size() == deviceCount);
    cluster.runForSeconds(2);
    return devices;
  }

  private record Counts(
      long scannedRecords,
      long polledRecords,
      long polls,
      long replies,
      long announcements,
      long frames) {
    static Counts of(SessionCluster cluster) {
      return new Counts(
          cluster.getCount("onelog.session.records.scanned"),
          cluster.getMessageCount(SourceMessage.class),
          cluster.getMessageCount(Poll.class),
          cluster.getMessageCount(Poll.Reply.class),
          cluster.getMessageCount(CommitOffsets.class),
          cluster.getCount("onelog.transport.frames.sent"));
    }

    Counts subtract(Counts other) {
      return new Counts(
          scannedRecords - other.scannedRecords,
          polledRecords - other.polledRecords,
          polls - other.polls,
          replies - other.replies,
          announcements - other.announcements,
          frames - other.frames);
    }
  }
}
