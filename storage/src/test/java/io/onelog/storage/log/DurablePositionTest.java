package io.onelog.storage.log;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.core.disk.FileSystem;
import io.onelog.storage.LogStore;
import io.onelog.storage.StorageConfig;
import io.onelog.storage.TestEntry;
import io.onelog.testkit.SimulatedDisk;
import io.onelog.testkit.SimulatedProcess;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.ref.WeakReference;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recovery against a position that was recorded outside the store. */
class DurablePositionTest {
  private static final StorageConfig CONFIG = StorageConfig.SMALL;

  private final StoreFixture fixture = new StoreFixture(1, _ -> {});
  private final LogStore store = fixture.start(CONFIG);

  @Test
  void shouldFlagOlderCopyDurably() throws IOException {
    SimulatedDisk.Image copy = fixture.getDisk().copyImage();
    WalMark mark = appendDurably();
    fixture.losePower();
    fixture.getDisk().restoreImage(copy);

    assertThat(reopenStore(CONFIG, mark).isDamaged()).isTrue();
    assertThat(reopenStore(CONFIG, WalMark.NONE).isDamaged()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldFlagCopyWithGreaterPositionFromBeforeErasureOrRollback(boolean isErased)
      throws IOException {
    SimulatedDisk.Image shortCopy = fixture.getDisk().copyImage();
    WalMark longMark = appendDurably();
    SimulatedDisk.Image longCopy = fixture.getDisk().copyImage();
    fixture.losePower();
    if (isErased) {
      fixture.getDisk().erase();
    } else {
      fixture.getDisk().restoreImage(shortCopy);
    }
    WalMark currentMark = readMark(reopenStore(CONFIG, isErased ? WalMark.NONE : longMark));
    assertThat(currentMark.position()).isLessThan(longMark.position());
    fixture.losePower();
    fixture.getDisk().restoreImage(longCopy);

    assertThat(reopenStore(CONFIG, currentMark).isDamaged()).isTrue();
  }

  @Test
  void shouldNotFlagIntactStoreWhoseWalWasResized() throws IOException {
    WalMark mark = appendDurably();
    StorageConfig resized = CONFIG.withSizes(2 * CONFIG.walBytes(), CONFIG.segmentBytes());

    assertThat(reopenStore(resized, mark).isDamaged()).isFalse();
    assertThat(reopenStore(resized, mark).isDamaged()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldReleaseOldRingBeforeAllocatingResizedRing(boolean isRolledBack) throws IOException {
    SimulatedDisk.Image copy = fixture.getDisk().copyImage();
    WalMark mark = appendDurably();
    fixture.losePower();
    if (isRolledBack) {
      fixture.getDisk().restoreImage(copy);
    }
    SimulatedProcess process = fixture.startProcess();
    List<WeakReference<Object>> rings = new ArrayList<>();
    InvocationHandler handler =
        (_, method, arguments) -> {
          Object result =
              MethodHandles.lookup()
                  .unreflect(method)
                  .bindTo(process.getFileSystem())
                  .invokeWithArguments(arguments);
          if (result instanceof ByteBuffer buffer && buffer.capacity() >= CONFIG.walBytes()) {
            // The JVM does the same when direct memory is exhausted.
            System.gc();
            assertThat(rings).allMatch(ring -> ring.refersTo(null));
            rings.add(new WeakReference<>(buffer));
          }
          return result;
        };
    Class<?>[] types = {FileSystem.class};

    SingleLoopStore.open(
        process.getEnvironment(),
        (FileSystem) Proxy.newProxyInstance(getClass().getClassLoader(), types, handler),
        CONFIG.withSizes(2 * CONFIG.walBytes(), CONFIG.segmentBytes()),
        mark);

    assertThat(rings).hasSize(2);
  }

  private WalMark appendDurably() throws IOException {
    store.openLog(new ShardId(1, 0)).append(new TestEntry(1, 1, 0, 1, 0, 10).encode());
    fixture.runUntilIdle();
    return readMark(store);
  }

  private WalMark readMark(LogStore openStore) throws IOException {
    Manifest manifest = requireNonNull(Manifest.read(fixture.getProcess().getFileSystem()));
    return new WalMark(manifest.cursor().walId(), openStore.getDurablePosition());
  }

  private LogStore reopenStore(StorageConfig config, WalMark expectedMark) throws IOException {
    fixture.losePower();
    SimulatedProcess process = fixture.startProcess();
    return SingleLoopStore.open(
        process.getEnvironment(), process.getFileSystem(), config, expectedMark);
  }
}
