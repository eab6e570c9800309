package io.onelog.kafka.fetch;

import static io.onelog.kafka.testing.KafkaCluster.TOPIC;
import static io.onelog.kafka.testing.Requests.EARLIEST;
import static io.onelog.kafka.testing.Requests.LATEST;
import static io.onelog.kafka.testing.Requests.PRODUCE_VERSION;
import static io.onelog.kafka.testing.Requests.appendValues;
import static io.onelog.kafka.testing.Requests.assertError;
import static io.onelog.kafka.testing.Requests.createListOffsets;
import static io.onelog.kafka.testing.Requests.createProduce;
import static io.onelog.kafka.testing.Requests.fetch;
import static io.onelog.kafka.testing.Requests.findEpochEnd;
import static io.onelog.kafka.testing.Requests.listOffset;
import static io.onelog.kafka.testing.Requests.produce;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.WireClient;
import io.onelog.metadata.ShardInfo;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OffsetLookupTest {
  private final KafkaCluster cluster = new KafkaCluster();
  private final WireClient leader = cluster.connectToLeader(0);

  @ParameterizedTest
  @CsvSource({
    "0, 0, 100",
    "101, 1, 300",
    "250, 1, 300",
    "301, 4, 500",
    "500, 4, 500",
    "501, -1, -1",
    "-3, 4, 500"
  })
  void shouldFindFirstRecordAtOrAfterTimestamp(
      long timestamp, long expectedOffset, long expectedTimestamp) {
    appendTimestamps(100, 300, 200);
    appendTimestamps(250, 500);

    ListOffsetsPartitionResponse result = listOffset(leader, timestamp);

    assertError(result.errorCode(), Errors.NONE);
    assertThat(result.offset()).isEqualTo(expectedOffset);
    assertThat(result.timestamp()).isEqualTo(expectedTimestamp);
  }

  @Test
  void shouldFindFirstRecordWithGreatestTimestamp() {
    assertThat(listOffset(leader, -3).offset()).isEqualTo(-1);
    appendTimestamps(7, 1_000_000_007, 5);
    appendTimestamps(1_000_000_006, 1_000_000_007);

    assertThat(listOffset(leader, -3).offset()).isEqualTo(1);
  }

  /** A search that waited for its client would keep other clients' searches from their turn. */
  @Test
  void shouldSearchWhileClientIsUnreachable() {
    WireClient producer = cluster.connectToLeader(0);
    appendTimestamps(100);
    var network = cluster.getSimulator().getNetwork();
    network.blockLink(
        cluster.getProcess(cluster.getShard(0).leaderId()).getHost().getName(), "client");

    WireClient.Call<ListOffsetsResponseData> call = leader.send(createListOffsets(200), 7);
    cluster.runFor(Duration.ofSeconds(1));
    MemoryRecords later =
        MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(200, new byte[0]));
    producer.send(createProduce(0, later).setAcks((short) 0), PRODUCE_VERSION);
    cluster.runFor(Duration.ofSeconds(1));
    network.heal();

    assertThat(call.awaitResponse().topics().getFirst().partitions().getFirst())
        .extracting(ListOffsetsPartitionResponse::errorCode, ListOffsetsPartitionResponse::offset)
        .containsExactly(Errors.NONE.code(), -1L);
    assertThat(listOffset(leader, 200).offset()).isEqualTo(1);
  }

  @Test
  void shouldHideDeletedRecords() {
    appendTimestamps(400, 100);
    appendTimestamps(200, 500);
    DeleteRecordsTopic topic = new DeleteRecordsTopic().setName(TOPIC);
    topic.partitions().add(new DeleteRecordsPartition().setOffset(1));

    DeleteRecordsResponseData response =
        leader.call(new DeleteRecordsRequestData().setTopics(List.of(topic)), 2);

    assertThat(response.topics().find(TOPIC).partitions().find(0).lowWatermark()).isEqualTo(1);
    assertThat(listOffset(leader, EARLIEST).offset()).isEqualTo(1);
    assertThat(listOffset(leader, 300).offset()).isEqualTo(3);
    assertError(fetch(leader, 0).errorCode(), Errors.OFFSET_OUT_OF_RANGE);
  }

  @Test
  void shouldNotReportStaleLatestOffsetFromDeposedLeader() {
    int oldLeaderId = cluster.getShard(0).leaderId();
    cluster.getProcess(oldLeaderId).pause();
    WireClient.Call<ListOffsetsResponseData> call = leader.send(createListOffsets(LATEST), 6);
    cluster.waitUntilWritable();
    appendValues(cluster.connectToLeader(0), "a");

    cluster.getProcess(oldLeaderId).resume();

    ListOffsetsPartitionResponse result =
        call.awaitResponse().topics().getFirst().partitions().getFirst();
    assertThat(Errors.forCode(result.errorCode()).exception())
        .isInstanceOf(RetriableException.class);
    assertThat(result.offset()).isEqualTo(-1);
  }

  @Test
  void shouldKnowTheEndOfEveryEpochAfterFailover() {
    ShardInfo before = cluster.getShard(0);
    appendValues(leader, "a", "b");
    cluster.crashNode(before.leaderId());
    cluster.waitUntilWritable();
    WireClient newLeader = cluster.connectToLeader(0);
    int newEpoch = cluster.getShard(0).leaderEpoch();

    assertThat(findEpochEnd(newLeader, newEpoch).endOffset()).isEqualTo(2);
    appendValues(newLeader, "c");
    assertThat(findEpochEnd(newLeader, before.leaderEpoch()).endOffset()).isEqualTo(2);
    assertThat(findEpochEnd(newLeader, newEpoch).endOffset()).isEqualTo(3);
    assertError(findEpochEnd(newLeader, newEpoch + 1).errorCode(), Errors.UNKNOWN_LEADER_EPOCH);
  }

  private void appendTimestamps(long... timestamps) {
    SimpleRecord[] records =
        Arrays.stream(timestamps)
            .mapToObj(time -> new SimpleRecord(time, new byte[1]))
            .toArray(SimpleRecord[]::new);
    MemoryRecords batch = MemoryRecords.withRecords(Compression.lz4().build(), records);
    assertError(produce(leader, 0, batch).errorCode(), Errors.NONE);
  }
}
