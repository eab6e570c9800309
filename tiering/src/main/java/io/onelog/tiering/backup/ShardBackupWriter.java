package io.onelog.tiering.backup;

import static java.util.Objects.requireNonNull;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ShardRouting;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.remote.ReplicaImage;
import io.onelog.replication.remote.UploadableLog;
import io.onelog.tiering.access.StoreClient;
import io.onelog.tiering.layout.BackupKeys;
import io.onelog.tiering.layout.ShardDirectory;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the backups of one leadership, one at a time. A backup deletes the earlier ones only once
 * its own head is verified, so the store always has a complete one. Only a later cut deletes a
 * backup that a cut extends.
 */
public final class ShardBackupWriter {
  /**
   * A verified backup.
   *
   * @param remoteStartOffset it needs no range that ends at or below this offset
   * @param hasContent false if the stream's settings kept its latest records out of it
   * @param routing the backup has the hand-offs that are complete in it
   */
  public record Backup(
      String prefix,
      BackupObject.LogExtent extent,
      long remoteStartOffset,
      boolean hasContent,
      ShardRouting routing,
      long timeMillis,
      long writtenAtNanos) {
    public long getNextIndex() {
      return extent.snapshotIndex() + 1;
    }
  }

  private final EventLoop loop;
  private final StoreClient client;
  private final UploadableLog log;
  private final ShardDirectory directory;
  private final LongSupplier sequences;

  private @Nullable Backup latestBackup;

  /** A cut extends it, and may have no object in the store yet. */
  private @Nullable Backup reservedBackup;

  private long remoteStartOffset = -1;

  /** Whether this leadership's keys are known to follow all others of the shard. */
  private boolean isHistoryLatest;

  /** The index that the next backup must reach, or 0 until {@link #prepareBackup}. */
  private long requiredIndex;

  private long requiredAtMillis;

  /** As of {@link #requiredIndex}. */
  private long openSinceMillis;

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

  /**
   * Returns the offset at or below which the latest backup and cut need no range, or -1 while they
   * may be those of another history.
   */
  public long getRemoteStartOffset() {
    return remoteStartOffset;
  }

  /** Returns null if the latest backup lacks records that the stream's settings now include. */
  public @Nullable Backup getLatestBackup() {
    return latestBackup != null && (latestBackup.hasContent() || !log.isContentBackedUp())
        ? latestBackup
        : null;
  }

  public void setReservedBackup(@Nullable Backup backup) {
    reservedBackup = backup;
  }

  public long takeSequence() {
    return sequences.getAsLong();
  }

  /** Returns a writer of the objects under {@code prefix}. */
  public EntryCopier createCopier(
      String prefix, Runnable onUnreadable, Consumer<IOException> onFailure) {
    return new EntryCopier(client, log, prefix, onUnreadable, onFailure);
  }

  /** The store has all of the cut {@code cutName}, which extends {@code backup}. */
  public void deleteBackupsBeforeCut(Backup backup, String cutName) {
    remoteStartOffset = Math.max(remoteStartOffset, backup.remoteStartOffset());
    String firstKey = BackupKeys.formatCutPrefix(backup.prefix(), cutName, 0);
    client.deleteSelectedObjects(
        BackupKeys.formatShardPrefix(directory),
        key -> key.compareTo(firstKey) < 0,
        () -> {},
        _ -> {});
  }

  /** Asks for a current snapshot, and returns whether {@link #writeBackup} may follow. */
  public boolean prepareBackup(StreamInfo currentStream) {
    if (requiredIndex == 0) {
      stream = currentStream;
      requiredIndex = log.flushEntries();
      openSinceMillis =
          client.getActiveVersion().isAtLeast(ClusterVersion.V5)
              ? log.getOpenTransactionStartMillis()
              : 0;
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
    Backup latest = getLatestBackup();
    Backup unchanged = latest != null && latest.getNextIndex() > requiredIndex ? latest : null;
    requiredIndex = 0;
    if (isHistoryLatest) {
      attempt.start(unchanged, List.of());
    } else {
      client.listAllKeys(
          BackupKeys.formatShardPrefix(directory), keys -> attempt.start(null, keys), onFailure);
    }
  }

  private final class Attempt {
    private final StreamInfo stream;
    private final long timeMillis;
    private final Consumer<Boolean> onEnded;
    private final Consumer<IOException> onFailure;
    private final int generation = client.getMonitor().getOwnerGeneration();
    private final String prefix =
        BackupKeys.formatBackupPrefix(directory, generation, log.getEpoch(), sequences.getAsLong());

    private final EntryCopier copier;

    Attempt(
        StreamInfo stream,
        long timeMillis,
        Consumer<Boolean> onEnded,
        Consumer<IOException> onFailure) {
      this.stream = stream;
      this.timeMillis = timeMillis;
      this.onEnded = onEnded;
      this.onFailure = onFailure;
      copier = createCopier(prefix, () -> onEnded.accept(false), onFailure);
    }

    /** {@code earlierKeys} were in the store before this leadership wrote any. */
    void start(@Nullable Backup unchanged, List<String> earlierKeys) {
      // A deposed leader would give the current time to a log that lacks later commits.
      log.confirmLeadership(
          isConfirmed -> {
            if (!isConfirmed) {
              loop.execute(() -> onEnded.accept(false));
            } else if (earlierKeys.stream()
                .anyMatch(
                    key -> BackupKeys.isSinceEpoch(key, directory, generation, log.getEpoch()))) {
              client.getMonitor().supersedeGeneration(generation);
              loop.execute(() -> onEnded.accept(false));
            } else if (unchanged != null) {
              writeHead(
                  unchanged.prefix(),
                  unchanged.extent(),
                  unchanged.remoteStartOffset(),
                  unchanged.hasContent());
            } else {
              isHistoryLatest = true;
              log.readImage(this::writeSnapshot);
            }
          });
    }

    void writeSnapshot(@Nullable ReplicaImage image) {
      if (image == null) {
        onEnded.accept(false);
        return;
      }
      boolean hasContent = log.isContentBackedUp();
      Runnable writeHead =
          () ->
              writeHead(prefix, createExtent(image), image.remoteIndex().startOffset(), hasContent);
      copier.writePart(
          prefix + BackupKeys.SNAPSHOT_NAME,
          image.snapshot().state(),
          () -> {
            if (image.placeholders().hasRemaining()) {
              copier.writeEntries(image.placeholders(), image.snapshot().index(), writeHead);
            } else {
              copier.copyEntries(image.firstIndex(), image.snapshot().index(), writeHead);
            }
          });
    }

    private BackupObject.LogExtent createExtent(ReplicaImage image) {
      long startOffset = copier.getPartCount() == 0 ? image.endOffset() : copier.getStartOffset();
      return new BackupObject.LogExtent(
          image.firstIndex(),
          startOffset,
          image.findFirstReadableOffset(startOffset),
          image.snapshot().index(),
          image.endOffset(),
          image.epochHistory(),
          copier.getPartCount());
    }

    void writeHead(
        String backupPrefix,
        BackupObject.LogExtent extent,
        long newRemoteStartOffset,
        boolean hasContent) {
      String key = backupPrefix + BackupKeys.formatHeadName(timeMillis);
      copier.writeObject(
          key,
          new BackupObject.ShardHead(
              timeMillis,
              stream.withShards(List.of()).withSeal(null),
              stream.getShardCount(),
              extent,
              openSinceMillis),
          () -> {
            Backup written =
                new Backup(
                    backupPrefix,
                    extent,
                    newRemoteStartOffset,
                    hasContent,
                    stream.getRouting(),
                    timeMillis,
                    loop.getMonotonicNanos());
            latestBackup = written;
            String reservedPrefix = reservedBackup == null ? backupPrefix : reservedBackup.prefix();
            client.listAllKeys(
                BackupKeys.formatShardPrefix(directory),
                keys -> deleteEarlierBackups(written, key, reservedPrefix, keys),
                onFailure);
          });
    }

    private static boolean hasAllParts(Backup backup, Set<String> keys) {
      return keys.contains(backup.prefix() + BackupKeys.SNAPSHOT_NAME)
          && IntStream.range(0, backup.extent().partCount())
              .allMatch(
                  index -> keys.contains(backup.prefix() + BackupKeys.formatEntriesName(index)));
    }

    private void deleteEarlierBackups(
        Backup written, String headKey, String reservedPrefix, List<String> keys) {
      if (!hasAllParts(written, new HashSet<>(keys))) {
        // An idle shard would otherwise renew the head of this backup for ever.
        latestBackup = null;
        onFailure.accept(new IOException("an object of the backup " + headKey + " is missing"));
        return;
      }
      NavigableSet<String> keptPrefixes = new TreeSet<>(List.of(reservedPrefix));
      // A cluster version without cuts has abandoned the history of any that the store has.
      boolean hasCuts = client.getActiveVersion().isAtLeast(ClusterVersion.V4);
      keys.stream()
          .filter(key -> hasCuts && BackupKeys.isCutKey(key))
          .map(BackupKeys::getParentPrefix)
          .forEach(keptPrefixes::add);
      if (keptPrefixes.lower(written.prefix()) == null) {
        remoteStartOffset = Math.max(remoteStartOffset, written.remoteStartOffset());
      }
      Predicate<String> isObsolete =
          key ->
              BackupKeys.isHeadKey(key)
                  ? key.compareTo(headKey) < 0
                  : key.compareTo(written.prefix()) < 0
                      && !keptPrefixes.contains(BackupKeys.getParentPrefix(key));
      client.deleteSelectedObjects(
          BackupKeys.formatShardPrefix(directory),
          isObsolete,
          () -> {
            // A restore of the stream may follow at once, so nothing is deleted after this report.
            if (stream.isSealed()) {
              log.recordLastBackup(written.extent().endOffset());
            }
            onEnded.accept(true);
          },
          onFailure);
    }
  }
}
