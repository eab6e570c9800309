package io.onelog.storage.log;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.disk.DiskFile;
import io.onelog.core.disk.FileSystem;
import io.onelog.core.disk.IoExecutor;
import io.onelog.storage.Snapshot;
import io.onelog.storage.log.LogChange.SetSnapshot;
import io.onelog.storage.segment.DataPaths;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores each snapshot in a new file, which a record in the write-ahead log then makes current. */
final class SnapshotFiles {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotFiles.class);

  private final StoreLoop loop;
  private final Disk disk;
  private final FileSystem fileSystem;
  private final Journal journal;
  private final IoExecutor executor;
  private final Counter damagedCounter;

  SnapshotFiles(Environment environment, Journal journal, IoExecutor executor) {
    this.loop = journal.getLoop();
    this.disk = loop.getDisk();
    this.fileSystem = disk.getFileSystem();
    this.journal = journal;
    this.executor = executor;
    damagedCounter = environment.metrics().counter("onelog.storage.snapshot.damaged");
  }

  void writeSnapshot(LogState log, long index, List<byte[]> parts, Consumer<Boolean> callback) {
    long fileId = journal.getState().getFiles().allocateFileId();
    String path = DataPaths.getSnapshotPath(log.getShardId(), fileId);
    Runnable discard =
        () -> {
          disk.deleteFile(path);
          callback.accept(false);
        };
    loop.submit(
        executor,
        () -> writeFile(path, parts),
        written -> {
          if (log.isDeleted()) {
            discard.run();
            return;
          }
          journal.applyChange(log.getShardId(), new SetSnapshot(index, fileId));
          journal.runWhenDurable(() -> callback.accept(true));
          journal.sync();
        },
        disk.handleWriteFailure(discard));
  }

  void readSnapshot(LogState log, Consumer<@Nullable Snapshot> callback) {
    SetSnapshot current = log.getSnapshot();
    if (current.equals(LogState.NO_SNAPSHOT)) {
      loop.execute(() -> completeRead(log, current, null, callback));
      return;
    }
    String path = DataPaths.getSnapshotPath(log.getShardId(), current.fileId());
    loop.submit(
        executor,
        () -> new Snapshot(current.index(), readFile(fileSystem, path)),
        snapshot -> completeRead(log, current, snapshot, callback),
        cause -> {
          if (log.getSnapshot().equals(current)) {
            damagedCounter.increment();
            LOG.warn("Snapshot {} is unreadable: {}", path, cause.toString());
          }
          completeRead(log, current, null, callback);
        });
  }

  private void completeRead(
      LogState log,
      SetSnapshot requested,
      @Nullable Snapshot snapshot,
      Consumer<@Nullable Snapshot> callback) {
    if (log.getSnapshot().equals(requested)) {
      callback.accept(snapshot);
    } else {
      readSnapshot(log, callback);
    }
  }

  private String writeFile(String path, List<byte[]> parts) throws IOException {
    try (DiskFile file = fileSystem.open(path, false)) {
      FileEnvelope.writeFile(file, parts);
      file.sync();
    }
    fileSystem.syncDirectory(DataPaths.SHARDS);
    return path;
  }

  static byte[] readFile(FileSystem fileSystem, String path) throws IOException {
    try (DiskFile file = fileSystem.openForReading(path, false)) {
      byte[] state = FileEnvelope.readPayload(path, file);
      if (state == null) {
        throw new IOException("the file's checksum is wrong");
      }
      return state;
    }
  }
}
