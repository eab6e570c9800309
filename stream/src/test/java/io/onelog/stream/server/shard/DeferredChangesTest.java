package io.onelog.stream.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.codec.WireWriter;
import io.onelog.metadata.TopicTemplate;
import io.onelog.stream.protocol.OperationStatus;
import io.onelog.stream.protocol.RejectionList;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DeferredChangesTest {
  private static final TopicTemplate TEMPLATE = TopicTemplate.CATCH_ALL;

  @Test
  void shouldReachTheStateOfTheLeader() {
    SplittableRandom random = new SplittableRandom(1);
    StreamShardState leader = new StreamShardState(TEMPLATE);
    StreamShardState follower = new StreamShardState(TEMPLATE);
    DeferredChanges deferred = new DeferredChanges();
    int deferredCount = 0;

    for (int index = 0; index < 5000; index++) {
      ByteBuffer entry = createEntry(leader, index, random);
      if (deferred.tryAddEntry(entry)) {
        deferredCount++;
      } else {
        deferred.applyTo(follower);
        follower.apply(entry);
        assertThat(follower.takeSnapshot()).isEqualTo(leader.takeSnapshot());
      }
    }

    assertThat(deferredCount).isBetween(4900, 4990);
  }

  private static ByteBuffer createEntry(
      StreamShardState state, int index, SplittableRandom random) {
    WireWriter log = new WireWriter();
    if (index % 1000 == 0) {
      state.getSessions().closeSession(1, log);
      state.getSessions().raiseSessionEpoch(1, index, log);
    }
    state.getSessions().holdPacketId(1, random.nextInt(1, 9), random.nextLong(), log);
    state.getSessions().releasePacketId(1, random.nextInt(1, 9), log);
    RejectionList rejections =
        RejectionList.EMPTY.withAppended(
            index % 700 == 0
                ? List.of(new RejectionList.Rejection(1, OperationStatus.FENCED))
                : List.of());
    state.getWriters().putWriter(random.nextInt(3), 1, index, rejections, log);
    return log.getView();
  }
}
