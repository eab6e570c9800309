package io.onelog.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.time.Calibration;
import io.onelog.core.time.ClusterClock;
import io.onelog.core.time.ElapsedTimeline;
import io.onelog.stream.client.PublishClient;
import io.onelog.stream.client.PublishOutcome;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.stream.mapping.Publication;
import io.onelog.stream.record.Compression;
import io.onelog.stream.record.ProduceError;
import io.onelog.stream.server.retained.RetainedSource;
import io.onelog.testkit.SimulatedProcess;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The time from which a retained message expires, when the clock of its timestamp is wrong. */
class AppendTimeTest {
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

  private final StreamCluster cluster = new StreamCluster(1);
  private final int leaderId = cluster.waitForLeader();
  private final ClusterClock clock =
      cluster.metadata.getNode(leaderId).getEnvironment().loop().getClock();

  @ParameterizedTest
  @ValueSource(longs = {-86_400_000, -5_000, -500, 1_800_000})
  void shouldExpireFromAppendWhateverTheTimestamp(long errorMillis) {
    long startMillis = clock.getTimeMillis();
    produceRetained(createRecord("a", startMillis + errorMillis));
    long endMillis = clock.getTimeMillis();

    for (int boot = 0; boot < 2; boot++) {
      assertThat(getPublishTime(0)).isBetween(startMillis, endMillis);
      cluster.restartAllAfterPowerLoss();
    }
  }

  @Test
  void shouldExpireFromLatestPossibleTimeInHoldover() {
    long trueMillis = clock.getTimeMillis();
    long slowOffsetMillis = trueMillis - HOUR_MILLIS - clock.getMonotonicMillis();
    clock.setCalibration(new Calibration(slowOffsetMillis, 0, 0, HOUR_MILLIS, 1, 0, true, true));

    produceRetained(createRecord("a", clock.getTimeMillis()));

    assertThat(getPublishTime(0)).isBetween(trueMillis, trueMillis + 1000);
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, 5})
  void shouldExpireRecordWithoutTimestampFromItsAppend(long otherTimestamp) {
    long startMillis = clock.getTimeMillis();
    produceRetained(createRecord("a", -1), createRecord("b", otherTimestamp));

    for (int boot = 0; boot < 2; boot++) {
      assertThat(getPublishTime(0)).isBetween(startMillis, startMillis + 1000);
      cluster.restartAllAfterPowerLoss();
    }
  }

  @Test
  void shouldStoreExpiredRecordInBatchWithCurrentTimestamp() {
    assertThat(produceAfterExpiredCommand(clock.getTimeMillis())).isEqualTo(ProduceError.NONE);
  }

  @Test
  void shouldStoreDelayedRecordInBatchWithExpiredRecord() {
    ProduceError error = produceAfterExpiredCommand(clock.getTimeMillis() - 10_000);

    assertThat(error).isEqualTo(ProduceError.NONE);
  }

  /** Produces an expired command and a record without expiry at {@code timestamp} as one batch. */
  private ProduceError produceAfterExpiredCommand(long timestamp) {

    Header[] headers = {new RecordHeader("mqtt.message-expiry", "5".getBytes(UTF_8))};
    return produceRecords(
        new SimpleRecord(clock.getTimeMillis() - 10_000, new byte[1], new byte[1], headers),
        new SimpleRecord(timestamp, new byte[1], new byte[1]));
  }

  @ParameterizedTest
  @CsvSource({"600000, 0", "0, 10"})
  void shouldStampPublishOfResumedGatewayWithTrueTime(long suspendedMillis, int partitionSeconds) {
    long trueMillis = clock.getTimeMillis();
    SimulatedProcess gateway = cluster.getProcess(StreamCluster.FIRST_GATEWAY);
    long offsetMillis = trueMillis - suspendedMillis - gateway.getClock().getMonotonicMillis();
    gateway.getClock().setCalibration(new Calibration(offsetMillis, 0, 0, 0, 1, 0, true, false));
    cluster
        .simulator
        .getNetwork()
        .blockLink(gateway.getHost().getName(), cluster.getProcess(leaderId).getHost().getName());
    cluster.simulator.schedule(
        Duration.ofSeconds(partitionSeconds), cluster.simulator.getNetwork()::heal);

    assertThat(publishRetained()).isEqualTo(PublishOutcome.COMMITTED);

    assertThat(getPublishTime(0)).isBetween(trueMillis - 100, trueMillis + 100);
  }

  @ParameterizedTest
  @CsvSource({"true, 3600000", "true, -3600000", "false, 3600000", "false, -3600000"})
  void shouldAgePublishFromItsReceiptIfOnlyOneNodeHasSeenStep(boolean isLeader, long stepMillis) {
    long readMillis = clock.getElapsedMillis() - 20_000;
    ClusterClock stepped =
        isLeader ? clock : cluster.getProcess(StreamCluster.FIRST_GATEWAY).getClock();
    long offsetMillis = stepped.getTimeMillis() + stepMillis - stepped.getMonotonicMillis();
    ElapsedTimeline timeline = ElapsedTimeline.INITIAL.withStep(stepMillis);
    stepped.setCalibration(
        new Calibration(offsetMillis, 0, 0, 0, 1, 0, true, false, 1, timeline, stepMillis, false));

    assertThat(publishRetained(Duration.ofSeconds(20))).isEqualTo(PublishOutcome.COMMITTED);

    assertThat(getPublishTime(0)).isBetween(readMillis - 100, readMillis + 100);
  }

  @Test
  void shouldStampNothingWhileTimeIsAmbiguous() {
    long trueMillis = clock.getTimeMillis();
    for (ClusterClock each :
        List.of(clock, cluster.getProcess(StreamCluster.FIRST_GATEWAY).getClock())) {
      long offsetMillis = trueMillis - each.getMonotonicMillis();
      each.setCalibration(
          new Calibration(
              offsetMillis + HOUR_MILLIS,
              0,
              HOUR_MILLIS,
              0,
              0,
              0,
              true,
              false,
              0,
              ElapsedTimeline.INITIAL,
              0,
              true));
      cluster.simulator.schedule(
          Duration.ofSeconds(5),
          () -> each.setCalibration(new Calibration(offsetMillis, 0, 0, 0, 1, 0, true, false)));
    }

    assertThat(produceRecords(createRecord("a", trueMillis)))
        .isEqualTo(ProduceError.NOT_ENOUGH_REPLICAS);
    assertThat(publishRetained()).isEqualTo(PublishOutcome.COMMITTED);

    assertThat(getPublishTime(0)).isBetween(trueMillis - 100, trueMillis + 100);
  }

  @Test
  void shouldStampPublishWithTimeOfItsRead() {
    long readMillis = clock.getTimeMillis() - 20_000;

    assertThat(publishRetained(Duration.ofSeconds(20))).isEqualTo(PublishOutcome.COMMITTED);

    assertThat(getPublishTime(0)).isBetween(readMillis - 100, readMillis + 100);
  }

  private PublishOutcome publishRetained() {
    return publishRetained(Duration.ZERO);
  }

  private PublishOutcome publishRetained(Duration age) {
    PublishClient client = cluster.getClient(StreamCluster.FIRST_GATEWAY);
    Publication publication =
        new Publication()
            .setAgeNanos(age.toNanos())
            .setMessage(
                new MqttMessage(
                    "devices/d1/readings", 1, true, new byte[1], MessageProperties.NONE));
    assertThat(client.resolve(publication)).isEqualTo(cluster.shard);
    return cluster.waitForResult(
        done ->
            client.publish(
                cluster.shard,
                publication,
                PublishClient.NO_SESSION,
                0,
                PublishClient.NO_PACKET_ID,
                (_, outcome) -> done.accept(outcome),
                0));
  }

  private static SimpleRecord createRecord(String key, long timestamp) {
    Header[] headers = {new RecordHeader("mqtt.retain", "1".getBytes(UTF_8))};
    return new SimpleRecord(timestamp, key.getBytes(UTF_8), new byte[1], headers);
  }

  private void produceRetained(SimpleRecord... records) {
    assertThat(produceRecords(records)).isEqualTo(ProduceError.NONE);
  }

  private ProduceError produceRecords(SimpleRecord... records) {
    ByteBuffer batch = KafkaBatches.createBatch(Compression.NONE, records);
    return cluster.waitForResult(
        done ->
            cluster
                .getService(leaderId)
                .produce(cluster.shard, batch, result -> done.accept(result.error())));
  }

  private long getPublishTime(long offset) {
    var source = (RetainedSource) cluster.waitForLeaderReplica(cluster.shard).getStateMachine();
    return requireNonNull(source.getRetainedTable().findMessage(offset)).expiryStartMs();
  }
}
