package io.onelog.tiering.collection;

import io.onelog.core.loop.EventLoop;
import io.onelog.core.object.ObjectStore;
import io.onelog.core.time.ClusterClock;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.StreamKind;
import io.onelog.tiering.access.StoreClient;
import io.onelog.tiering.layout.BackupKeys;
import io.onelog.tiering.layout.ShardDirectory;
import io.onelog.tiering.layout.StoreKeys;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the objects of a stream once the metadata has proven it deleted for a while. The store
 * records when that began. It runs on the main loop, and acts on the first live storage node.
 */
public final class DeletedStreamCollector {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeletedStreamCollector.class);
  private static final Pattern STREAM_KEY =
      Pattern.compile("[a-z]+/((\\d{1,10})-([0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12})/).*");

  private final EventLoop loop;
  private final StoreClient client;
  private final MetadataView view;
  private final int nodeId;
  private final Duration retention;
  private boolean isCollecting;

  public DeletedStreamCollector(
      EventLoop loop, StoreClient client, MetadataView view, int nodeId, Duration retention) {
    this.loop = loop;
    this.client = client;
    this.view = view;
    this.nodeId = nodeId;
    this.retention = retention;
  }

  /** Starts a pass over the streams in the store, unless one is running or not this node's job. */
  public void startCollection() {
    ClusterMetadata metadata = view.getMetadata();
    List<NodeInfo> nodes = metadata.getLiveNodes(NodeRole.STORAGE);
    if (!isCollecting
        && client.getMonitor().mayDelete()
        && view.isUpToDate()
        && metadata.getDeletedStreamCount() > 0
        && !nodes.isEmpty()
        && nodes.getFirst().id() == nodeId) {
      isCollecting = true;
      visitNextStream(ShardDirectory.STREAMS_PREFIX, "");
    }
  }

  /** The markers are visited too, because a pass may have ended before it deleted one. */
  private void visitNextStream(String prefix, String afterKey) {
    client.listFirstKey(
        prefix,
        afterKey,
        key -> {
          if (key != null) {
            visitKey(prefix, key);
          } else if (prefix.equals(ShardDirectory.STREAMS_PREFIX)) {
            visitNextStream(BackupKeys.SHARDS_PREFIX, "");
          } else if (prefix.equals(BackupKeys.SHARDS_PREFIX)) {
            visitNextStream(StoreKeys.DELETIONS_PREFIX, "");
          } else {
            isCollecting = false;
          }
        },
        this::onFailure);
  }

  private void visitKey(String prefix, String key) {
    Matcher stream = STREAM_KEY.matcher(key);
    if (!stream.matches()) {
      visitNextStream(prefix, key);
      return;
    }
    Runnable nextStep = () -> visitNextStream(prefix, prefix + stream.group(1) + "~");
    ClusterMetadata metadata = view.getMetadata();
    int streamId = Math.clamp(Long.parseLong(stream.group(2)), 0, Integer.MAX_VALUE);
    if (metadata.getStreamByUuid(UUID.fromString(stream.group(3))) != null
        && prefix.equals(StoreKeys.DELETIONS_PREFIX)) {
      // The stream has been restored.
      deleteDirectory(prefix + stream.group(1), nextStep);
    } else if (metadata.isStreamDeleted(streamId)
        && !StreamKind.isReservedId(streamId)
        && !metadata.isStreamIdSkipped(streamId)
        && metadata.getStoredStream(streamId) == null
        && metadata.getStreamByUuid(UUID.fromString(stream.group(3))) == null) {
      collectStream(stream.group(1), nextStep);
    } else {
      nextStep.run();
    }
  }

  private void collectStream(String directoryName, Runnable onDone) {
    String markerPrefix = StoreKeys.DELETIONS_PREFIX + directoryName;
    client.listKeys(
        markerPrefix,
        "",
        markerKeys -> {
          ClusterClock clock = loop.getClock();
          long expiredMillis = clock.getRetentionReference().subtractAge(retention.toMillis());
          if (markerKeys.isEmpty() && clock.hasBounds()) {
            String markerKey =
                StoreKeys.formatDeletionKey(directoryName, clock.getLatestElapsedMillis());
            client.putVerifiedObject(markerKey, List.of(), onDone, this::onFailure);
          } else if (!markerKeys.isEmpty()
              && markerKeys
                      .getLast()
                      .compareTo(StoreKeys.formatDeletionKey(directoryName, expiredMillis))
                  < 0) {
            Runnable deleteMarkers =
                () -> client.deleteObjects(markerKeys, onDone, this::onFailure);
            Runnable deleteRanges =
                () -> deleteDirectory(ShardDirectory.STREAMS_PREFIX + directoryName, deleteMarkers);
            String backupsPrefix = BackupKeys.SHARDS_PREFIX + directoryName;
            runUnlessInCut(
                backupsPrefix, () -> deleteDirectory(backupsPrefix, deleteRanges), onDone);
          } else {
            onDone.run();
          }
        },
        this::onFailure);
  }

  /**
   * A cut that precedes the deletion needs the stream until a later cut replaces it. That includes
   * one whose own object is still being written.
   */
  private void runUnlessInCut(String backupsPrefix, Runnable action, Runnable onSkipped) {
    client.listAllKeys(
        BackupKeys.CUTS_PREFIX,
        cutKeys ->
            client.listAllKeys(
                backupsPrefix,
                keys -> {
                  String oldestName =
                      cutKeys.isEmpty() ? "" : BackupKeys.getCutName(cutKeys.getFirst());
                  boolean isInCut =
                      keys.stream().anyMatch(key -> BackupKeys.isCutHeadKeySince(key, oldestName));
                  (isInCut ? onSkipped : action).run();
                },
                this::onFailure),
        this::onFailure);
  }

  private void deleteDirectory(String prefix, Runnable onDone) {
    client.listKeys(
        prefix,
        "",
        keys ->
            client.deleteObjects(
                keys,
                keys.size() < ObjectStore.MAX_KEY_COUNT
                    ? onDone
                    : () -> deleteDirectory(prefix, onDone),
                this::onFailure),
        this::onFailure);
  }

  private void onFailure(IOException cause) {
    isCollecting = false;
    LOGGER.warn("Cannot collect the objects of deleted streams: {}", cause.toString());
  }
}
