package io.onelog.tiering.backup;

import static java.util.Objects.requireNonNull;

import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.remote.ReplicaImage;
import io.onelog.replication.remote.UploadableLog;
import io.onelog.storage.Entry;
import io.onelog.tiering.access.StoreClient;
import io.onelog.tiering.layout.BackupKeys;
import io.onelog.tiering.layout.ShardDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Writes the backups of one leadership, one at a time. A backup deletes the earlier ones only once
 * its own head is verified, so the store always has a complete one.
 */
public final class ShardBackupWriter {
  private final EventLoop loop;
  private final StoreClient client;
  private final UploadableLog log;
  private final ShardDirectory directory;
  private final LongSupplier sequences;

  private BackupObject.@Nullable LogExtent lastExtent;
  private String lastPrefix = "";
  private long remoteStartOffset;

  /** The commit index that the next backup must reach, or 0 until {@link #prepareBackup}. */
  private long requiredIndex;

  private long requiredAtMillis;

  /** As it was before {@link #requiredIndex} was read. */
  private @Nullable StreamInfo stream;

  /** {@code sequences} ascends during the epoch of {@code log}. */
  public ShardBackupWriter(
      EventLoop loop,
      StoreClient client,
      UploadableLog log,
      ShardDirectory directory,
      LongSupplier sequences) {
    this.loop = loop;
    this.client = client;
    this.log = log;
    this.directory = directory;
    this.sequences = sequences;
  }

  /** Returns the offset at or below which the latest backup needs no range, as far as is known. */
  public long getRemoteStartOffset() {
    return remoteStartOffset;
  }

  /** Asks for a current snapshot, and returns whether {@link #writeBackup} may follow. */
  public boolean prepareBackup(StreamInfo currentStream) {
    if (requiredIndex == 0) {
      stream = currentStream;
      requiredIndex = log.getCommitIndex();
      requiredAtMillis = BackupObject.readBackupTime(loop.getClock());
    }
    if (log.getSnapshotIndex() < requiredIndex) {
      log.requestSnapshot();
      return false;
    }
    return true;
  }

  /** {@code onEnded} gets false if the disk could not supply the log, or the leadership ended. */
  public void writeBackup(Consumer<Boolean> onEnded, Consumer<IOException> onFailure) {
    Attempt attempt = new Attempt(requireNonNull(stream), requiredAtMillis, onEnded, onFailure);
    boolean isUnchanged = lastExtent != null && lastExtent.snapshotIndex() >= requiredIndex;
    requiredIndex = 0;
    // A deposed leader would give the current time to a log that lacks later commits.
    log.confirmLeadership(
        isConfirmed -> {
          if (!isConfirmed) {
            loop.execute(() -> onEnded.accept(false));
          } else if (isUnchanged) {
            attempt.writeHead(lastPrefix, requireNonNull(lastExtent), remoteStartOffset);
          } else {
            log.readImage(attempt::writeSnapshot);
          }
        });
  }

  private final class Attempt {
    private final StreamInfo stream;
    private final long timeMillis;
    private final Consumer<Boolean> onEnded;
    private final Consumer<IOException> onFailure;
    private final String prefix =
        BackupKeys.formatBackupPrefix(
            directory,
            client.getMonitor().getOwnerGeneration(),
            log.getEpoch(),
            sequences.getAsLong());

    private long startOffset;
    private int partCount;

    Attempt(
        StreamInfo stream,
        long timeMillis,
        Consumer<Boolean> onEnded,
        Consumer<IOException> onFailure) {
      this.stream = stream;
      this.timeMillis = timeMillis;
      this.onEnded = onEnded;
      this.onFailure = onFailure;
    }

    void writeSnapshot(@Nullable ReplicaImage image) {
      if (image == null) {
        onEnded.accept(false);
        return;
      }
      startOffset = image.endOffset();
      writeObject(
          prefix + BackupKeys.SNAPSHOT_NAME,
          new BackupObject.Part(image.snapshot().state()),
          () -> copyEntries(image, image.firstIndex()));
    }

    private void copyEntries(ReplicaImage image, long index) {
      if (!log.isLeader()) {
        onEnded.accept(false);
      } else if (index <= image.snapshot().index()) {
        log.readEntries(index, entries -> writeEntries(image, entries));
      } else {
        writeHead(
            prefix,
            new BackupObject.LogExtent(
                image.firstIndex(),
                startOffset,
                image.findFirstReadableOffset(startOffset),
                image.snapshot().index(),
                image.endOffset(),
                image.epochHistory(),
                partCount),
            image.remoteIndex().startOffset());
      }
    }

    private void writeEntries(ReplicaImage image, @Nullable ByteBuffer entries) {
      if (entries == null) {
        onEnded.accept(false);
        return;
      }
      Entry entry = new Entry().wrap(entries, entries.position());
      if (partCount == 0) {
        startOffset = entry.getBaseOffset();
      }
      int length = entry.getLength();
      while (length < entries.remaining() && entry.getIndex() < image.snapshot().index()) {
        length += entry.wrap(entries, entries.position() + length).getLength();
      }
      byte[] bytes = new byte[length];
      entries.get(entries.position(), bytes);
      long nextIndex = entry.getIndex() + 1;
      writeObject(
          prefix + BackupKeys.formatEntriesName(partCount++),
          new BackupObject.Part(bytes),
          () -> copyEntries(image, nextIndex));
    }

    void writeHead(String backupPrefix, BackupObject.LogExtent extent, long newRemoteStartOffset) {
      String key = backupPrefix + BackupKeys.formatHeadName(timeMillis);
      writeObject(
          key,
          new BackupObject.ShardHead(
              timeMillis, stream.withShards(List.of()), stream.getShardCount(), extent),
          () -> {
            lastExtent = extent;
            lastPrefix = backupPrefix;
            remoteStartOffset = newRemoteStartOffset;
            deleteEarlierBackups(key);
          });
    }

    private void deleteEarlierBackups(String headKey) {
      Predicate<String> isObsolete =
          key ->
              key.compareTo(lastPrefix) < 0
                  || (key.startsWith(lastPrefix + BackupKeys.HEAD_NAME)
                      && key.compareTo(headKey) < 0);
      client.deleteSelectedObjects(
          BackupKeys.formatShardPrefix(directory),
          isObsolete,
          () -> onEnded.accept(true),
          onFailure);
    }

    private void writeObject(String key, BackupObject object, Runnable onVerified) {
      client.compute(
          object::encode,
          bytes -> client.putVerifiedObject(key, List.of(bytes), onVerified, onFailure),
          onFailure);
    }
  }
}
