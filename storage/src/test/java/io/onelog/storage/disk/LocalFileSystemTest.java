package io.onelog.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.disk.DiskFile;
import io.onelog.core.disk.DiskFullException;
import io.onelog.core.disk.IoExecutor;
import io.onelog.storage.IoClass;
import io.onelog.storage.LogStore;
import io.onelog.storage.ShardLog;
import io.onelog.storage.StorageConfig;
import io.onelog.storage.TestCallbacks;
import io.onelog.storage.TestCallbacks.Entries;
import io.onelog.storage.TestCallbacks.ReadResult;
import io.onelog.storage.TestEntry;
import io.onelog.storage.log.SingleLoopStore;
import io.onelog.storage.segment.DataPaths;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class LocalFileSystemTest {
  private static final int BLOCK_SIZE = LocalFileSystem.BLOCK_SIZE;

  private final CallerThreadLoop loop = new CallerThreadLoop();
  @TempDir private Path directory;

  @Test
  void shouldRecognizeFullDiskInTranslatedLocale() throws IOException {
    assertThat(System.getenv("LANGUAGE")).as("set in this module's POM").isEqualTo("de");
    Path fullDevice = Path.of("/dev/full");
    try (var _ = LocalFileSystem.open(directory, loop);
        LocalFile file =
            new LocalFile(
                fullDevice, FileChannel.open(fullDevice, StandardOpenOption.WRITE), false)) {
      assertThatThrownBy(() -> file.write(ByteBuffer.allocate(1), 0))
          .isInstanceOf(DiskFullException.class);
    }
  }

  private LocalFileSystem fileSystem;

  @BeforeEach
  void openFileSystem() throws IOException {
    fileSystem = LocalFileSystem.open(directory.resolve("data"), loop);
  }

  @AfterEach
  void closeFileSystem() throws IOException {
    fileSystem.close();
  }

  @Test
  void shouldRefuseDirectoryThatIsInUse() {
    assertThatThrownBy(() -> LocalFileSystem.open(directory.resolve("data"), loop))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("already open");
  }

  @Test
  void shouldStopDirectReadAtUnalignedEndOfFile() throws IOException {
    fileSystem.replaceFile("file", ByteBuffer.allocate(BLOCK_SIZE + 10));
    try (DiskFile file = fileSystem.openForReading("file", true)) {
      assertThat(file.read(fileSystem.allocateAligned(4 * BLOCK_SIZE), 0))
          .isEqualTo(BLOCK_SIZE + 10);
    }
  }

  @Test
  void shouldExtendFileWithZerosWhenAllocating() throws IOException {
    try (DiskFile file = fileSystem.open("file", true)) {
      file.allocate(3 * BLOCK_SIZE);
    }
    assertThat(fileSystem.readFile("file")).isEqualTo(new byte[3 * BLOCK_SIZE]);
  }

  @Test
  void shouldTellFullDiskFromOtherFailures() {
    IOException ioError = new IOException("Input/output error");
    assertThat(LocalFile.classifyFailure(ioError, directory)).isSameAs(ioError);
    assertThat(LocalFile.classifyFailure(new IOException("No space left on device"), directory))
        .isInstanceOf(DiskFullException.class);
  }

  @Test
  void shouldRetryOpeningWhileFileDescriptorsAreExhausted() throws IOException {
    AtomicInteger attemptCount = new AtomicInteger();

    int successfulAttempt =
        OpenRetry.open(
            () -> {
              if (attemptCount.incrementAndGet() < 3) {
                throw new FileSystemException("file", null, "Too many open files");
              }
              return attemptCount.get();
            });

    assertThat(successfulAttempt).isEqualTo(3);
  }

  /** A link to itself makes each lookup below it fail with {@code ELOOP}, also for root. */
  @Test
  void shouldNotReportFailedLookupAsAbsence() throws IOException {
    Files.createSymbolicLink(directory.resolve("data/loop"), Path.of("loop"));

    assertThatThrownBy(() -> fileSystem.exists("loop/file"))
        .isInstanceOf(FileSystemException.class);
    assertThatThrownBy(() -> fileSystem.readFile("loop")).isInstanceOf(FileSystemException.class);
    assertThatThrownBy(() -> fileSystem.list("loop")).isInstanceOf(FileSystemException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {DataPaths.MANIFEST, DataPaths.WAL})
  void shouldNotReplaceStoreFileWhoseLookupFails(String path) throws IOException {
    Environment environment = new Environment(loop, new SimpleMeterRegistry());
    SingleLoopStore.open(environment, fileSystem, StorageConfig.SMALL).close();
    Path file = directory.resolve("data").resolve(path);
    Files.delete(file);
    Files.createSymbolicLink(file, file);

    assertThatThrownBy(() -> SingleLoopStore.open(environment, fileSystem, StorageConfig.SMALL))
        .hasMessageContaining(path);
    assertThat(Files.isSymbolicLink(file)).isTrue();
  }

  @Test
  void shouldDeleteDirectoryWithContents() throws IOException {
    fileSystem.createDirectories("a/b");
    fileSystem.replaceFile("a/b/file", ByteBuffer.allocate(1));
    assertThat(fileSystem.list("a/b")).containsExactly("file");

    fileSystem.delete("a");

    assertThat(fileSystem.list("")).containsExactly("lock");
    assertThatThrownBy(() -> fileSystem.openForReading("a", false))
        .isInstanceOf(NoSuchFileException.class);
  }

  @Test
  void shouldRunCallbacksOnLoopInSubmissionOrder() throws InterruptedException {
    IoExecutor executor = fileSystem.createExecutor("test");
    List<Object> outcomes = new ArrayList<>();
    IOException failure = new IOException("injected");

    executor.submit(() -> "first", outcomes::add, outcomes::add);
    executor.submit(
        () -> {
          throw failure;
        },
        outcomes::add,
        outcomes::add);
    loop.runUntil(() -> outcomes.size() == 2);

    assertThat(outcomes).containsExactly("first", failure);
  }

  @Test
  void shouldHoldLogStoreAcrossRestart() throws IOException, InterruptedException {
    Environment environment = new Environment(loop, new SimpleMeterRegistry());
    List<TestEntry> entries = TestEntry.createSequence(1, 1, 0, 300, 3000);
    try (LogStore store = SingleLoopStore.open(environment, fileSystem, StorageConfig.SMALL)) {
      ShardLog log = store.openLog(new ShardId(1, 0));
      entries.forEach(entry -> log.append(entry.encode()));
      store.sync();
      loop.runUntil(() -> log.getDurableIndex() == entries.size());
    }
    closeFileSystem();
    openFileSystem();

    try (LogStore store = SingleLoopStore.open(environment, fileSystem, StorageConfig.SMALL)) {
      ShardLog log = store.openLog(new ShardId(1, 0));
      for (TestEntry entry : entries) {
        List<ReadResult> results = new ArrayList<>();
        log.readByIndex(
            entry.index(), 0, IoClass.HISTORICAL, TestCallbacks.adaptRead(results::add));
        loop.runUntil(() -> !results.isEmpty());
        assertThat(results).containsExactly(new Entries(TestEntry.encodeAll(List.of(entry))));
      }
    }
  }
}
