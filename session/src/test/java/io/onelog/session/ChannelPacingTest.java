package io.onelog.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.session.protocol.GatewayFrame;
import io.onelog.session.protocol.ShardFrame;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.SessionCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChannelPacingTest {
  private static final int DEVICE_COUNT = 1000;
  private static final Duration SHORT_DELAY = Duration.ofMillis(1);
  private static final Duration LONG_DELAY = Duration.ofMillis(40);

  private final List<Device> devices = new ArrayList<>();

  @Test
  void shouldSendFewerFramesOnlyWhileRoundTripsAreInflated() {
    SessionCluster cluster = createCluster(8);
    long promptCount = countFramesOfCommands(cluster);

    setDelay(cluster, LONG_DELAY, 4);
    long pacedCount = countFramesOfCommands(cluster);
    setDelay(cluster, SHORT_DELAY, 12);

    assertThat(pacedCount).isLessThan(promptCount / 3);
    assertThat(countFramesOfCommands(cluster)).isGreaterThan(promptCount * 9 / 10);
    assertThat(cluster.getCount("onelog.session.channel.resets")).isZero();
  }

  @Test
  void shouldNotPaceChannelsToFewNodes() {
    SessionCluster cluster = createCluster(3);
    long promptCount = countFramesOfCommands(cluster);

    setDelay(cluster, LONG_DELAY, 4);

    assertThat(countFramesOfCommands(cluster)).isGreaterThan(promptCount / 2);
  }

  private SessionCluster createCluster(int nodeCount) {
    SessionCluster cluster =
        new SessionCluster(1, SessionConfig.DEFAULT, new SessionCluster.Shape(nodeCount, 0, 24, 1));
    cluster.activateNewestVersion();
    for (int index = 0; index < DEVICE_COUNT; index++) {
      devices.add(new Device(cluster, "d" + index).connect(0).subscribe(formatTopic(index), 2));
    }
    setDelay(cluster, SHORT_DELAY, 3);
    return cluster;
  }

  private static void setDelay(SessionCluster cluster, Duration delay, int settleSeconds) {
    cluster.getSimulator().getNetwork().setDelay(delay, delay);
    cluster.runForSeconds(settleSeconds);
  }

  private long countFramesOfCommands(SessionCluster cluster) {
    long initialCount = countFrames(cluster);
    int expectedCount = devices.getFirst().payloads.size() + 1;
    for (int index = 0; index < DEVICE_COUNT; index++) {
      cluster.publish(formatTopic(index), 2, "command");
      cluster.getSimulator().runFor(Duration.ofMillis(1));
    }
    cluster.runForSeconds(1);
    assertThat(devices).allMatch(device -> device.payloads.size() == expectedCount);
    return countFrames(cluster) - initialCount;
  }

  private static String formatTopic(int index) {
    return "devices/d" + index + "/commands";
  }

  private static long countFrames(SessionCluster cluster) {
    return cluster.getMessageCount(GatewayFrame.class) + cluster.getMessageCount(ShardFrame.class);
  }
}
