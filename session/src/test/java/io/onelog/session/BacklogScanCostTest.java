package io.onelog.session;

import static io.onelog.session.testing.SessionCluster.COMMANDS;
import static io.onelog.session.testing.SessionCluster.createMessage;
import static io.onelog.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.SessionCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Counts the records that are scanned for many sessions whose inboxes hold eight references. */
class BacklogScanCostTest {

  private static final int DEVICE_COUNT = 1000;
  private static final int COMMAND_COUNT = 30;
  private static final int LOG_LENGTH = DEVICE_COUNT * COMMAND_COUNT;
  private static final int BATCH_SIZE = 10;
  private static final String COMMAND_TOPIC = "devices/d%d/commands";
  private static final ShardId COMMAND_SOURCE = new ShardId(COMMANDS, 1);
  private static final List<String> PAYLOADS =
      IntStream.range(0, COMMAND_COUNT).mapToObj("%0128d"::formatted).toList();

  private final SessionCluster cluster =
      new SessionCluster(
          1,
          new SessionConfig(
              new SessionConfig.Limits(8, 200_000, 4, 128, 65_536, 1 << 20, 8 << 20, 32 << 20, 256),
              SessionConfig.Timeouts.DEFAULT,
              SessionConfig.Routing.DEFAULT));

  private List<Device> createOfflineDevices(String filterFormat) {
    List<Device> devices = new ArrayList<>();
    for (int index = 0; index < DEVICE_COUNT; index++) {
      devices.add(
          new Device(cluster, "d" + index).connect(0).subscribe(filterFormat.formatted(index), 1));
    }
    devices.forEach(Device::dropConnection);
    cluster.settle();
    return devices;
  }

  private void produceCommands(ShardId source, String topicFormat) {
    for (String payload : PAYLOADS) {
      IntStream.range(0, DEVICE_COUNT)
          .mapToObj(index -> createMessage(topicFormat.formatted(index), 1, payload))
          .gather(Gatherers.windowFixed(BATCH_SIZE))
          .forEach(batch -> cluster.produce(source, batch));
      cluster.settle();
    }
    cluster.runForSeconds(2);
  }

  /** Returns the number of records scanned. */
  private long resumeDevicesSequentially(List<Device> devices) {
    long scannedCount = getScannedCount();
    for (Device device : devices) {
      device.connect(0);
      cluster.runUntil(() -> device.payloads.size() == COMMAND_COUNT);
      assertThat(device.payloads).isEqualTo(PAYLOADS);
    }
    return getScannedCount() - scannedCount;
  }

  private long getScannedCount() {
    return cluster.getCount("onelog.session.records.scanned");
  }

  @ParameterizedTest
  @CsvSource({"devices/d%d/commands, devices/d%d/commands", "chargers/%d/#, chargers/%d/set"})
  void shouldShareScansAmongSessionsThatResumeTogether(String filterFormat, String topicFormat) {
    List<Device> devices = createOfflineDevices(filterFormat);
    ShardId source =
        cluster.getStreams().resolveShard(createMessage(topicFormat.formatted(0), 1, ""));
    produceCommands(source, topicFormat);
    long scannedCount = getScannedCount();

    devices.forEach(device -> device.startConnect(0));
    cluster.runForSeconds(10);

    assertThat(devices).allSatisfy(device -> assertThat(device.payloads).isEqualTo(PAYLOADS));
    assertThat(getScannedCount() - scannedCount).isLessThan(100L * LOG_LENGTH);

    long readCount = cluster.getCount("onelog.session.reads");
    assertThat(readCount).isLessThan(DEVICE_COUNT);
    produceCommands(source, topicFormat);
    assertThat(devices).allMatch(device -> device.payloads.size() == 2 * COMMAND_COUNT);
    assertThat(cluster.getCount("onelog.session.reads")).isEqualTo(readCount);
  }

  @Test
  void shouldReadOnlyOwnBatchesForSessionsThatResumeSequentially() {
    List<Device> devices = createOfflineDevices(COMMAND_TOPIC);
    produceCommands(COMMAND_SOURCE, COMMAND_TOPIC);

    assertThat(resumeDevicesSequentially(devices.subList(0, 100))).isLessThan(5L * LOG_LENGTH);
  }

  @Test
  void shouldShareScansForExpiredBacklogs() {
    createOfflineDevices(COMMAND_TOPIC);
    produceCommands(COMMAND_SOURCE, COMMAND_TOPIC);
    cluster.setMessageExpiry(COMMANDS, 1);
    cluster.runForSeconds(5);
    long scannedCount = getScannedCount();

    List<Long> limits = new ArrayList<>();
    for (int count = 0; count < 2; count++) {
      cluster.getRetentionGuard().limitLogStart(COMMAND_SOURCE, LOG_LENGTH, limits::add);
      cluster.runForSeconds(30);
    }

    assertThat(limits).endsWith((long) LOG_LENGTH);
    assertThat(getScannedCount() - scannedCount).isLessThan(100L * LOG_LENGTH);
  }

  @ParameterizedTest
  @CsvSource({
    "chargers/%d/#, chargers/%d/set",
    "chargers/%d/#, chargers/%d",
    "+/%d/set, chargers/%d/set",
    "/site/+/%d/#, /site//%d/set/limit"
  })
  void shouldNotScanWholeLogForEachWildcardSessionThatResumesAlone(
      String filterFormat, String topicFormat) {
    assertThat(resumeWildcardDevices(filterFormat, topicFormat)).isLessThan(5L * LOG_LENGTH);
  }

  @Test
  void shouldNotScanWholeLogForEachSessionWhoseFilterDiffersBelowFourthLevel() {
    long scannedCount = resumeWildcardDevices("a/b/c/d/%d/#", "a/b/c/d/%d/set");

    expectFailure(
        "wildcard-resume-scans-whole-backlog",
        () -> assertThat(scannedCount).isLessThan(5L * LOG_LENGTH));
  }

  private long resumeWildcardDevices(String filterFormat, String topicFormat) {
    cluster.activateNewestVersion();
    List<Device> devices = createOfflineDevices(filterFormat);
    produceCommands(
        cluster.getStreams().resolveShard(createMessage(topicFormat.formatted(0), 1, "")),
        topicFormat);
    return resumeDevicesSequentially(devices.subList(0, 10));
  }
}
