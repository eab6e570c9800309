package io.onelog.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.core.ShardId;
import io.onelog.storage.IoClass;
import io.onelog.storage.LogStore;
import io.onelog.storage.ShardLog;
import io.onelog.storage.StorageConfig;
import io.onelog.storage.TestCallbacks;
import io.onelog.storage.TestEntry;
import io.onelog.storage.segment.DataPaths;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recovery of a store whose reads fail. */
class UnreadableFileTest {
  private static final StorageConfig CONFIG = StorageConfig.SMALL;
  private static final int LOG_COUNT = 40;

  private final StoreFixture fixture = new StoreFixture(1, _ -> {});

  /**
   * The change of {@code walBytes} writes the logs into the manifest, so that it has several
   * sectors.
   */
  @BeforeEach
  void writeLogs() {
    LogStore store = fixture.start(CONFIG.withSizes(2 * CONFIG.walBytes(), CONFIG.segmentBytes()));
    for (int index = 0; index < LOG_COUNT; index++) {
      store.openLog(new ShardId(1, index)).append(new TestEntry(1, 1, 0, 1, 0, 10).encode());
    }
    fixture.runUntilIdle();
    fixture.losePower();
    fixture
        .start(CONFIG)
        .openLog(new ShardId(2, 0))
        .append(new TestEntry(1, 1, 0, 1, 0, 10).encode());
    fixture.runUntilIdle();
    fixture.losePower();
  }

  @Test
  void shouldIgnoreBadSectorThatRecoveryDoesNotNeed() {
    fixture
        .getDisk()
        .failReads(
            (path, position) ->
                path.equals(DataPaths.WAL) && position == CONFIG.walBytes() * 3L / 4);

    assertStoreIsIntact();
  }

  @Test
  void shouldUseSecondCopyOfManifest() {
    fixture
        .getDisk()
        .failReads((path, position) -> path.equals(DataPaths.MANIFEST) && position == 0);

    assertStoreIsIntact();
  }

  @ParameterizedTest
  @ValueSource(strings = {DataPaths.MANIFEST, DataPaths.WAL})
  void shouldNameUnreadableFileAndLoseNothing(String unreadablePath) {
    fixture.getDisk().failReads((path, _) -> path.equals(unreadablePath));
    assertThatThrownBy(() -> fixture.start(CONFIG))
        .hasStackTraceContaining("cannot read " + unreadablePath);
    fixture.losePower();

    fixture.getDisk().failReads((_, _) -> false);

    assertStoreIsIntact();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldFailOnlyIfRepairedEntriesStayUnreadable(boolean isRepairUnreadable) {
    ShardLog log = fixture.start(CONFIG).openLog(new ShardId(1, 0));
    ByteBuffer copy = TestEntry.encodeAll(List.of(new TestEntry(1, 1, 0, 1, 0, 10)));

    for (int round = 0; round < 40 && fixture.getFailures().isEmpty(); round++) {
      // A bad sector in every second repair is no failure of the disk.
      boolean isUnreadable = isRepairUnreadable || round % 2 == 0;
      fixture.getDisk().failReads((path, _) -> isUnreadable && path.endsWith(".segment"));
      log.repair(copy, TestCallbacks.adaptWrite(_ -> {}));
      fixture.runUntilIdle();
      log.readByIndex(1, 1, IoClass.REDELIVERY, TestCallbacks.adaptRead(_ -> {}));
      fixture.runUntilIdle();
    }

    assertThat(fixture.getFailures()).hasSize(isRepairUnreadable ? 1 : 0);
  }

  private void assertStoreIsIntact() {
    LogStore store = fixture.start(CONFIG);
    assertThat(store.isDamaged()).isFalse();
    assertThat(store.getShardIds())
        .hasSize(LOG_COUNT + 1)
        .allMatch(shardId -> store.openLog(shardId).getLastIndex() == 1);
  }
}
