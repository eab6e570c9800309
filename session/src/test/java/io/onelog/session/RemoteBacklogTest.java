package io.onelog.session;

import static io.onelog.session.testing.SessionCluster.COMMANDS;
import static io.onelog.session.testing.SessionCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.InMemoryShard;
import io.onelog.session.testing.SessionCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sessions whose records are in a slow object store, beside sessions with local ones. */
class RemoteBacklogTest {
  private static final ShardId SOURCE = new ShardId(COMMANDS, 1);
  private static final int INBOX_CAPACITY = 8;
  private static final String TOPIC = "devices/%s/commands";

  private final SessionCluster cluster =
      new SessionCluster(
          1,
          new SessionConfig(
              new SessionConfig.Limits(
                  INBOX_CAPACITY, 200_000, 4, 128, 65_536, 1 << 20, 8 << 20, 1, 256),
              SessionConfig.Timeouts.DEFAULT,
              SessionConfig.Routing.DEFAULT));

  /** Above {@link #INBOX_CAPACITY} commands, a session also needs a scan. */
  @ParameterizedTest
  @ValueSource(ints = {2, 30})
  void shouldDeliverLocalBacklogsWhileStoreHangs(int commandCount) {
    cluster.activateNewestVersion();
    InMemoryShard shard = cluster.getShard(SOURCE);
    List<Device> remoteDevices = createOfflineDevices("remote", 600);
    List<Device> localDevices = createOfflineDevices("local", 50);
    List<Device> mixedDevices = createOfflineDevices("mixed", 20);
    List<String> payloads = IntStream.range(0, commandCount).mapToObj(Integer::toString).toList();
    produceCommands("remote", remoteDevices.size(), payloads);
    // The inboxes of these devices are local, and only their scans need the store.
    produceCommands("mixed", mixedDevices.size(), payloads);
    shard.evictRecords();
    shard.setStoreDelay(Duration.ofHours(1));
    produceCommands("local", localDevices.size(), payloads);
    shard.setCached(false);

    remoteDevices.forEach(device -> device.startConnect(0));
    mixedDevices.forEach(device -> device.startConnect(0));
    cluster.runForSeconds(1);
    localDevices.forEach(device -> device.startConnect(0));
    cluster.runForSeconds(1);

    assertThat(localDevices).allSatisfy(device -> assertThat(device.payloads).isEqualTo(payloads));
    assertThat(remoteDevices).allMatch(device -> device.payloads.isEmpty());

    shard.setStoreDelay(Duration.ofMillis(30));
    cluster.runForSeconds(20);
    assertThat(remoteDevices).allSatisfy(device -> assertThat(device.payloads).isEqualTo(payloads));
  }

  private List<Device> createOfflineDevices(String prefix, int count) {
    List<Device> devices =
        IntStream.range(0, count)
            .mapToObj(index -> prefix + index)
            .map(id -> new Device(cluster, id).connect(0).subscribe(TOPIC.formatted(id), 1))
            .toList();
    devices.forEach(Device::dropConnection);
    cluster.settle();
    return devices;
  }

  private void produceCommands(String prefix, int deviceCount, List<String> payloads) {
    for (String payload : payloads) {
      cluster.produce(
          SOURCE,
          IntStream.range(0, deviceCount)
              .mapToObj(index -> createMessage(TOPIC.formatted(prefix + index), 1, payload))
              .toList());
      cluster.settle();
    }
    cluster.runForSeconds(2);
  }
}
