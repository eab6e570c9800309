package io.onelog.stream.server.shard;

import static io.onelog.stream.server.fence.ClientFences.Verdict.ACCEPT;
import static io.onelog.stream.server.fence.ClientFences.Verdict.ACCEPT_AND_RAISE_FENCE;
import static io.onelog.stream.server.fence.ClientFences.Verdict.OWNERSHIP_EXPIRED;
import static io.onelog.stream.server.fence.ClientFences.Verdict.SUPERSEDED;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.metadata.TopicTemplate;
import io.onelog.stream.mapping.Publication;
import io.onelog.stream.protocol.ConnectionEpochs;
import io.onelog.stream.protocol.WriteOperation;
import io.onelog.stream.protocol.WriteOperationType;
import io.onelog.stream.server.fence.ClientFences;
import io.onelog.stream.server.fence.ClientFences.Verdict;
import io.onelog.stream.server.migration.LegacyChanges;
import io.onelog.stream.server.state.StateChanges;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ConnectionOrderGuardTest {
  private static final long EPOCH_STEP = ConnectionEpochs.getNextEpoch(0, 0);

  private final StreamShardState state = new StreamShardState(TopicTemplate.NONE);
  private int maxGenerationCount = ConnectionOrderGuard.MAX_GENERATION_FENCE_COUNT;
  private final ConnectionOrderGuard guard =
      new ConnectionOrderGuard(state, _ -> maxGenerationCount);
  private final WireWriter log = new WireWriter();
  private int sessionShardIndex = 3;
  private long keySuffix = 1;
  private long nowNanos;

  private WriteOperation createPublish(
      long clientKey, long connectionCounter, long ownershipCounter) {
    long epoch = connectionCounter * EPOCH_STEP + sessionShardIndex;
    long ownershipEpoch = ownershipCounter * EPOCH_STEP + sessionShardIndex;
    WireWriter output = new WireWriter(48);
    WriteOperation.writeHeader(output, WriteOperationType.PUBLISH, epoch, epoch, 0);
    WriteOperation.writeSender(
        output, new Publication().setSender(clientKey, keySuffix, ownershipEpoch), epoch);
    WriteOperation.startBody(output, 0);
    WriteOperation operation = new WriteOperation();
    operation.read(new WireReader(output.getView()));
    return operation;
  }

  private Verdict admitPublish(long clientKey, long connectionCounter, long ownershipCounter) {
    return guard.admitPublish(createPublish(clientKey, connectionCounter, ownershipCounter), log);
  }

  private void advanceSeconds(int seconds) {
    for (int second = 0; second < seconds; second++) {
      nowNanos += Duration.ofSeconds(1).toNanos();
      guard.advanceTime(nowNanos, log);
    }
  }

  @Test
  void shouldReplaceFencesByFloorAndThenLogNothingForLiveConnections() {
    admitPublish(7, 5, 5);
    advanceSeconds(120);
    log.clear();

    assertThat(state.getClientFences().getFenceCount()).isZero();
    assertThat(admitPublish(7, 5, 5)).isEqualTo(ACCEPT);
    assertThat(admitPublish(8, 1, 5)).isEqualTo(ACCEPT);
    assertThat(log.getSize()).isZero();
    assertThat(admitPublish(7, 2, 4)).isEqualTo(OWNERSHIP_EXPIRED);
  }

  @Test
  void shouldKeepOneFloorPerSessionShard() {
    admitPublish(7, 5, 5);
    advanceSeconds(120);

    sessionShardIndex = 4;

    assertThat(admitPublish(8, 1, 1)).isEqualTo(ACCEPT_AND_RAISE_FENCE);
  }

  @Test
  void shouldLeaveNoHoleAfterExpiredOwnership() {
    admitPublish(7, 5, 5);
    advanceSeconds(120);

    assertThat(admitPublish(8, 1, 4)).isEqualTo(OWNERSHIP_EXPIRED);
    assertThat(admitPublish(8, 1, 5)).isEqualTo(OWNERSHIP_EXPIRED);
    assertThat(admitPublish(8, 6, 6)).isEqualTo(ACCEPT_AND_RAISE_FENCE);
  }

  @Test
  void shouldRefusePublishAfterWillOfItsConnection() {
    guard.admitWill(createPublish(7, 1, 2), log);

    assertThat(admitPublish(7, 1, 1)).isEqualTo(OWNERSHIP_EXPIRED);
    advanceSeconds(120);
    assertThat(admitPublish(7, 1, 1)).isEqualTo(OWNERSHIP_EXPIRED);
  }

  @Test
  void shouldRecognizeWillThatNewerConnectionHasSuperseded() {
    guard.admitWill(createPublish(7, 1, 2), log);
    assertThat(guard.isSuperseded(createPublish(7, 1, 2))).isFalse();

    admitPublish(7, 3, 3);

    assertThat(guard.isSuperseded(createPublish(7, 1, 2))).isTrue();
  }

  @Test
  void shouldNotAgeFencesDuringOutage() {
    admitPublish(7, 5, 5);

    guard.advanceTime(Duration.ofHours(1).toNanos(), log);
    guard.advanceTime(Duration.ofHours(2).toNanos(), log);

    assertThat(admitPublish(8, 1, 1)).isEqualTo(ACCEPT_AND_RAISE_FENCE);
  }

  @Test
  void shouldBoundFencesOfRandomClientIds() {
    Random random = new Random(1);
    int maxFenceCount = 2 * ConnectionOrderGuard.MAX_GENERATION_FENCE_COUNT;
    admitPublish(7, 2, 2);

    for (int counter = 3; counter < maxFenceCount + 10; counter++) {
      admitPublish(random.nextLong(), counter, counter);
      log.clear();
    }

    assertThat(state.getClientFences().getFenceCount()).isLessThanOrEqualTo(maxFenceCount);
    assertThat(admitPublish(7, 1, 1)).isEqualTo(OWNERSHIP_EXPIRED);
  }

  @Test
  void shouldCollectEarlyWhenTheBudgetIsExhausted() {
    for (int counter = 2; counter < 100; counter++) {
      admitPublish(counter, counter, counter);
    }

    maxGenerationCount = 4;
    for (int counter = 100; counter < 110; counter++) {
      advanceSeconds(1);
      admitPublish(counter, counter, counter);
    }

    assertThat(state.getClientFences().getFenceCount()).isLessThanOrEqualTo(8);
    assertThat(admitPublish(2, 1, 1)).isEqualTo(OWNERSHIP_EXPIRED);
  }

  @Test
  void shouldRestoreFloorAndBothGenerationsFromLogOrSnapshot() {
    for (int clientKey = 1; clientKey <= 3; clientKey++) {
      advanceSeconds(60);
      admitPublish(clientKey, 10L * clientKey, 10L * clientKey);
    }
    long oldEpoch = EPOCH_STEP + sessionShardIndex;

    for (byte[] changes : new byte[][] {log.toByteArray(), state.takeSnapshot()}) {
      StreamShardState restored = new StreamShardState(TopicTemplate.NONE);
      restored.apply(ByteBuffer.wrap(changes));
      ClientFences fences = restored.getClientFences();

      assertThat(restored.takeSnapshot()).isEqualTo(state.takeSnapshot());
      assertThat(fences.checkPublish(1, keySuffix, oldEpoch, oldEpoch))
          .isEqualTo(OWNERSHIP_EXPIRED);
      assertThat(fences.checkPublish(2, keySuffix, oldEpoch, oldEpoch)).isEqualTo(SUPERSEDED);
      fences.collectGeneration(new WireWriter());
      assertThat(fences.checkPublish(2, keySuffix, oldEpoch, oldEpoch))
          .isEqualTo(OWNERSHIP_EXPIRED);
      assertThat(fences.checkPublish(3, keySuffix, oldEpoch, oldEpoch)).isEqualTo(SUPERSEDED);
    }
  }

  @Test
  void shouldKeepSeparateFencesForClientIdsWithSameKey() {
    admitPublish(7, 5, 5);
    keySuffix = 2;

    assertThat(admitPublish(7, 2, 2)).isEqualTo(ACCEPT_AND_RAISE_FENCE);

    for (byte[] changes : new byte[][] {log.toByteArray(), state.takeSnapshot()}) {
      StreamShardState restored = new StreamShardState(TopicTemplate.NONE);
      restored.apply(ByteBuffer.wrap(changes));
      ClientFences fences = restored.getClientFences();
      long epoch = 2 * EPOCH_STEP + sessionShardIndex;

      assertThat(fences.checkPublish(7, 1, epoch, epoch)).isEqualTo(SUPERSEDED);
      assertThat(fences.checkPublish(7, 2, epoch, epoch)).isEqualTo(ACCEPT);
      assertThat(fences.checkPublish(7, 2, epoch - EPOCH_STEP, epoch)).isEqualTo(SUPERSEDED);
    }
  }

  @Test
  void shouldApplyFenceOfEarlierReleaseWithoutKeySuffix() {
    long epoch = 5 * EPOCH_STEP + sessionShardIndex;
    WireWriter change =
        StateChanges.startChange(LegacyChanges.UNSUFFIXED_FENCE, epoch, new WireWriter())
            .writeUnsignedVarint(epoch)
            .writeLong(7);

    state.apply(ByteBuffer.wrap(change.toByteArray()));

    assertThat(admitPublish(7, 2, 2)).isEqualTo(SUPERSEDED);
    assertThat(admitPublish(7, 5, 5)).isEqualTo(ACCEPT);
  }
}
