package io.onelog.stream.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.onelog.core.codec.DecodeException;
import io.onelog.core.codec.WireWriter;
import io.onelog.metadata.TopicTemplate;
import io.onelog.replication.RemovedRecords;
import io.onelog.stream.protocol.OperationStatus;
import io.onelog.stream.protocol.RejectionList;
import io.onelog.stream.server.compaction.CompactedChunkIndex;
import io.onelog.stream.server.compaction.PassIdentity;
import io.onelog.stream.server.compaction.PassResult;
import io.onelog.stream.server.compaction.RemovalAges;
import io.onelog.stream.server.producer.ProducerTable;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** Logged changes are either reported as malformed, or give a state that its snapshot restores. */
class StreamShardStateFuzzTest {
  static Stream<byte[]> createSeeds() {
    StreamShardState state = new StreamShardState(TopicTemplate.NONE);
    WireWriter log = new WireWriter();
    state
        .getWriters()
        .putWriter(
            1,
            2,
            9,
            RejectionList.EMPTY.withAppended(
                List.of(new RejectionList.Rejection(3, OperationStatus.RETAINED_QUOTA_EXCEEDED))),
            log);
    state.getSessions().raiseSessionEpoch(4, 5, log);
    state.getSessions().holdPacketId(4, 6, 7, log);
    state.getClientFences().raiseFence(-1, 1, 5, 5, log);
    state.getClientFences().collectGeneration(log);
    state.getProducerPart().addProducerBatch(new ProducerTable.Batch(7, 0, 0, 1, 0, -1, 8, 6), log);
    state
        .getCompactionPart()
        .endPass(
            new PassIdentity(0, 0, 1),
            new PassResult(
                new CompactedChunkIndex(
                    0,
                    9,
                    new CompactedChunkIndex.TombstoneMark(9, 1),
                    List.of(new CompactedChunkIndex.CompactedChunk(1, 70, 9, 1))),
                new RemovalAges(1, 2, 3),
                RemovedRecords.NONE),
            0,
            log);
    return Stream.of(log.toByteArray());
  }

  @MethodSource("createSeeds")
  @FuzzTest(maxDuration = "1m")
  void shouldApplyOrReportMalformedChanges(byte[] input) {
    StreamShardState state = new StreamShardState(TopicTemplate.NONE);
    try {
      state.apply(ByteBuffer.wrap(input == null ? new byte[0] : input));
    } catch (DecodeException _) {
      return;
    }
    byte[] snapshot = state.takeSnapshot();
    StreamShardState restored = new StreamShardState(TopicTemplate.NONE);

    restored.apply(ByteBuffer.wrap(snapshot));

    assertThat(restored.takeSnapshot()).isEqualTo(snapshot);
  }
}
