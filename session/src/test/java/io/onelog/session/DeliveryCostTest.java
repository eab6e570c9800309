package io.onelog.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.session.protocol.ChannelHeartbeat;
import io.onelog.session.protocol.GatewayFrame;
import io.onelog.session.protocol.ShardFrame;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.InMemoryEvents;
import io.onelog.session.testing.SessionCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Counts the messages and entries that channels and acknowledgments cause. */
class DeliveryCostTest {
  private static final String TOPIC = "devices/d1/commands";

  @Test
  void shouldConfirmIdleChannelsWithOneExchangePerGatewayAndShardLoop() {
    SessionCluster.Shape shape = new SessionCluster.Shape(3, 4, 360, 100);
    SessionCluster cluster = new SessionCluster(1, SessionConfig.DEFAULT, shape);
    IntStream.range(0, 1000)
        .forEach(
            index -> new Device(cluster, "d" + index).startConnect(index % shape.gatewayCount()));
    cluster.runForSeconds(3);
    long batchCount = countBatches(cluster);
    long heartbeatCount = cluster.getMessageCount(ChannelHeartbeat.class);

    cluster.runForSeconds(10);

    assertThat(countBatches(cluster) - batchCount).isZero();
    assertThat(cluster.getMessageCount(ChannelHeartbeat.class) - heartbeatCount)
        .isEqualTo(10L * shape.gatewayCount() * shape.storageNodeCount() * shape.shardLoopCount());
    assertThat(cluster.getCount("onelog.session.channel.resets")).isZero();
  }

  @Test
  void shouldRaiseOwnershipEpochOfAnIdleChannel() {
    SessionCluster cluster =
        new SessionCluster(1, SessionConfig.DEFAULT, new SessionCluster.Shape(3, 0, 1, 2));
    Device idle = new Device(cluster, "idle").connect(0);
    cluster.runForSeconds(3);
    Device other = new Device(cluster, "other").connect(1);

    cluster.runForSeconds(2);

    assertThat(idle.handle.getOwnershipEpoch()).isEqualTo(other.session.connectionEpoch());
  }

  @Test
  void shouldSendManyAcknowledgmentsInOneFrameAndLoseNone() {
    SessionCluster cluster = new SessionCluster();
    Device device = new Device(cluster, "d1").connect(0).subscribe(TOPIC, 1);
    long frameCount = cluster.getMessageCount(GatewayFrame.class);

    publishCommands(cluster, 1, 200);
    cluster.settle();

    assertThat(cluster.getMessageCount(GatewayFrame.class) - frameCount).isLessThan(30);
    cluster.restartGateway(0);
    device.connect(1);
    cluster.settle();
    assertThat(device.payloads).hasSize(200);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "1, 2", "1, 3", "1, 5", "2, 3"})
  void shouldNotDeferAcknowledgmentsThatReceiveMaximumWaitsFor(int qos, int receiveMaximum) {
    SessionCluster cluster = new SessionCluster();
    Device device = new Device(cluster, "d1");
    device.receiveMaximum = receiveMaximum;
    device.connect(0).subscribe(TOPIC, qos);

    for (int count = 1; count <= 100; count++) {
      publishCommands(cluster, qos, 1);
      assertThat(device.payloads).hasSizeGreaterThanOrEqualTo(count - 1);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 1", "1, 10"})
  void shouldCombineCommandsOfBusyShardOnly(int qos, int intervalMs) {
    SessionCluster cluster =
        new SessionCluster(1, SessionConfig.DEFAULT, new SessionCluster.Shape(3, 0, 1, 2));
    InMemoryEvents events = cluster.enableEvents();
    List<Device> devices = subscribeDevices(cluster, qos);

    int commandCount = 1_000 / intervalMs;
    boolean isBusy = intervalMs == 1;
    int previousCount = 0;
    for (int number = 0; number < 2 * commandCount; number++) {
      previousCount =
          number == commandCount ? cluster.getSessionShard("d1").getEntryCount() : previousCount;
      cluster.publish("devices/d" + number % devices.size() + "/commands", qos, "command");
      cluster.getSimulator().runFor(Duration.ofMillis(intervalMs));
      assertThat(countPayloads(devices)).isGreaterThan(isBusy ? number - 30 : number);
    }

    if (isBusy) {
      assertThat(cluster.getSessionShard("d1").getEntryCount() - previousCount)
          .isLessThan(commandCount / 10);
    }
    cluster.getSimulator().runFor(Duration.ofMillis(150));
    assertThat(events.getDeliveries()).hasSize(2 * commandCount);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "1, 1", "2, 0", "2, 1"})
  void shouldDeliverCombinedCommandsOnceThroughFailovers(int qos, int keptCount) {
    SessionCluster cluster =
        new SessionCluster(1, SessionConfig.DEFAULT, new SessionCluster.Shape(3, 0, 1, 2));
    InMemoryEvents events = cluster.enableEvents();
    List<Device> devices = subscribeDevices(cluster, qos);
    int roundCount = 20;
    for (int number = 0; number < roundCount * devices.size(); number++) {
      cluster.publish(
          "devices/d" + number % devices.size() + "/commands",
          qos,
          Integer.toString(number / devices.size()));
      cluster.getSimulator().runFor(Duration.ofMillis(1));
      if (number % 707 == 706) {
        cluster.failOver(cluster.getSessionShard("d1"), keptCount);
      }
    }
    cluster.runForSeconds(2);

    List<String> expected = IntStream.range(0, roundCount).mapToObj(Integer::toString).toList();
    assertThat(devices).allSatisfy(device -> assertThat(device.payloads).isEqualTo(expected));
    assertThat(events.getDeliveries())
        .hasSize(roundCount * devices.size())
        .allMatch(event -> event.get("outcome").equals("delivered"))
        .map(event -> event.get("offset"))
        .doesNotHaveDuplicates();
  }

  private static List<Device> subscribeDevices(SessionCluster cluster, int qos) {
    return IntStream.range(0, 200)
        .mapToObj(
            index ->
                new Device(cluster, "d" + index)
                    .connect(0)
                    .subscribe("devices/d" + index + "/commands", qos))
        .toList();
  }

  private static int countPayloads(List<Device> devices) {
    return devices.stream().mapToInt(device -> device.payloads.size()).sum();
  }

  private static void publishCommands(SessionCluster cluster, int qos, int commandCount) {
    for (int count = 0; count < commandCount; count++) {
      cluster.publish(TOPIC, qos, "command");
      cluster.getSimulator().runFor(Duration.ofMillis(5));
    }
  }

  private static long countBatches(SessionCluster cluster) {
    return cluster.getMessageCount(GatewayFrame.RequestBatch.class)
        + cluster.getMessageCount(ShardFrame.EventBatch.class);
  }
}
