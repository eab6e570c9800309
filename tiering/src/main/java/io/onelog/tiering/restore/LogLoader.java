package io.onelog.tiering.restore;

import static io.onelog.core.Invariants.checkInvariant;

import io.onelog.core.disk.FileSystem;
import io.onelog.core.disk.IoExecutor;
import io.onelog.core.loop.EventLoop;
import io.onelog.storage.LogStore;
import io.onelog.storage.ShardLog;
import io.onelog.storage.Snapshot;
import io.onelog.storage.WriteCallback;
import io.onelog.tiering.backup.BackupObject;
import io.onelog.tiering.layout.BackupKeys;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Turns the downloaded backups of one loop's shards into logs, before the node joins a cluster. A
 * shard that a crash interrupts is loaded again from its beginning. A failure stops the node.
 */
public final class LogLoader {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private final EventLoop loop;
  private final LogStore store;
  private final FileSystem fileSystem;
  private final IoExecutor executor;
  private final Iterator<BackupObject.ShardHead> heads;
  private final Runnable onLoaded;

  public LogLoader(
      EventLoop loop,
      LogStore store,
      FileSystem fileSystem,
      IoExecutor executor,
      List<BackupObject.ShardHead> heads,
      Runnable onLoaded) {
    this.loop = loop;
    this.store = store;
    this.fileSystem = fileSystem;
    this.executor = executor;
    this.heads = heads.iterator();
    this.onLoaded = onLoaded;
  }

  /** Loads the remaining shards, and then runs {@code onLoaded}. */
  public void loadLogs() {
    if (!heads.hasNext()) {
      onLoaded.run();
      return;
    }
    BackupObject.ShardHead head = heads.next();
    ShardLog log = store.openLog(head.logId());
    readPart(
        head,
        BackupKeys.SNAPSHOT_NAME,
        state ->
            log.writeSnapshot(
                new Snapshot(head.snapshotIndex(), state),
                isWritten -> {
                  if (!isWritten) {
                    throw createWriteFailure(head);
                  }
                  log.reset(head.firstIndex(), head.startOffset(), head.epochHistory());
                  store.sync();
                  appendPart(head, log, 0);
                }));
  }

  private void appendPart(BackupObject.ShardHead head, ShardLog log, int partIndex) {
    if (partIndex == head.partCount()) {
      checkInvariant(
          log.getLastIndex() == head.snapshotIndex() && log.getEndOffset() == head.endOffset(),
          "lastIndex=%d and endOffset=%d do not match %s",
          log.getLastIndex(),
          log.getEndOffset(),
          head);
      log.setCommitPoint(head.snapshotIndex(), head.endOffset());
      store.sync();
      deleteHeadOnceDurable(head, log);
      return;
    }
    WriteCallback callback =
        new WriteCallback() {
          @Override
          public void onAppended(ByteBuffer entries) {
            loop.execute(() -> appendPart(head, log, partIndex + 1));
          }

          @Override
          public void onRejected() {
            throw createWriteFailure(head);
          }
        };
    readPart(
        head,
        BackupKeys.formatEntriesName(partIndex),
        entries -> log.appendBulk(ByteBuffer.wrap(entries), callback));
  }

  private void deleteHeadOnceDurable(BackupObject.ShardHead head, ShardLog log) {
    if (log.getDurableIndex() < head.snapshotIndex()) {
      loop.schedule(POLL_INTERVAL, () -> deleteHeadOnceDurable(head, log));
      return;
    }
    runTask(
        () -> {
          fileSystem.delete(RestoreFiles.formatPath(head.logId(), BackupKeys.HEAD_NAME));
          fileSystem.syncDirectory(RestoreFiles.DIRECTORY);
          return head;
        },
        _ -> loadLogs());
  }

  private void readPart(BackupObject.ShardHead head, String name, Consumer<byte[]> callback) {
    String path = RestoreFiles.formatPath(head.logId(), name);
    runTask(
        () -> RestoreFiles.readObject(fileSystem, BackupObject.Part.class, path).bytes(), callback);
  }

  private <T> void runTask(IoExecutor.Task<T> task, Consumer<T> callback) {
    executor.submit(
        task,
        loop::execute,
        callback,
        failure -> {
          throw new UncheckedIOException("cannot load the downloaded backup", failure);
        });
  }

  private static UncheckedIOException createWriteFailure(BackupObject.ShardHead head) {
    return new UncheckedIOException(
        new IOException(
            "cannot write the restored log of logId=" + head.logId() + "; is the disk full?"));
  }
}
