package io.onelog.stream.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.codec.WireWriter;
import io.onelog.metadata.TopicTemplate;
import io.onelog.stream.server.producer.ProducerTable;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The state that an accepted loss or an export builds from a log without its first entries. */
class LostEntriesTest {
  private static final long SESSION_ID = 4;

  @Test
  void shouldApplyChangesWhosePredecessorsAreLost() {
    StreamShardState leader = new StreamShardState(TopicTemplate.NONE);
    List<Consumer<WireWriter>> changes =
        List.of(
            log -> leader.getSessions().raiseSessionEpoch(SESSION_ID, 5, log),
            log ->
                leader
                    .getProducerPart()
                    .addProducerBatch(new ProducerTable.Batch(7, 0, 0, 1, 0, -1, 8, 6), log),
            log -> leader.getSessions().holdPacketId(SESSION_ID, 1, 11, log),
            log -> leader.getSessions().releasePacketId(SESSION_ID, 1, log),
            log -> leader.getProducerPart().shrinkProducer(7, log),
            log -> leader.getSessions().holdPacketId(SESSION_ID, 2, 12, log));
    List<WireWriter> entries = changes.stream().map(LostEntriesTest::encodeEntry).toList();

    for (int firstIndex = 1; firstIndex < entries.size(); firstIndex++) {
      StreamShardState state = new StreamShardState(TopicTemplate.NONE);
      entries.subList(firstIndex, entries.size()).forEach(entry -> state.apply(entry.getView()));

      assertThat(state.getSessions().isPacketIdHeld(SESSION_ID, 1)).isFalse();
      assertThat(state.getSessions().isResend(SESSION_ID, 2, 12, true)).isTrue();
    }
  }

  private static WireWriter encodeEntry(Consumer<WireWriter> change) {
    WireWriter log = new WireWriter();
    change.accept(log);
    return log;
  }
}
