package io.onelog.stream.server.shard;

import static io.onelog.stream.KafkaBatches.createIdempotentBatch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.codec.WireWriter;
import io.onelog.metadata.TopicTemplate;
import io.onelog.replication.SlicedTask;
import io.onelog.stream.protocol.OperationStatus;
import io.onelog.stream.protocol.RejectionList;
import io.onelog.stream.record.InvalidBatchException;
import io.onelog.stream.record.ProduceError;
import io.onelog.stream.record.RecordBatch;
import io.onelog.stream.server.fence.SessionFenceTable;
import io.onelog.stream.server.producer.FirstSequenceGate;
import io.onelog.stream.server.producer.ProducerHolders;
import io.onelog.stream.server.producer.ProducerTable;
import io.onelog.stream.server.transaction.OpenTransaction;
import io.onelog.testkit.Simulator;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StreamShardStateTest {
  private final StreamShardState state = new StreamShardState(TopicTemplate.NONE);
  private final WireWriter log = new WireWriter();

  @Property(seed = "1", tries = 100)
  void shouldReachLeaderStateFromChangesAndSnapshots(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    StreamShardState leader = new StreamShardState(TopicTemplate.NONE);
    StreamShardState follower = new StreamShardState(TopicTemplate.NONE);
    for (int entry = 0; entry < 50; entry++) {
      log.clear();
      for (int count = random.nextInt(8); count > 0; count--) {
        changeRandomly(leader, random);
      }
      follower.apply(log.getView());
      if (random.nextInt(10) == 0) {
        ByteBuffer snapshot = ByteBuffer.wrap(follower.takeSnapshot());
        follower = new StreamShardState(TopicTemplate.NONE);
        follower.apply(snapshot);
      }
      assertThat(follower.takeSnapshot()).isEqualTo(leader.takeSnapshot());
    }
  }

  @Test
  void shouldRestoreHoldersOfActiveAndIdleProducers() {
    VersionGate gate =
        new Simulator(1).getHost("node").startProcess().getEnvironment().getVersionGate();
    gate.markActive(ClusterVersion.V6);
    char holderId = ProducerHolders.computeHolderId("alice");
    for (long producerId = 0; producerId < 4; producerId++) {
      state
          .getProducerPart()
          .addProducerBatch(new ProducerTable.Batch(producerId, 0, 0, 1, 0, 0, 0, 0), log);
      state.getProducerHolderPart().recordHolder(producerId, holderId, gate, log);
    }
    state.getProducerPart().shrinkProducer(0, log);
    state.getProducerPart().shrinkProducer(1, log);

    for (ByteBuffer changes : List.of(log.getView(), ByteBuffer.wrap(state.takeSnapshot()))) {
      StreamShardState restored = new StreamShardState(TopicTemplate.NONE);
      restored.apply(changes);
      ProducerHolders holders = restored.getProducers().getHolders();
      assertThat(holders.isWithinAllowance(ProducerHolders.NO_HOLDER, 0)).isTrue();
      assertThat(holders.isWithinAllowance(holderId, 0)).isFalse();
    }
  }

  @Test
  void shouldNotTakeOpenBatchForCommittedAfterSeal() {
    state.getTransactionPart().addBatch(new OpenTransaction(1, 0, 1, 0, 0, "billing"), log);

    state.apply(SealChange.encodeChange());

    assertThat(state.reduceIfSealed(TopicTemplate.NONE).getTransactions().mayBeUncommitted(0))
        .isTrue();
  }

  @Property(seed = "1", tries = 200)
  void shouldEncodeStateAsOfBeginningWhileItChangesBetweenSlices(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    StreamShardState changing = new StreamShardState(TopicTemplate.NONE);
    Runnable changeState =
        () -> {
          changeRandomly(changing, random);
          changing
              .getClientFences()
              .raiseFence(
                  random.nextInt(1, 9),
                  random.nextInt(3),
                  random.nextInt(1, 99),
                  random.nextInt(1, 3),
                  log);
          if (random.nextInt(8) == 0) {
            changing.getClientFences().collectGeneration(log);
          }
        };
    for (int count = 0; count < 50; count++) {
      changeState.run();
    }
    byte[] expected = changing.takeSnapshot();

    WireWriter output = new WireWriter();
    SlicedTask snapshot = changing.beginSnapshot(output);
    do {
      changeState.run();
    } while (!snapshot.runSlice(1));
    StreamShardState restored = new StreamShardState(TopicTemplate.NONE);
    restored.apply(output.getView());

    assertThat(restored.takeSnapshot()).isEqualTo(expected);
  }

  @Test
  void shouldEncodeAndRestoreManySessionsInBoundedSlices() {
    int sliceBytes = 64 << 10;
    for (long sessionId = 1; sessionId <= 420_000; sessionId++) {
      state.getSessions().raiseSessionEpoch(sessionId << 20, sessionId << 20, log.clear());
    }
    WireWriter output = new WireWriter();

    SlicedTask snapshot = state.beginSnapshot(output);
    boolean isEncoded = false;
    for (int sliceCount = 1; !isEncoded; sliceCount++) {
      isEncoded = snapshot.runSlice(sliceBytes);
      assertThat(output.getSize()).isLessThan(sliceCount * (sliceBytes + 32));
    }
    StreamShardState restored = new StreamShardState(TopicTemplate.NONE);
    SlicedTask restore = restored.beginRestore(output.getView());
    int restoreSliceCount = 1;
    while (!restore.runSlice(sliceBytes)) {
      restoreSliceCount++;
    }

    assertThat(restoreSliceCount).isGreaterThanOrEqualTo(output.getSize() / (sliceBytes + 32));
    assertThat(restored.takeSnapshot()).isEqualTo(state.takeSnapshot());
  }

  @Test
  void shouldHoldPacketIdsLikeSet() {
    SplittableRandom random = new SplittableRandom(1);
    SessionFenceTable sessions = state.getSessions();
    sessions.raiseSessionEpoch(1, 1, log);
    Set<Integer> expected = new HashSet<>();
    for (int i = 0; i < 2000; i++) {
      int packetId = random.nextInt(65_531, 65_536);
      if (random.nextBoolean()) {
        sessions.holdPacketId(1, packetId, i, log);
        expected.add(packetId);
      } else {
        sessions.releasePacketId(1, packetId, log);
        expected.remove(packetId);
      }
      assertThat(IntStream.range(65_531, 65_536).filter(id -> sessions.isPacketIdHeld(1, id)))
          .containsExactlyInAnyOrderElementsOf(expected);
      if (expected.isEmpty()) {
        assertThat(sessions.getSizeBytes()).isZero();
      }
    }
  }

  @Test
  void shouldRememberLastFiveBatches() {
    for (int sequence = 0; sequence < 6; sequence++) {
      addBatch(1, 0, sequence, 0);
    }

    assertThat(state.getProducers().findDuplicate(wrapBatch(1, 0, 0), 6)).isNull();
    assertThat(state.getProducers().findDuplicate(wrapBatch(1, 0, 1), 6)).isNotNull();
  }

  @Test
  void shouldCheckSequencesAndEpochs() {
    addBatch(1, 3, 0, 0);
    addBatch(2, 0, Integer.MAX_VALUE, 0);

    assertThat(findError(1, 3, 1)).isEqualTo(ProduceError.NONE);
    assertThat(findError(1, 3, 2)).isEqualTo(ProduceError.OUT_OF_ORDER_SEQUENCE_NUMBER);
    assertThat(findError(1, 2, 1)).isEqualTo(ProduceError.INVALID_PRODUCER_EPOCH);
    assertThat(findError(1, 4, 1)).isEqualTo(ProduceError.OUT_OF_ORDER_SEQUENCE_NUMBER);
    assertThat(findError(1, 4, 0)).isEqualTo(ProduceError.NONE);
    assertThat(findError(2, 0, 0)).isEqualTo(ProduceError.NONE);
  }

  @Test
  void shouldAcceptOnlyLowestRepeatedSequenceOfProducerWithLostState() {
    assertThat(findError(5, 0, 9)).isEqualTo(ProduceError.OUT_OF_ORDER_SEQUENCE_NUMBER);
    FirstSequenceGate gate = new FirstSequenceGate();

    for (int sequence : List.of(10, 9, 10)) {
      assertThatThrownBy(() -> gate.checkFirstBatch(wrapBatch(5, 0, sequence), false, 0))
          .hasMessageContaining("resend");
    }
    gate.checkFirstBatch(wrapBatch(5, 0, 9), false, 0);
    gate.checkFirstBatch(wrapBatch(6, 0, 0), false, 0);
  }

  @Test
  void shouldRecognizeOldDuplicateAfterExpiryOfAnotherProducer() {
    for (int sequence = 0; sequence < 7; sequence++) {
      addBatch(4, 0, sequence, 0);
    }
    state.getProducerPart().forgetProducer(5, log);

    assertThat(state.getProducers().isUnlistedDuplicate(wrapBatch(4, 0, 0))).isTrue();
  }

  @Test
  void shouldNotTakeEarlierSequenceForDuplicateIfProducerWasAdopted() {
    state.getProducerPart().setFirstSequence(5, 9, log);
    addBatch(5, 0, 9, 0);

    assertThat(state.getProducers().isUnlistedDuplicate(wrapBatch(5, 0, 8))).isFalse();
    assertThat(state.getProducers().computeFirstSequence(wrapBatch(5, 0, 10))).isEqualTo(9);
    assertThat(state.getProducers().computeFirstSequence(wrapBatch(5, 1, 0))).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"011e05", "012605ffffffff"})
  void shouldRecognizeOldDuplicateOfProducerThatEarlierReleaseAdopted(String adoptionHex) {
    state.apply(ByteBuffer.wrap(HexFormat.of().parseHex(adoptionHex)));
    for (int sequence = 9; sequence < 15; sequence++) {
      addBatch(5, 0, sequence, 0);
    }

    assertThat(state.getProducers().isUnlistedDuplicate(wrapBatch(5, 0, 9))).isTrue();
  }

  @Test
  void shouldKeepProducersAndSkipArchiveOfEarlierRelease() {
    String batchFields = "000001070009";
    String int64 = "0000000000000006";
    String changesHex =
        String.join(
            "",
            "01",
            "0601" + batchFields,
            "1f02" + batchFields + int64,
            "2300" + "0802000001" + "08000002000100020c",
            "0704",
            "200404" + int64,
            "250404" + int64 + int64,
            "2400" + int64.repeat(256),
            "2203" + batchFields + int64 + int64);

    state.apply(ByteBuffer.wrap(HexFormat.of().parseHex(changesHex)));

    assertThat(state.getProducers().isUnlistedDuplicate(wrapBatch(1, 0, 0))).isTrue();
    assertThat(state.getProducers().getUnlistedEndOffset(2)).isEqualTo(8);
    assertThat(state.getProducers().findDuplicate(wrapBatch(3, 0, 0), 6)).isNotNull();
    assertThat(state.getProducers().getMaxForgottenProducerId()).isEqualTo(4);
  }

  @Test
  void shouldRecognizeOldDuplicateAcrossEachWrapOfSequences() {
    ProducerTable producers = state.getProducers();
    int step = 1 << 20;
    for (int index = 0; index < 5000; index++) {
      int sequence = (index * step) & Integer.MAX_VALUE;
      int firstSequence = producers.computeFirstSequence(wrapBatch(5, 0, sequence));
      state.getProducerPart().setFirstSequence(5, firstSequence, log);
      addBatch(5, 0, sequence, 0);

      int retriedSequence = (sequence - 6 * step) & Integer.MAX_VALUE;
      assertThat(producers.isUnlistedDuplicate(wrapBatch(5, 0, retriedSequence)))
          .as("index=%d", index)
          .isEqualTo(index >= 6);
    }
  }

  @Test
  void shouldFindLeastRecentProducerByLoggedTime() {
    long expiryMs = ShardConfig.DEFAULT.producerExpiry().toMillis();
    addBatch(1, 0, 0, 0);
    addBatch(2, 0, 0, 0);
    addBatch(1, 0, 1, expiryMs);
    assertThat(
            state
                .getProducers()
                .findOldestActiveProducer(state.getProducers().getLoggedTimeMs() - expiryMs))
        .isNegative();

    addBatch(1, 0, 2, expiryMs + 1);

    assertThat(
            state
                .getProducers()
                .findOldestActiveProducer(state.getProducers().getLoggedTimeMs() - expiryMs))
        .isEqualTo(2);
  }

  @Test
  void shouldRefuseUnknownFormatVersion() {
    assertThatThrownBy(() -> state.apply(ByteBuffer.wrap(new byte[] {2})))
        .hasMessageContaining("version=2");
  }

  private void changeRandomly(StreamShardState leader, SplittableRandom random) {
    long id = random.nextInt(1, 5);
    int number = random.nextInt(1, 5);
    boolean isOpen = leader.getSessions().getConnectionEpoch(id) != SessionFenceTable.NOT_OPEN;
    switch (random.nextInt(isOpen ? 12 : 5)) {
      case 0 -> {
        RejectionList rejections =
            RejectionList.EMPTY.withAppended(
                List.of(
                    new RejectionList.Rejection(number, OperationStatus.FENCED),
                    new RejectionList.Rejection(300, OperationStatus.MISROUTED)));
        leader.getWriters().putWriter(id, number, 301, rejections, log);
      }
      case 1 -> leader.getSessions().raiseSessionEpoch(id, number, log);
      case 2 -> leader.getSessions().closeSession(id, log);
      case 3 ->
          leader
              .getProducerPart()
              .addProducerBatch(
                  new ProducerTable.Batch(id, number / 4, 1, 2, 3, number - 1, 4, 6), log);
      case 4 -> {
        if (random.nextBoolean()) {
          leader.getProducerPart().shrinkProducer(id, log);
        } else {
          leader.getProducerPart().forgetProducer(id, log);
        }

        leader.getProducerPart().setFirstSequence(number, number - 1, log);
        leader
            .getProducerPart()
            .pinBatch(new ProducerTable.Batch(id, 0, number, 2, 3, -1, 4, 6), log);
      }
      case 5, 6 -> leader.getSessions().releasePacketId(id, number, log);
      default -> leader.getSessions().holdPacketId(id, number, number + 1L, log);
    }
  }

  private void addBatch(long producerId, int epoch, int sequence, long loggedTimeMs) {
    state
        .getProducerPart()
        .addProducerBatch(
            new ProducerTable.Batch(producerId, epoch, sequence, 1, sequence, -1, loggedTimeMs, 6),
            log);
  }

  private ProduceError findError(long producerId, int epoch, int sequence) {
    try {
      state.getProducers().checkSequence(wrapBatch(producerId, epoch, sequence));
      return ProduceError.NONE;
    } catch (InvalidBatchException e) {
      return e.getError();
    }
  }

  private static RecordBatch wrapBatch(long producerId, int epoch, int sequence) {
    return new RecordBatch().wrap(createIdempotentBatch(producerId, epoch, sequence, "a"), 0);
  }
}
