package io.onelog.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.time.AppendTime;
import io.onelog.metadata.CleanupConfig;
import io.onelog.metadata.Command;
import io.onelog.metadata.StreamConfig;
import io.onelog.replication.ReadListener;
import io.onelog.replication.RecordSource;
import io.onelog.replication.Replica;
import io.onelog.storage.Entry;
import io.onelog.storage.IoClass;
import io.onelog.stream.record.Compression;
import io.onelog.stream.record.ProduceError;
import io.onelog.stream.server.state.RecordTimes;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class CompactedAppendTimeTest {
  private final StreamCluster cluster = new StreamCluster(1);

  @Test
  void shouldKeepTheAppendTimeOfEachRecordThroughSeveralPasses() {
    StreamConfig config = cluster.getReadings().config();
    CleanupConfig cleanup = new CleanupConfig(CleanupConfig.Policy.COMPACT, 1000, 0, 1000, 0.5);
    cluster.metadata.executeCommand(
        0,
        new Command.UpdateStreamConfig(
            cluster.shard.streamId(), config, config.withCleanup(cleanup)));
    List<AppendTime> expectedTimes = new ArrayList<>();

    for (int offset = 0; offset < 8; offset++) {
      produceOldRecord("key" + offset);
      expectedTimes.add(readAppendTime(offset));
      cluster.simulator.runFor(Duration.ofSeconds(20));
    }

    assertThat(cluster.storage.findLeader(cluster.shard).getLogStartOffset()).isGreaterThan(4);
    assertThat(expectedTimes).doesNotHaveDuplicates().allMatch(AppendTime::startsExpiry);
    assertThat(IntStream.range(0, 8).mapToObj(this::readAppendTime)).isEqualTo(expectedTimes);
  }

  private void produceOldRecord(String key) {
    ByteBuffer batch =
        KafkaBatches.createBatch(
            Compression.NONE, new SimpleRecord(5, key.getBytes(UTF_8), new byte[1]));
    var leader = cluster.getService(cluster.waitForLeader());
    ProduceError error =
        cluster.waitForResult(
            callback ->
                leader.produce(cluster.shard, batch, result -> callback.accept(result.error())));
    assertThat(error).isEqualTo(ProduceError.NONE);
  }

  private AppendTime readAppendTime(long offset) {
    Replica replica = cluster.storage.findLeader(cluster.shard);
    RecordSource records = replica.getStateMachine().extendRecords(replica);
    return cluster.<AppendTime>waitForResult(
        callback ->
            records.readRecords(
                offset,
                1,
                IoClass.HISTORICAL,
                new ReadListener() {
                  @Override
                  public boolean visitEntry(Entry entry) {
                    callback.accept(RecordTimes.fromEntry(entry).getAppendTime(offset));
                    return false;
                  }

                  @Override
                  public void onReadCompleted(long nextOffset) {}

                  @Override
                  public void onReadFailed() {
                    callback.accept(AppendTime.NONE);
                  }
                }));
  }
}
