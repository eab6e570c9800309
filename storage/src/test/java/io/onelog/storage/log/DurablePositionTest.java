package io.onelog.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.storage.LogStore;
import io.onelog.storage.StorageConfig;
import io.onelog.storage.TestEntry;
import io.onelog.testkit.SimulatedDisk;
import io.onelog.testkit.SimulatedProcess;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Recovery against a position that was recorded outside the store. */
class DurablePositionTest {
  private static final StorageConfig CONFIG = StorageConfig.SMALL;

  private final StoreFixture fixture = new StoreFixture(1, _ -> {});
  private final LogStore store = fixture.start(CONFIG);

  @Test
  void shouldFlagOlderCopyDurably() throws IOException {
    SimulatedDisk.Image copy = fixture.getDisk().copyImage();
    long position = appendDurably();
    fixture.losePower();
    fixture.getDisk().restoreImage(copy);

    assertThat(reopenStore(CONFIG, position).isDamaged()).isTrue();
    assertThat(reopenStore(CONFIG, 0).isDamaged()).isTrue();
  }

  @Test
  void shouldNotFlagIntactStoreWhoseWalWasResized() throws IOException {
    long position = appendDurably();
    StorageConfig resized = CONFIG.withSizes(2 * CONFIG.walBytes(), CONFIG.segmentBytes());

    assertThat(reopenStore(resized, position).isDamaged()).isFalse();
    assertThat(reopenStore(resized, position).isDamaged()).isFalse();
  }

  private long appendDurably() {
    store.openLog(new ShardId(1, 0)).append(new TestEntry(1, 1, 0, 1, 0, 10).encode());
    fixture.runUntilIdle();
    return store.getDurablePosition();
  }

  private LogStore reopenStore(StorageConfig config, long minPosition) throws IOException {
    fixture.losePower();
    SimulatedProcess process = fixture.startProcess();
    return SingleLoopStore.open(
        process.getEnvironment(), process.getFileSystem(), config, minPosition);
  }
}
