package io.onelog.session;

import static io.onelog.session.testing.SessionCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.session.protocol.SessionRequest;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.InMemoryShard;
import io.onelog.session.testing.SessionCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The admission windows of one of many gateways, whose session shards are in another site. */
class ResumeStormTest {
  private static final int GATEWAY_COUNT = 128;
  private static final int DEVICE_COUNT = 200;
  private static final int CLIENT_TIMEOUT_SECONDS = 3;
  private static final int INITIAL_WINDOW_SIZE = 3;
  private static final Duration ONE_WAY_DELAY = Duration.ofMillis(12);
  private static final Duration COMMIT_DELAY = Duration.ofMillis(25);

  private final SessionCluster cluster =
      new SessionCluster(
          1, SessionConfig.DEFAULT, new SessionCluster.Shape(3, 0, 4, GATEWAY_COUNT));
  private final InMemoryShard shard = cluster.getSessionShard("d0");
  private final List<String> clientIds = listClientIds(true);

  @BeforeEach
  void separateSites() {
    cluster.activateNewestVersion();
    IntStream.range(0, GATEWAY_COUNT).forEach(index -> cluster.setGatewayAlive(index, true));
    shard.commitDelay = COMMIT_DELAY;
    setDelay(ONE_WAY_DELAY);
    cluster.runForSeconds(5);
  }

  @Test
  void shouldResumeDevicesWithWillsBeforeTheyTimeOut() {
    List<Device> lost = startConnects(clientIds, 0);
    cluster.runUntil(() -> lost.stream().allMatch(device -> device.session != null));

    lost.forEach(Device::dropConnection);
    List<Device> returning = startConnects(clientIds, 1);
    cluster.runForSeconds(CLIENT_TIMEOUT_SECONDS);

    assertThat(returning).allMatch(device -> device.session != null);
    assertThat(cluster.getStreams().getPublishedWills())
        .hasSize(DEVICE_COUNT)
        .doesNotHaveDuplicates();
  }

  @Test
  void shouldNotWidenWindowOfStalledShardForAnswersOfOthers() {
    List<String> otherClientIds = listClientIds(false);
    shard.setCommitsHeld(true);

    startConnects(clientIds, 0);
    List<Device> others = startConnects(otherClientIds, 0);
    cluster.runUntil(() -> others.stream().allMatch(device -> device.session != null));

    assertThat(cluster.getMessageCount(SessionRequest.Connect.class))
        .isEqualTo(DEVICE_COUNT + INITIAL_WINDOW_SIZE);
  }

  @Test
  void shouldNotTakeCongestedRoundTripForBase() {
    setDelay(Duration.ofMillis(100));
    cluster.runForSeconds(2);

    startConnects(clientIds, 0);
    cluster.runForSeconds(CLIENT_TIMEOUT_SECONDS);

    assertThat(cluster.getMessageCount(SessionRequest.Connect.class)).isLessThan(DEVICE_COUNT / 8);
  }

  private void setDelay(Duration delay) {
    cluster.getSimulator().getNetwork().setDelay(delay, delay);
  }

  private List<String> listClientIds(boolean isInShard) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "d" + index)
        .filter(clientId -> cluster.getSessionShard(clientId).equals(shard) == isInShard)
        .limit(DEVICE_COUNT)
        .toList();
  }

  private List<Device> startConnects(List<String> connectingIds, int gatewayIndex) {
    return connectingIds.stream()
        .map(
            clientId -> {
              Device device = new Device(cluster, clientId);
              device.will = new Will(createMessage("status/" + clientId, 1, clientId), 0);
              device.startConnect(gatewayIndex);
              return device;
            })
        .toList();
  }
}
