package io.onelog.kafka.produce;

import static io.onelog.kafka.testing.KafkaCluster.TOPIC;
import static io.onelog.kafka.testing.Requests.assertError;
import static io.onelog.kafka.testing.Requests.createBatch;
import static io.onelog.kafka.testing.Requests.createRecords;
import static io.onelog.kafka.testing.Requests.produce;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.Requests;
import io.onelog.kafka.testing.WireClient;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceResponseData.BatchIndexAndErrorMessage;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The topic settings that decide which batches are accepted and how they are stored. */
class BatchSettingsTest {
  private static final Compression GZIP = Compression.gzip().build();

  private final KafkaCluster cluster = new KafkaCluster();
  private final WireClient leader = cluster.connectToLeader(0);

  @ParameterizedTest
  @EnumSource(CompressionType.class)
  void shouldStoreEveryBatchInThePrescribedCodec(CompressionType codec) {
    cluster.setTopicSetting(
        TOPIC, "compression.type", codec == CompressionType.NONE ? "uncompressed" : codec.name);

    for (CompressionType sent : CompressionType.values()) {
      produce(
          leader,
          0,
          MemoryRecords.withRecords(Compression.of(sent).build(), createRecords(sent.name)));
    }

    assertThat(Requests.getValues(Requests.fetch(leader, 0)))
        .containsExactly("none", "gzip", "snappy", "lz4", "zstd");
    assertThat(fetchBatches(leader).batches())
        .allMatch(batch -> batch.isValid() && batch.compressionType() == codec);
  }

  @ParameterizedTest
  @ValueSource(strings = {"old", "old and longer"})
  void shouldKeepConvertedBatchThatFlushesTheOpenEntry(String oldValue) {
    cluster.setTopicSetting(TOPIC, "compression.type", "lz4");
    long nowMillis = getLeaderTimeMillis();

    cluster.getProcess(cluster.getShard(0).leaderId()).pause();
    for (SimpleRecord record :
        List.of(
            new SimpleRecord(nowMillis, Utils.utf8("new")),
            new SimpleRecord(nowMillis - 5_000, Utils.utf8(oldValue)))) {
      leader.send(
          Requests.createProduce(0, MemoryRecords.withRecords(Compression.lz4().build(), record)),
          Requests.PRODUCE_VERSION);
    }
    cluster.runFor(Duration.ofMillis(20));
    cluster.getProcess(cluster.getShard(0).leaderId()).resume();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(Requests.getValues(Requests.fetch(leader, 0))).containsExactly("new", oldValue);
  }

  @Test
  void shouldLimitBatchAsSentAndAsStored() {
    cluster.setTopicSetting(TOPIC, "max.message.bytes", "1000");
    MemoryRecords compressed = MemoryRecords.withRecords(GZIP, createRecords("x".repeat(1000)));

    assertError(
        produce(leader, 0, createBatch("x".repeat(1000))).errorCode(), Errors.MESSAGE_TOO_LARGE);
    assertError(produce(leader, 0, compressed).errorCode(), Errors.NONE);
    cluster.setTopicSetting(TOPIC, "compression.type", "uncompressed");
    assertError(produce(leader, 0, compressed).errorCode(), Errors.MESSAGE_TOO_LARGE);
  }

  @Test
  void shouldStampLogAppendTimeAndRepeatItForDuplicateAfterFailover() {
    cluster.setTopicSetting(TOPIC, "message.timestamp.type", "LogAppendTime");
    long startMillis = getLeaderTimeMillis();
    MemoryRecords batch =
        MemoryRecords.withIdempotentRecords(
            GZIP,
            7,
            (short) 0,
            0,
            new SimpleRecord(5, new byte[1]),
            new SimpleRecord(Long.MAX_VALUE / 2, new byte[1]));

    long appendTime = produce(leader, 0, batch).logAppendTimeMs();
    cluster.crashNode(cluster.getShard(0).leaderId());
    cluster.runFor(Duration.ofSeconds(5));

    WireClient newLeader = cluster.connectToLeader(0);
    assertThat(appendTime).isBetween(startMillis, startMillis + 1000);
    assertThat(produce(newLeader, 0, batch).logAppendTimeMs()).isEqualTo(appendTime);
    assertThat(fetchBatches(newLeader).records())
        .hasSize(2)
        .allMatch(record -> record.timestamp() == appendTime);
    assertThat(fetchBatches(newLeader).batches())
        .allMatch(stored -> stored.timestampType() == TimestampType.LOG_APPEND_TIME);
    assertThat(Requests.listOffset(newLeader, 6).offset()).isZero();
  }

  @Test
  void shouldAcknowledgeDuplicateThatNewSettingsWouldRefuse() {
    MemoryRecords batch =
        MemoryRecords.withIdempotentRecords(
            Compression.NONE, 7, (short) 0, 0, new SimpleRecord(5, new byte[200]));
    produce(leader, 0, batch);
    cluster.setTopicSetting(TOPIC, "max.message.bytes", "100");
    cluster.setTopicSetting(TOPIC, "cleanup.policy", "compact");

    PartitionProduceResponse result = produce(leader, 0, batch);

    assertError(result.errorCode(), Errors.NONE);
    assertThat(List.of(result.baseOffset(), result.logAppendTimeMs())).containsExactly(0L, -1L);
  }

  @Test
  void shouldNameEachInvalidRecordAndAppendNone() {
    cluster.setTopicSetting(TOPIC, "cleanup.policy", "compact");
    SimpleRecord valid = new SimpleRecord(1, new byte[1], new byte[1]);
    SimpleRecord withoutKey = new SimpleRecord(1, new byte[1]);

    PartitionProduceResponse result =
        produce(leader, 0, MemoryRecords.withRecords(GZIP, valid, withoutKey, valid, withoutKey));

    assertError(result.errorCode(), Errors.INVALID_RECORD);
    assertThat(result.recordErrors())
        .allMatch(error -> error.batchIndexErrorMessage().contains("needs a key"))
        .map(BatchIndexAndErrorMessage::batchIndex)
        .containsExactly(1, 3);
    assertThat(Requests.listOffset(leader, Requests.LATEST).offset()).isZero();
  }

  private long getLeaderTimeMillis() {
    return cluster
        .getNodes()
        .getNode(cluster.getShard(0).leaderId())
        .getEnvironment()
        .loop()
        .getClock()
        .getHostMillis();
  }

  private static MemoryRecords fetchBatches(WireClient client) {
    return (MemoryRecords) Requests.fetch(client, 0).records();
  }
}
