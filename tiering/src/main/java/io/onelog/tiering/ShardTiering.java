package io.onelog.tiering;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.SegmentConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.capacity.HeapShare;
import io.onelog.replication.remote.RemoteRange;
import io.onelog.replication.remote.UploadableLog;
import io.onelog.tiering.access.StoreClient;
import io.onelog.tiering.collection.MissingObjects;
import io.onelog.tiering.cut.CutParticipant;
import io.onelog.tiering.cut.ShardCut;
import io.onelog.tiering.layout.RangeEncoder;
import io.onelog.tiering.layout.RangeFinder;
import io.onelog.tiering.layout.ShardDirectory;
import io.onelog.tiering.upload.RangeUpload;
import io.onelog.transport.Messenger;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Schedules the uploads, backups and collections of the shards that one loop leads. No write waits
 * for it. Shards take turns, within a limit on the tasks and on the bytes that they hold in memory.
 */
public final class ShardTiering {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardTiering.class);
  private static final Duration MAX_TICK_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_TASK_COUNT = 8;
  private static final Duration MAX_BACKUP_DELAY = Duration.ofMinutes(3);

  /** With more than this part of a range pending, an upload precedes a backup. */
  private static final int BACKUP_RANGE_DIVISOR = 16;

  /** The consecutive failures of one kind of task that make a problem. */
  private static final int LASTING_FAILURE_COUNT = 3;

  private static final int MIN_LARGE_SNAPSHOT_BYTES = 1 << 20;

  /** A backup holds three copies of its snapshot, so a node has one with a large snapshot. */
  private static final class LargeBackup {
    final AtomicBoolean isRunning = new AtomicBoolean();
  }

  private final EventLoop loop;
  private final LargeBackup largeBackup;
  private final TieringServiceConfig config;
  private final StoreClient client;
  private final RangeFinder finder;
  private final MetadataView view;
  private final Supplier<List<UploadableLog>> logs;
  private final Supplier<RangeEncoder> encoders;
  private final CutParticipant cuts;
  private final Counter uploadedRanges;
  private final Counter uploadedBytes;
  private final Counter failures;
  private final FailureStreak uploadFailures = new FailureStreak("an upload");
  private final FailureStreak collectionFailures = new FailureStreak("a collection");
  private final FailureStreak backupFailures = new FailureStreak("a backup");

  /** The shard that has waited longest for a task comes first. */
  private final SequencedMap<UploadableLog, LedShard> shards = new LinkedHashMap<>();

  private int taskCount;
  private long uploadingBytes;
  private long pausedUntilNanos;
  private volatile TieringReport report = new TieringReport(null, 0, 0, List.of(), 0);

  /** Starts the timer. {@code logs} supplies the current leaderships. */
  public ShardTiering(
      Environment environment,
      TieringServiceConfig config,
      StoreClient client,
      RangeFinder finder,
      MetadataView view,
      Messenger messenger,
      Supplier<List<UploadableLog>> logs,
      Supplier<RangeEncoder> encoders) {
    this.loop = environment.loop();
    largeBackup = environment.getShared(LargeBackup.class, LargeBackup::new);
    this.config = config;
    this.client = client;
    this.finder = finder;
    this.view = view;
    this.logs = logs;
    this.encoders = encoders;
    cuts =
        new CutParticipant(
            environment,
            messenger,
            () -> {
              updateShards();
              return listCuts();
            },
            this::startTasks);
    uploadedRanges = environment.metrics().counter("onelog.tiering.uploaded.ranges");
    uploadedBytes = environment.metrics().counter("onelog.tiering.uploaded.bytes");
    failures = environment.metrics().counter("onelog.tiering.failures");
    loop.schedulePeriodic(
        Collections.min(List.of(MAX_TICK_INTERVAL, config.uploadInterval())), this::onTick);
  }

  /** Returns the state as of the last tick. Thread-safe. */
  public TieringReport getReport() {
    return report;
  }

  private void updateShards() {
    long nowNanos = loop.getMonotonicNanos();
    for (LedShard shard : List.copyOf(shards.values())) {
      if (!shard.log.isLeader() || findStream(shard.log) == null) {
        shard.cut.cancelPreparation();
        shards.remove(shard.log);
      } else if (findUndeletedStream(shard.log) == null) {
        shard.cut.cancelPreparation();
      }
    }
    logs.get().forEach(log -> addShard(log, nowNanos));
  }

  private List<ShardCut> listCuts() {
    return shards.values().stream()
        .filter(shard -> findUndeletedStream(shard.log) != null)
        .map(shard -> shard.cut)
        .toList();
  }

  private void onTick() {
    long nowNanos = loop.getMonotonicNanos();
    updateShards();
    cuts.expireRequests(listCuts());
    long pendingBytes = 0;
    long maxWaitNanos = 0;
    long maxBackupAgeNanos = 0;
    List<String> missingKeys = new ArrayList<>();
    String backupProblem = null;
    for (LedShard shard : shards.values()) {
      shard.measurePendingRecords(nowNanos);
      shard.expandOldestManifest();
      if (!client.getMonitor().mayUpload()) {
        shard.unusableAtNanos = nowNanos;
      } else if (nowNanos - Math.max(shard.backedUpAtNanos, shard.unusableAtNanos)
          > config.getBackupInterval().plus(MAX_BACKUP_DELAY).toNanos()) {
        backupProblem = "the backup of shardId=" + shard.log.getShardId() + " is overdue";
      }
      maxBackupAgeNanos = Math.max(maxBackupAgeNanos, nowNanos - shard.backedUpAtNanos);
      pendingBytes += shard.getPendingBytes();
      maxWaitNanos = Math.max(maxWaitNanos, shard.getWaitNanos(nowNanos));
      missingKeys.addAll(shard.collector.getMissingObjects().listKeys());
    }
    if (pendingBytes == 0) {
      uploadFailures.clearFailures();
    }
    if (shards.isEmpty()) {
      backupFailures.clearFailures();
      collectionFailures.clearFailures();
    }
    report =
        new TieringReport(
            Stream.of(uploadFailures, backupFailures, collectionFailures)
                .filter(FailureStreak::isLasting)
                .findFirst()
                .map(FailureStreak::getProblem)
                .orElse(backupProblem),
            pendingBytes,
            Math.max(0, Duration.ofNanos(maxWaitNanos).minus(config.uploadInterval()).toMillis()),
            missingKeys,
            Duration.ofNanos(maxBackupAgeNanos).toMillis());
    startTasks();
  }

  /** Returns null for a stream that has nothing in the store, or whose last backups must stay. */
  private @Nullable StreamInfo findStream(UploadableLog log) {
    return log.needsLastBackup()
        ? view.getMetadata().getStoredStream(log.getShardId().streamId())
        : findUndeletedStream(log);
  }

  private @Nullable StreamInfo findUndeletedStream(UploadableLog log) {
    StreamInfo stream = view.getMetadata().getStoredStream(log.getShardId().streamId());
    boolean hasCuts = client.getActiveVersion().isAtLeast(ClusterVersion.V4);
    return stream != null && (hasCuts ? stream.isInCuts() : stream.isBackedUp()) ? stream : null;
  }

  private void addShard(UploadableLog log, long nowNanos) {
    if (shards.containsKey(log) || findStream(log) == null) {
      return;
    }
    ShardDirectory directory = ShardDirectory.find(view.getMetadata(), log.getShardId());
    if (directory != null) {
      LedShard shard =
          new LedShard(
              loop,
              log,
              directory,
              client,
              finder,
              loop.getRandom().nextInt(Integer.MAX_VALUE),
              () -> findUndeletedStream(log),
              config.uploadInterval().dividedBy(2));
      shard.collectAtNanos =
          nowNanos + loop.getRandom().nextLong(config.collectionInterval().toNanos());
      shard.backUpAtNanos =
          nowNanos + loop.getRandom().nextLong(config.uploadInterval().toNanos() / 2);
      shard.backedUpAtNanos = nowNanos;
      shards.put(log, shard);
    }
  }

  private void startTasks() {
    long nowNanos = loop.getMonotonicNanos();
    if (!client.getMonitor().mayUpload() || nowNanos < pausedUntilNanos) {
      return;
    }
    int maxTaskCount = uploadFailures.isLasting() ? 1 : MAX_TASK_COUNT;
    for (LedShard shard : List.copyOf(shards.values())) {
      if (taskCount >= maxTaskCount || uploadingBytes >= config.rangeBytes()) {
        return;
      }
      StreamInfo stream = findStream(shard.log);
      if (stream == null
          || shard.isBusy
          || nowNanos < shard.retryAtNanos
          || !shard.log.canCommit()) {
        continue;
      }
      if (!stream.isSealed()
          && nowNanos >= shard.collectAtNanos
          && client.getMonitor().mayDelete()) {
        startCollection(shard);
      } else if (isBackupDue(shard, nowNanos) && needsUploadBeforeBackup(shard)) {
        shard.hasUploadedForBackup = true;
        startUpload(shard, nowNanos);
      } else if (!tryStartBackup(shard, stream, nowNanos) && isUploadDue(shard, nowNanos)) {
        shard.measurePendingRecords(nowNanos);
        if (shard.getPendingBytes() > 0) {
          startUpload(shard, nowNanos);
        }
      }
      startRecheckIfDue(shard, stream, nowNanos);
    }
  }

  /** A backup copies the entries that no range holds, so it waits for a backlog of uploads. */
  private boolean isBackupDue(LedShard shard, long nowNanos) {
    boolean isAwaited =
        (shard.cut.needsBackup() || shard.log.needsLastBackup())
            && nowNanos >= shard.retryBackupAtNanos;
    return (isAwaited || nowNanos >= shard.backUpAtNanos)
        && shard.getPendingBytes() <= 2L * config.rangeBytes();
  }

  /** A backup's copy of entries is redundant once they are uploaded. */
  private boolean needsUploadBeforeBackup(LedShard shard) {
    if (shard.hasUploadedForBackup) {
      return false;
    }
    shard.measurePendingRecords(loop.getMonotonicNanos());
    return shard.getPendingBytes() > config.rangeBytes() / BACKUP_RANGE_DIVISOR;
  }

  /** Starts a backup that is due and prepared, unless it must wait for another large one. */
  private boolean tryStartBackup(LedShard shard, StreamInfo stream, long startNanos) {
    if (!isBackupDue(shard, startNanos) || !shard.backupWriter.prepareBackup(stream)) {
      return false;
    }
    long reservedBytes = shard.log.getSnapshotBytes();
    boolean isLarge =
        reservedBytes
            > Math.max(
                MIN_LARGE_SNAPSHOT_BYTES,
                HeapShare.STORAGE_CACHES.computeSmallestBytes(
                    view.getMetadata(), NodeRole.STORAGE));
    if (isLarge && !largeBackup.isRunning.compareAndSet(false, true)) {
      return false;
    }
    beginTask(shard, reservedBytes);
    Consumer<Boolean> onEnded =
        isWritten -> {
          if (isWritten) {
            shard.backedUpAtNanos = startNanos;
            shard.hasUploadedForBackup = false;
            backupFailures.clearFailures();
          } else {
            shard.retryBackupAtNanos = loop.getMonotonicNanos() + config.checkInterval().toNanos();
          }
          shard.backUpAtNanos =
              isWritten
                  ? Math.max(
                      startNanos + config.getBackupInterval().toNanos(),
                      loop.getMonotonicNanos() + config.uploadInterval().toNanos())
                  : shard.retryBackupAtNanos;
          if (isLarge) {
            largeBackup.isRunning.set(false);
          }
          endTask(shard, reservedBytes);
        };
    shard.backupWriter.writeBackup(
        onEnded,
        cause -> {
          backupFailures.addFailure(cause);
          onEnded.accept(false);
        });
    return true;
  }

  private boolean isUploadDue(LedShard shard, long nowNanos) {
    return shard.getPendingBytes() > 0
        && (shard.getWaitNanos(nowNanos) >= config.uploadInterval().toNanos()
            || shard.getPendingBytes() >= getTargetBytes(shard)
            || shard.log.isBlockedByFullDisks());
  }

  private long getTargetBytes(LedShard shard) {
    StreamInfo stream = view.getMetadata().getStoredStream(shard.log.getShardId().streamId());
    long segmentBytes =
        stream == null ? SegmentConfig.NODE_SIZE_BYTES : stream.config().segments().sizeBytes();
    return segmentBytes > 0 ? Math.min(segmentBytes, config.rangeBytes()) : config.rangeBytes();
  }

  private void startUpload(LedShard shard, long startNanos) {
    long targetBytes = getTargetBytes(shard);
    long reservedBytes = Math.min(targetBytes, shard.getPendingBytes());
    long commitIndex = shard.log.getCommitIndex();
    beginTask(shard, reservedBytes);
    RangeUpload.Listener listener =
        new RangeUpload.Listener() {
          @Override
          public void onCommitted(RemoteRange range) {
            uploadedRanges.increment();
            uploadedBytes.increment((double) range.entries().sizeBytes());
            uploadFailures.clearFailures();
            if (range.entries().lastIndex() >= commitIndex) {
              shard.onCaughtUp(startNanos);
            }
            shard.measurePendingRecords(loop.getMonotonicNanos());
            endTask(shard, reservedBytes);
          }

          @Override
          public void onAbandoned() {
            shard.retryAtNanos = loop.getMonotonicNanos() + config.checkInterval().toNanos();
            endTask(shard, reservedBytes);
          }

          @Override
          public void onStoreFailed(IOException cause) {
            uploadFailures.addFailure(cause);
            pausedUntilNanos = loop.getMonotonicNanos() + config.checkInterval().toNanos();
            endTask(shard, reservedBytes);
          }
        };
    new RangeUpload(
            client,
            shard.log,
            shard.directory,
            encoders.get(),
            shard::takeSequence,
            targetBytes,
            config.manifestRangeCount(),
            listener)
        .start();
  }

  private void startCollection(LedShard shard) {
    beginTask(shard, 0);
    Runnable onEnded =
        () -> {
          shard.collectAtNanos = loop.getMonotonicNanos() + config.collectionInterval().toNanos();
          endTask(shard, 0);
        };
    shard.collector.collectObjects(
        () -> {
          collectionFailures.clearFailures();
          onEnded.run();
        },
        cause -> {
          collectionFailures.addFailure(cause);
          onEnded.run();
        });
  }

  private void startRecheckIfDue(LedShard shard, StreamInfo stream, long nowNanos) {
    if (shard.isBusy || stream.isSealed() || nowNanos < shard.recheckAtNanos) {
      return;
    }
    shard.recheckAtNanos = nowNanos + config.checkInterval().toNanos();
    MissingObjects missing = shard.collector.getMissingObjects();
    if (!missing.listKeys().isEmpty()) {
      beginTask(shard, 0);
      // The next collection reports a lasting failure.
      missing.recheckObjects(() -> endTask(shard, 0), _ -> endTask(shard, 0));
    }
  }

  private void beginTask(LedShard shard, long reservedBytes) {
    shard.isBusy = true;
    shards.putLast(shard.log, shard);
    taskCount++;
    uploadingBytes += reservedBytes;
  }

  private void endTask(LedShard shard, long reservedBytes) {
    shard.isBusy = false;
    taskCount--;
    uploadingBytes -= reservedBytes;
    startTasks();
  }

  /** The failures of one kind of task since its last success. */
  private final class FailureStreak {
    private final String subject;
    private int failureCount;
    private String lastCause = "";

    FailureStreak(String subject) {
      this.subject = subject;
    }

    void addFailure(IOException cause) {
      failures.increment();
      lastCause = cause.toString();
      if (failureCount == 0) {
        LOGGER.warn(
            "The object store has failed {}, which will be repeated: {}", subject, lastCause);
      }
      failureCount = Math.min(LASTING_FAILURE_COUNT, failureCount + 1);
    }

    void clearFailures() {
      failureCount = 0;
    }

    boolean isLasting() {
      return failureCount == LASTING_FAILURE_COUNT;
    }

    @Nullable String getProblem() {
      return isLasting() ? subject + " keeps failing: " + lastCause : null;
    }
  }
}
