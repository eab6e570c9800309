package io.onelog.stream;

import static io.onelog.testkit.ExpectedFailure.expectFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.CleanupConfig;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommittedOffset;
import io.onelog.metadata.StreamConfig;
import io.onelog.stream.record.Compression;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After an accepted loss, a group's offset may lie beyond the end of the log. */
class LostOffsetsTest {
  private final StreamCluster cluster = new StreamCluster(1);

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 1", "2, 2", "100, 100", "9223372036854775807, 1"})
  void shouldAppendBehindOffsetOfGroup(long groupOffset, long expectedOffset) {
    produceRecord("old");
    commitOffset(groupOffset);

    cluster.acceptLossOfTwoReplicas(0, () -> {});

    assertThat(produceRecord("new")).isEqualTo(expectedOffset);
    cluster.restartAllAfterPowerLoss();
    assertThat(produceRecord("later")).isEqualTo(expectedOffset + 1);
  }

  /** The survivor cannot tell this log from one that has lost a record at offset 1. */
  @Test
  void shouldAppendBehindPositionThatOnlyConsumerKnows() {
    produceRecord("old");

    cluster.acceptLossOfTwoReplicas(0, () -> {});

    long offset = produceRecord("new");
    expectFailure("accepted-loss-reuses-offsets", () -> assertThat(offset).isGreaterThan(1));
  }

  @Test
  void shouldWaitForSessionsAcrossElectionsAndOnlyOnce() {
    produceRecord("old");
    cluster.referencedEndOffsets = List.of();
    cluster.acceptLossOfTwoReplicas(0, () -> {});
    cluster.restartAllAfterPowerLoss();
    cluster.simulator.runFor(Duration.ofSeconds(20));
    assertThat(List.of(0, 1, 2)).noneMatch(nodeId -> cluster.getReplica(nodeId).isLeader());

    cluster.referencedEndOffsets = List.of(5_000_000_000L);
    cluster.waitForLeader();
    cluster.referencedEndOffsets = List.of();
    cluster.restartAllAfterPowerLoss();

    assertThat(produceRecord("new")).isEqualTo(5_000_000_000L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void shouldCompactAcrossSkippedOffsets(int newRecordCount) {
    produceRecord("old");
    commitOffset(100);
    cluster.acceptLossOfTwoReplicas(0, () -> {});
    for (int index = 0; index < newRecordCount; index++) {
      produceRecord("new");
    }
    commitOffset(100 + newRecordCount);

    StreamConfig config = cluster.getReadings().config();
    CleanupConfig cleanup = new CleanupConfig(CleanupConfig.Policy.COMPACT, 1000, 0, 1000, 0.5);
    cluster.metadata.executeCommand(
        0,
        new Command.UpdateStreamConfig(
            cluster.shard.streamId(), config, config.withCleanup(cleanup)));
    cluster.waitUntil(() -> cluster.getReplica(0).getLogStartOffset() >= 99 + newRecordCount);

    assertThat(cluster.getReplica(0).getLogStartOffset()).isEqualTo(99 + newRecordCount);
  }

  private void commitOffset(long offset) {
    cluster.metadata.executeCommand(
        0,
        new Command.CommitOffsets(
            "billing", -1, Map.of(cluster.shard, new CommittedOffset(offset, -1, ""))));
  }

  /** Returns the offset of the record. */
  private long produceRecord(String value) {
    long timestamp = cluster.getProcess(0).getClock().getTimeMillis();
    ByteBuffer batch =
        KafkaBatches.createBatch(
            Compression.NONE, new SimpleRecord(timestamp, new byte[1], value.getBytes(UTF_8)));
    var leader = cluster.getService(cluster.waitForLeader());
    return cluster.<Long>waitForResult(
        callback ->
            leader.produce(cluster.shard, batch, result -> callback.accept(result.baseOffset())));
  }
}
