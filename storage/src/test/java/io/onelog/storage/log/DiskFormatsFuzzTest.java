package io.onelog.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.onelog.core.ShardId;
import io.onelog.core.codec.DecodeException;
import io.onelog.core.codec.RecordCodec;
import io.onelog.storage.IoClass;
import io.onelog.storage.ShardLog;
import io.onelog.storage.StorageConfig;
import io.onelog.storage.TestCallbacks;
import io.onelog.storage.TestCallbacks.Entries;
import io.onelog.storage.TestCallbacks.ReadResult;
import io.onelog.storage.TestEntry;
import io.onelog.testkit.SimulatedDisk;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.params.provider.MethodSource;

/** Damaged files may cost entries, but never crash recovery or yield a wrong entry. */
class DiskFormatsFuzzTest {
  private static final ShardId SHARD = new ShardId(1, 0);
  private static final List<TestEntry> ENTRIES = TestEntry.createSequence(1, 1, 0, 100, 1_000);
  private static final SimulatedDisk.Image IMAGE = createImage();

  /** A file number, a position and a value. */
  private static final int MUTATION_BYTES = 6;

  static Stream<byte[]> createSeeds() {
    return IntStream.range(0, IMAGE.files().size())
        .mapToObj(fileIndex -> new byte[] {(byte) fileIndex, 0, 0, 0, 9, 1});
  }

  @MethodSource("createSeeds")
  @FuzzTest(maxDuration = "1m")
  void shouldServeOnlyIntactEntriesFromDamagedFiles(byte[] mutations) {
    StoreFixture fixture = new StoreFixture(1, _ -> {});
    fixture
        .getDisk()
        .restoreImage(mutateImage(ByteBuffer.wrap(mutations == null ? new byte[0] : mutations)));

    ShardLog log = fixture.start(StorageConfig.SMALL).openLog(SHARD);

    for (TestEntry expected : ENTRIES) {
      ReadResult result =
          fixture.awaitResult(
              done ->
                  log.readByOffset(
                      expected.baseOffset(), 0, IoClass.HISTORICAL, TestCallbacks.adaptRead(done)));
      if (result instanceof Entries entries) {
        assertThat(entries.bytes()).isEqualTo(TestEntry.encodeAll(List.of(expected)));
      }
    }
  }

  /** Reaches the decoders that a checksum otherwise shields. */
  @MethodSource("createSeeds")
  @FuzzTest(maxDuration = "1m")
  void shouldDecodeOrReportMalformedRecords(byte[] input) {
    for (Class<?> type : List.of(Manifest.class, LogChange.class)) {
      Throwable failure =
          Assertions.catchThrowable(
              () -> RecordCodec.of(type).decode(input == null ? new byte[0] : input));
      if (failure != null) {
        assertThat(failure).isInstanceOf(DecodeException.class);
      }
    }
  }

  private static SimulatedDisk.Image mutateImage(ByteBuffer mutations) {
    Map<String, byte[]> files = new TreeMap<>(IMAGE.files());
    List<String> paths = List.copyOf(files.keySet());
    while (mutations.remaining() >= MUTATION_BYTES) {
      String path = paths.get(Math.floorMod(mutations.get(), paths.size()));
      byte[] contents = files.get(path).clone();
      int position = Math.floorMod(mutations.getInt(), contents.length + 1);
      byte mask = mutations.get();
      if (mask == 0 || position == contents.length) {
        contents = Arrays.copyOf(contents, position);
      } else {
        contents[position] ^= mask;
      }
      files.put(path, contents);
    }
    return new SimulatedDisk.Image(files, IMAGE.directories());
  }

  private static SimulatedDisk.Image createImage() {
    StoreFixture fixture = new StoreFixture(1, _ -> {});
    ShardLog log = fixture.start(StorageConfig.SMALL).openLog(SHARD);
    for (TestEntry entry : ENTRIES) {
      log.append(entry.encode());
      fixture.runUntilIdle();
    }
    fixture.losePower();
    return fixture.getDisk().copyImage();
  }
}
