package io.onelog.stream.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.onelog.core.codec.WireWriter;
import io.onelog.metadata.TopicTemplate;
import io.onelog.stream.protocol.OperationStatus;
import io.onelog.stream.protocol.RejectionList;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StateChangesTest {
  private static final long SESSION_ID = 7;

  private final StreamShardState state = new StreamShardState(TopicTemplate.NONE);

  private final WireWriter log = new WireWriter();

  @Test
  void shouldLogOneVersionAndOnlyEffectiveChanges() {
    state.getSessions().closeSession(SESSION_ID, log);
    state.getSessions().raiseSessionEpoch(SESSION_ID, 8, log);
    state.getSessions().releasePacketId(SESSION_ID, 0, log);
    state.getSessions().releasePacketId(SESSION_ID, 9, log);
    state.getSessions().holdPacketId(SESSION_ID, 9, 1, log);
    state.getSessions().holdPacketId(SESSION_ID, 9, 2, log);
    state.getSessions().releasePacketId(SESSION_ID, 9, log);
    state.getSessions().closeSession(SESSION_ID, log);

    assertThat(HexFormat.of().formatHex(log.toByteArray()))
        .isEqualTo(
            "01"
                + "020708"
                + "0d07090000000000000001"
                + "0d07090000000000000002"
                + "050709"
                + "0307");
  }

  @Test
  void shouldApplyChangesAroundOneThatExceedsScratchBuffer() {
    RejectionList rejections =
        RejectionList.EMPTY.withAppended(
            LongStream.range(0, 1000)
                .mapToObj(sequence -> new RejectionList.Rejection(sequence, OperationStatus.FENCED))
                .toList());
    state.getSessions().raiseSessionEpoch(SESSION_ID, 1, log);
    state.getWriters().putWriter(1, 1, 1000, rejections, log);
    state.getSessions().holdPacketId(SESSION_ID, 9, 1, log);
    StreamShardState follower = new StreamShardState(TopicTemplate.NONE);

    follower.apply(log.getView());

    assertThat(state.getWriters().getRejections(state.getWriters().findRow(1)).getStatus(999))
        .isEqualTo(OperationStatus.FENCED);
    assertThat(state.getSessions().isPacketIdHeld(SESSION_ID, 9)).isTrue();
    assertThat(follower.takeSnapshot()).isEqualTo(state.takeSnapshot());
  }

  @Test
  void shouldRecognizeResendByDuplicateFlagIfEarlierReleaseHeldPacketId() {
    state.apply(ByteBuffer.wrap(HexFormat.of().parseHex("01" + "020708" + "040709" + "04070a")));
    StreamShardState restored = new StreamShardState(TopicTemplate.NONE);
    restored.apply(ByteBuffer.wrap(state.takeSnapshot()));

    for (int packetId = 9; packetId <= 10; packetId++) {
      assertThat(restored.getSessions().isResend(SESSION_ID, packetId, 1, true)).isTrue();
      assertThat(restored.getSessions().isResend(SESSION_ID, packetId, 1, false)).isFalse();
    }
  }

  /** Writer 1 has fenced sequences 2 and 3, and refused sequences 3 and 4. */
  @Test
  void shouldConvertWriterListsOfEarlierRelease() {
    state.apply(
        ByteBuffer.wrap(HexFormat.of().parseHex("01" + "0a010509" + "020201" + "020301" + "0e07")));

    RejectionList rejections = state.getWriters().getRejections(state.getWriters().findRow(1));
    assertThat(LongStream.range(1, 5).mapToObj(rejections::getStatus))
        .containsExactly(
            OperationStatus.ACCEPTED,
            OperationStatus.FENCED,
            OperationStatus.OWNERSHIP_EXPIRED,
            OperationStatus.RETAINED_QUOTA_EXCEEDED);
  }

  @Test
  void shouldNotAllocateForQos2Publish() {
    int publishCount = 100_000;
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    state.getSessions().raiseSessionEpoch(SESSION_ID, 1, log);
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    for (int index = 0; index < publishCount; index++) {
      state.getSessions().holdPacketId(SESSION_ID, 9, 1, log.clear());
      state.getSessions().releasePacketId(SESSION_ID, 9, log);
    }

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(publishCount);
  }
}
