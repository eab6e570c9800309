package io.onelog.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.onelog.core.ShardId;
import io.onelog.storage.Entry;
import io.onelog.storage.LogStore;
import io.onelog.storage.ShardLog;
import io.onelog.storage.StorageConfig;
import io.onelog.storage.TestEntry;
import io.onelog.storage.segment.DataPaths;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two loops, of which each owns the shard with its own index. */
class SharedStoreTest {
  private static final int PAYLOAD_BYTES = 1000;

  /** More than one lap of the ring. */
  private static final int MANY_ENTRIES = 300;

  private final StoreFixture fixture = new StoreFixture(1, _ -> {});
  private MultiLoopStore store;
  private ShardLog firstLog;
  private ShardLog secondLog;

  @BeforeEach
  void restart() {
    fixture.losePower();
    store = fixture.start(StorageConfig.SMALL, 2);
    firstLog = store.openLog(new ShardId(1, 0));
    secondLog = store.openLog(new ShardId(1, 1));
  }

  @Test
  void shouldShowEachLoopOnlyItsOwnShards() {
    fixture.runUntilIdle();
    restart();

    assertThat(store.views().getLast().getShardIds()).containsExactly(secondLog.getShardId());
    assertThatIllegalStateException()
        .isThrownBy(() -> store.views().getLast().openLog(firstLog.getShardId()))
        .withMessageContaining("another loop");
  }

  @Test
  void shouldGiveLogOfAnyGenerationToLoopOfItsShard() {
    ShardId logId = new ShardId(2, 1).toLogId(1);
    fixture.losePower();
    appendEntries(fixture.start(StorageConfig.SMALL, 3).views().get(1).openLog(logId), 1);
    fixture.runUntilIdle();

    fixture.losePower();
    LogStore view = fixture.start(StorageConfig.SMALL, 3).views().get(1);

    assertThat(view.getShardIds()).contains(logId);
    assertThat(view.openLog(logId).getLastIndex()).isOne();
  }

  @Test
  void shouldSyncOnceForSimultaneousRequests() {
    fixture.runUntilIdle();
    long syncCount = getTimerCount("onelog.storage.commit");

    appendEntries(firstLog, 1);
    store.views().getFirst().sync();
    appendEntries(secondLog, 1);
    store.views().getLast().sync();
    fixture.getSimulator().runFor(StorageConfig.SMALL.lazySyncDelay().dividedBy(2));

    assertThat(List.of(firstLog, secondLog)).allMatch(log -> log.getDurableIndex() == 1);
    assertThat(getTimerCount("onelog.storage.commit")).isEqualTo(syncCount + 1);
  }

  @Test
  void shouldNotOverwriteCheckpointedEntryThatStalledLoopReads() {
    appendEntries(firstLog, MANY_ENTRIES / 3);
    fixture.runUntilIdle();
    assertThat(getTimerCount("onelog.storage.checkpoint")).isEqualTo(1);

    checkCachedEntryWhileOtherLoopAppends();
  }

  @Test
  void shouldNotOverwriteNewEntryThatStalledLoopReads() {
    appendEntries(firstLog, 1);
    fixture.runUntilIdle();

    checkCachedEntryWhileOtherLoopAppends();
  }

  @Test
  void shouldStayDamagedUntilEveryLoopHasOpenedItsLogs() {
    fixture.deleteFile(DataPaths.WAL);
    restart();
    store.views().getFirst().clearDamaged();
    ShardId newShard = new ShardId(2, 0);
    assertThat(store.openLog(newShard).isDamaged()).isFalse();
    assertThat(store.openLog(new ShardId(2, 1)).isDamaged()).isTrue();
    fixture.runUntilIdle();
    restart();
    assertThat(store.views()).allMatch(LogStore::isDamaged);
    assertThat(store.openLog(newShard).isDamaged()).isFalse();

    store.views().getFirst().clearDamaged();
    appendEntries(firstLog, MANY_ENTRIES);
    fixture.runUntilIdle();
    restart();
    assertThat(store.views()).as("after a checkpoint").allMatch(LogStore::isDamaged);

    store.clearDamaged();
    fixture.runUntilIdle();
    restart();
    assertThat(store.views()).noneMatch(LogStore::isDamaged);
  }

  private void checkCachedEntryWhileOtherLoopAppends() {
    fixture.getLoops().getFirst().setStalled(true);
    Entry entry = new Entry();
    assertThat(firstLog.readCached(1, entry)).isTrue();
    ByteBuffer cachedBytes = entry.getBuffer().slice(entry.getPosition(), entry.getLength());

    for (int count = 0; count < MANY_ENTRIES; count += 10) {
      appendEntries(secondLog, 10);
      fixture.runUntilIdle();
    }
    assertThat(cachedBytes)
        .isEqualTo(TestEntry.encodeAll(TestEntry.createSequence(1, 1, 0, 1, PAYLOAD_BYTES)));

    fixture.getLoops().getFirst().setStalled(false);
    fixture.runUntil(() -> secondLog.getDurableIndex() == MANY_ENTRIES);
    assertThat(firstLog.readCached(1, entry)).isFalse();
  }

  private long getTimerCount(String name) {
    return fixture.getProcess().getEnvironment().metrics().timer(name).count();
  }

  private static void appendEntries(ShardLog log, int count) {
    TestEntry.createSequence(1, log.getLastIndex() + 1, log.getEndOffset(), count, PAYLOAD_BYTES)
        .forEach(entry -> log.append(entry.encode()));
  }
}
