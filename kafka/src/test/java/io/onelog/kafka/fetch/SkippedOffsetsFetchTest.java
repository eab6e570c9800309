package io.onelog.kafka.fetch;

import static io.onelog.kafka.testing.Requests.FETCH_VERSION;
import static io.onelog.kafka.testing.Requests.appendValues;
import static io.onelog.kafka.testing.Requests.createFetch;
import static io.onelog.kafka.testing.Requests.fetch;
import static io.onelog.kafka.testing.Requests.getQuery;
import static io.onelog.kafka.testing.Requests.getResult;
import static io.onelog.kafka.testing.Requests.getValues;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.Requests;
import io.onelog.kafka.testing.WireClient;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommittedOffset;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** KafkaJS ignores the empty batch that covers skipped offsets, and repeats its Fetch. */
class SkippedOffsetsFetchTest {
  private static final long END_OFFSET = 100;
  private static final Duration SETTLE_DURATION = Duration.ofSeconds(10);

  private final KafkaCluster cluster = KafkaCluster.createWithSeparateController();

  @BeforeEach
  void skipOffsets() {
    appendValues(cluster.connectToLeader(0), "old");
    ShardId shardId = new ShardId(cluster.getStream().id(), 0);
    executeCommand(
        new Command.CommitOffsets(
            "billing", -1, Map.of(shardId, new CommittedOffset(END_OFFSET, -1, ""))));
    cluster.runFor(SETTLE_DURATION);
    // A surviving leader would prove that nothing is lost.
    int leaderId = cluster.getShard(0).leaderId();
    List<Integer> lostIds = List.of(leaderId, (leaderId + 1) % KafkaCluster.NODE_COUNT);
    for (int nodeId : lostIds) {
      var disk = cluster.getProcess(nodeId).getHost().getDisk();
      cluster.crashNode(nodeId);
      disk.erase();
    }
    lostIds.forEach(cluster::restartNode);
    cluster.runFor(SETTLE_DURATION);
    executeCommand(new Command.AcceptDataLoss(lostIds));
    cluster.waitUntilWritable();
    cluster.runFor(SETTLE_DURATION);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldSendNextBatchThatExceedsPartitionLimit(boolean isCold) {
    String value = "x".repeat(2_000);
    appendValues(cluster.connectToLeader(0), value);
    if (isCold) {
      evictCachedEntries();
    }
    FetchRequestData request = createFetch(1, 0);
    getQuery(request).setPartitionMaxBytes(1_000);

    PartitionData result = fetch(cluster.connectToLeader(0), request);

    assertThat(getValues(result)).containsExactly(value);
    double diskBytes =
        cluster.getCount(
            cluster.getShard(0).leaderId(), "onelog.kafka.fetch.bytes", "source", "disk");
    assertThat(diskBytes > 0).isEqualTo(isCold);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldWaitForRecordsBeforeSendingOnlyEmptyBatch(boolean isCold) {
    if (isCold) {
      evictCachedEntries();
    }
    WireClient.Call<FetchResponseData> shortPoll =
        cluster.connectToLeader(0).send(createFetch(1, 2_000), FETCH_VERSION);
    WireClient.Call<FetchResponseData> longPoll =
        cluster.connectToLeader(0).send(createFetch(1, 20_000), FETCH_VERSION);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(shortPoll.isDone()).isFalse();

    PartitionData result = getResult(shortPoll.awaitResponse());
    appendValues(cluster.connectToLeader(0), "new");

    assertThat(result.highWatermark()).isEqualTo(END_OFFSET);
    assertThat(((MemoryRecords) result.records()).firstBatch().nextOffset()).isEqualTo(END_OFFSET);
    assertThat(getValues(getResult(longPoll.awaitResponse()))).containsExactly("new");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldEndResponseBeforeEmptyBatch(boolean isCold) {
    appendValues(cluster.connectToLeader(0), "new");
    if (isCold) {
      evictCachedEntries();
    }

    PartitionData result = fetch(cluster.connectToLeader(0), 0);

    assertThat(((MemoryRecords) result.records()).batches()).hasSize(1);
    assertThat(getValues(result)).containsExactly("old");
    assertThat(getValues(fetch(cluster.connectToLeader(0), 1))).containsExactly("new");
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 10})
  void shouldSendNoEmptyBatchInOldVersion(int version) {
    PartitionData result =
        getResult(cluster.connectToLeader(0).<FetchResponseData>call(createFetch(1, 100), version));

    assertThat(result.errorCode()).isZero();
    assertThat(result.records().sizeInBytes()).isZero();
  }

  /** Writes to another partition until a checkpoint keeps a restart from replaying the entries. */
  private void evictCachedEntries() {
    WireClient producer = cluster.connectToLeader(1);
    for (int count = 0; count < 300; count++) {
      producer.call(
          Requests.createProduce(1, Requests.createBatch("x".repeat(20_000))),
          Requests.PRODUCE_VERSION);
    }
    cluster.runFor(SETTLE_DURATION);
    IntStream.range(0, KafkaCluster.NODE_COUNT).forEach(cluster::crashNode);
    IntStream.range(0, KafkaCluster.NODE_COUNT).forEach(cluster::restartNode);
    cluster.runFor(SETTLE_DURATION.multipliedBy(2));
  }

  private void executeCommand(Command command) {
    assertThat(cluster.getNodes().getMetadataCluster().executeCommand(0, command).isOk()).isTrue();
  }
}
