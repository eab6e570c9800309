package io.onelog.tiering.restore;

import static io.onelog.core.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.RestorePoint;
import io.onelog.replication.remote.BackupLoader;
import io.onelog.storage.ShardLog;
import io.onelog.storage.Snapshot;
import io.onelog.storage.WriteCallback;
import io.onelog.tiering.access.StoreClient;
import io.onelog.tiering.backup.BackupObject;
import io.onelog.tiering.layout.BackupKeys;
import io.onelog.tiering.layout.ShardDirectory;
import io.onelog.tiering.layout.StoreKeys;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns the backups of one loop's restored shards into logs. The snapshot is written first, so a
 * log is complete once it reaches its cut, or without one its snapshot. Any other is loaded again
 * from its beginning.
 */
public final class LogLoader implements BackupLoader {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogLoader.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration WARNING_INTERVAL = Duration.ofMinutes(1);

  private final EventLoop loop;
  private final StoreClient client;
  private final MetadataView view;
  private final Runnable syncLogs;

  /** The shards whose logs hold a part of a backup. A part of a cut may reach its snapshot. */
  private final Set<ShardId> incompleteShardIds = new HashSet<>();

  private long nextWarningNanos = Long.MIN_VALUE;

  public LogLoader(EventLoop loop, StoreClient client, MetadataView view, Runnable syncLogs) {
    this.loop = loop;
    this.client = client;
    this.view = view;
    this.syncLogs = syncLogs;
  }

  @Override
  public void loadBackup(
      ShardId shardId, ShardLog log, BooleanSupplier isNeeded, Consumer<Boolean> onEnded) {
    Load load = new Load(log, isNeeded, onEnded);
    loop.execute(
        () ->
            load.continueWith(
                () ->
                    load.start(requireNonNull(ShardDirectory.find(view.getMetadata(), shardId)))));
  }

  private final class Load {
    private final ShardLog log;
    private final BooleanSupplier isNeeded;
    private final Consumer<Boolean> onEnded;
    private String cutName = "";

    Load(ShardLog log, BooleanSupplier isNeeded, Consumer<Boolean> onEnded) {
      this.log = log;
      this.isNeeded = isNeeded;
      this.onEnded = onEnded;
    }

    void continueWith(Runnable step) {
      if (isNeeded.getAsBoolean()) {
        step.run();
      } else {
        incompleteShardIds.remove(log.getShardId());
        onEnded.accept(false);
      }
    }

    void start(ShardDirectory directory) {
      ClusterMetadata metadata = view.getMetadata();
      RestorePoint point = metadata.findRestorePoint(log.getShardId().streamId());
      cutName = point == null ? "" : point.cutName();
      if (cutName.isEmpty() && hasReachedIndex(log.getSnapshotIndex())) {
        finishOnceDurable();
      } else {
        client.listAllKeys(BackupKeys.formatShardPrefix(directory), this::readHead, this::fail);
      }
    }

    private boolean hasReachedIndex(long index) {
      return log.getSnapshotIndex() > 0
          && log.getLastIndex() >= index
          && !incompleteShardIds.contains(log.getShardId());
    }

    private void readHead(List<String> keys) {
      List<String> headKeys =
          keys.stream()
              .filter(
                  key ->
                      cutName.isEmpty()
                          ? BackupKeys.isHeadKey(key)
                          : BackupKeys.isCutHeadKey(key, cutName))
              .toList();
      new HeadSearch(
              client, headKeys, result -> continueWith(() -> onHeadRead(keys, result)), this::fail)
          .start();
    }

    private void onHeadRead(List<String> keys, HeadSearch.@Nullable Result result) {
      RestorePoint point = view.getMetadata().getRestorePoint();
      if (result != null
          && hasReachedIndex(cutName.isEmpty() ? log.getSnapshotIndex() : result.getLastIndex())) {
        finishOnceDurable();
      } else if (result != null) {
        loadSnapshot(result);
      } else if (cutName.isEmpty()) {
        confirmAbsence();
      } else if (point != null && point.fenceGeneration() == 0) {
        // The source of a rehearsal keeps running, and replaces its cuts.
        LOGGER.warn(
            "cutName={} is gone, so shardId={} loads its latest backup", cutName, log.getShardId());
        cutName = "";
        readHead(keys);
      } else {
        fail(new IOException("the store lacks the head of cutName=" + cutName));
      }
    }

    /** Another store, or the empty mount point of a directory, would lack every backup. */
    private void confirmAbsence() {
      ClusterMetadata metadata = view.getMetadata();
      RestorePoint point = metadata.getRestorePoint();
      String nodesPrefix =
          StoreKeys.formatNodesPrefix(
              point == null ? metadata.getClusterId() : point.sourceClusterId());
      client.listFirstKey(
          nodesPrefix,
          "",
          key ->
              continueWith(
                  () -> {
                    if (key == null) {
                      fail(
                          new IOException(
                              "the store has no key under "
                                  + nodesPrefix
                                  + ", so it is not the cluster's store"));
                    } else if (log.getSnapshotIndex() > 0) {
                      fail(new IOException("the backup that was being loaded is gone"));
                    } else {
                      LOGGER.warn("shardId={} has no backup, and starts empty", log.getShardId());
                      onEnded.accept(true);
                    }
                  }),
          this::fail);
    }

    private void loadSnapshot(HeadSearch.Result source) {
      BackupObject.LogExtent extent = source.head().log();
      incompleteShardIds.add(log.getShardId());
      readPart(
          BackupKeys.getParentPrefix(source.key()) + BackupKeys.SNAPSHOT_NAME,
          part ->
              log.writeSnapshot(
                  new Snapshot(extent.snapshotIndex(), part),
                  isWritten ->
                      continueWith(
                          () -> {
                            if (isWritten) {
                              log.reset(
                                  extent.firstIndex(), extent.startOffset(), extent.epochHistory());
                              syncLogs.run();
                              loadEntries(source, source.listPartKeys().iterator());
                            } else {
                              failWrite();
                            }
                          })));
    }

    private void loadEntries(HeadSearch.Result source, Iterator<String> partKeys) {
      if (!partKeys.hasNext()) {
        checkInvariant(
            log.getLastIndex() == source.getLastIndex()
                && log.getEndOffset() == source.getEndOffset(),
            "lastIndex=%d and endOffset=%d do not match %s",
            log.getLastIndex(),
            log.getEndOffset(),
            source);
        incompleteShardIds.remove(log.getShardId());
        finishOnceDurable();
        return;
      }
      WriteCallback callback =
          new WriteCallback() {
            @Override
            public void onAppended(ByteBuffer entries) {
              loop.execute(() -> continueWith(() -> loadEntries(source, partKeys)));
            }

            @Override
            public void onRejected() {
              failWrite();
            }
          };
      readPart(partKeys.next(), part -> log.appendBulk(ByteBuffer.wrap(part), callback));
    }

    private void finishOnceDurable() {
      if (log.getDurableIndex() < log.getLastIndex()) {
        loop.schedule(POLL_INTERVAL, () -> continueWith(this::finishOnceDurable));
        return;
      }
      if (log.getCommitIndex() < log.getLastIndex()) {
        log.setCommitPoint(log.getLastIndex(), log.getEndOffset());
      }
      onEnded.accept(true);
    }

    private void readPart(String key, Consumer<byte[]> callback) {
      client.readObject(
          key,
          bytes -> BackupObject.decodePart(key, bytes),
          object -> continueWith(() -> callback.accept(object)),
          this::fail);
    }

    private void failWrite() {
      fail(new IOException("the log store has refused a write; is the disk full?"));
    }

    private void fail(IOException cause) {
      if (loop.getMonotonicNanos() >= nextWarningNanos) {
        nextWarningNanos = loop.getMonotonicNanos() + WARNING_INTERVAL.toNanos();
        LOGGER.warn(
            "Cannot load the backup of shardId={}, which will be repeated: {}",
            log.getShardId(),
            cause.toString());
      }
      onEnded.accept(false);
    }
  }
}
