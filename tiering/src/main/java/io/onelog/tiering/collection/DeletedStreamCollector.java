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
import io.onelog.tiering.backup.BackupObject;
import io.onelog.tiering.layout.BackupKeys;
import io.onelog.tiering.layout.ShardDirectory;
import io.onelog.tiering.layout.StoreKeys;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the objects of a stream once the metadata has proven it deleted for a while. The store
 * records when that began. It runs on the main loop, and acts on the first live storage node.
 *
 * <p>A collection writes a claim, and then needs the marker to exist. A restore deletes the marker,
 * and then needs no claim to exist. So at most one of them proceeds, whatever their clocks and
 * delays. A store that keeps refusing the claim may be full, so the marker alone then decides.
 */
public final class DeletedStreamCollector {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeletedStreamCollector.class);
  private static final Pattern STREAM_KEY =
      Pattern.compile("[a-z]+/((\\d{1,10})-([0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12})/).*");

  /** The consecutive passes that end at a failed claim, before one continues without it. */
  private static final int MAX_FAILED_CLAIM_COUNT = 2;

  private final EventLoop loop;
  private final StoreClient client;
  private final MetadataView view;
  private final int nodeId;
  private final Duration retention;
  private final long processToken;
  private boolean isCollecting;
  private boolean hasStarted;
  private int failedClaimCount;

  public DeletedStreamCollector(
      EventLoop loop, StoreClient client, MetadataView view, int nodeId, Duration retention) {
    this.loop = loop;
    this.client = client;
    this.view = view;
    this.nodeId = nodeId;
    this.retention = retention;
    this.processToken = client.getMonitor().getProcessToken();
  }

  /** Starts a pass over the streams in the store, unless one is running or not this node's job. */
  public void startCollection() {
    ClusterMetadata metadata = view.getMetadata();
    List<NodeInfo> nodes = metadata.getLiveNodes(NodeRole.STORAGE);
    if (!isCollecting
        && client.getMonitor().mayDelete()
        && view.isUpToDate()
        && !nodes.isEmpty()
        && nodes.getFirst().id() == nodeId) {
      isCollecting = true;
      hasStarted = true;
      // A rollback to before the first deletion leaves a marker, which a later one would inherit.
      visitNextStream(
          metadata.getDeletedStreamCount() > 0
              ? ShardDirectory.STREAMS_PREFIX
              : StoreKeys.DELETIONS_PREFIX,
          "");
    }
  }

  /** Starts the first pass as early as possible, to remove the markers that a rollback has left. */
  public void startFirstCollection() {
    if (!hasStarted) {
      startCollection();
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
    boolean exists = metadata.getStreamByUuid(UUID.fromString(stream.group(3))) != null;
    if (exists && prefix.equals(StoreKeys.DELETIONS_PREFIX)) {
      // The stream has been restored.
      deleteDirectory(prefix + stream.group(1), nextStep);
    } else if (exists) {
      nextStep.run();
    } else if (isDeletionProven(streamId)) {
      collectStream(stream.group(1), nextStep);
    } else if (!metadata.isStreamIdSkipped(streamId)) {
      nextStep.run();
    } else if (prefix.equals(StoreKeys.DELETIONS_PREFIX)) {
      collectStream(stream.group(1), nextStep);
    } else if (prefix.equals(BackupKeys.SHARDS_PREFIX)) {
      collectIfRestoredAndDeleted(stream.group(1), nextStep);
    } else {
      nextStep.run();
    }
  }

  private boolean isDeletionProven(int streamId) {
    ClusterMetadata metadata = view.getMetadata();
    return metadata.isStreamDeleted(streamId)
        && !StreamKind.isReservedId(streamId)
        && !metadata.isStreamIdSkipped(streamId)
        && metadata.getStoredStream(streamId) == null;
  }

  /**
   * The creation of this stream was lost, so its objects stay for a restore. After one, its heads
   * have a new id, whose deletion the metadata can prove.
   */
  private void collectIfRestoredAndDeleted(String directoryName, Runnable onDone) {
    client.listAllKeys(
        BackupKeys.SHARDS_PREFIX + directoryName + "0-",
        keys -> {
          List<String> headKeys = keys.stream().filter(BackupKeys::isHeadKey).toList();
          if (headKeys.isEmpty()) {
            onDone.run();
            return;
          }
          client.readObject(
              headKeys.getLast(),
              bytes -> BackupObject.decode(BackupObject.ShardHead.class, headKeys.getLast(), bytes),
              head -> {
                if (isDeletionProven(head.stream().id())) {
                  collectStream(directoryName, onDone);
                } else {
                  onDone.run();
                }
              },
              // A damaged head must not stop the collection of the other streams.
              _ -> onDone.run());
        },
        this::onFailure);
  }

  private void collectStream(String directoryName, Runnable onDone) {
    client.listKeys(
        StoreKeys.DELETIONS_PREFIX + directoryName,
        "",
        keys -> {
          ClusterClock clock = loop.getClock();
          long expiredMillis = clock.getRetentionReference().subtractAge(retention.toMillis());
          boolean hasMarker = !keys.stream().allMatch(StoreKeys::isClaimKey);
          if (!hasMarker && clock.hasBounds()) {
            String markerKey =
                StoreKeys.formatDeletionKey(directoryName, clock.getLatestElapsedMillis());
            client.putVerifiedObject(markerKey, List.of(), onDone, this::onFailure);
          } else if (hasMarker
              && keys.getLast().compareTo(StoreKeys.formatDeletionKey(directoryName, expiredMillis))
                  < 0) {
            runUnlessInCut(
                BackupKeys.SHARDS_PREFIX + directoryName,
                () -> claimStream(directoryName, keys, onDone),
                onDone);
          } else {
            onDone.run();
          }
        },
        this::onFailure);
  }

  /** The last of {@code earlierKeys} is the expired marker. */
  private void claimStream(String directoryName, List<String> earlierKeys, Runnable onDone) {
    String claimKey = StoreKeys.formatClaimKey(directoryName, processToken);
    Consumer<List<String>> onListed =
        keys -> {
          if (keys.contains(earlierKeys.getLast())) {
            deleteStream(directoryName, onDone);
          } else {
            // An earlier pass may have begun to delete under this claim.
            client.deleteObjects(
                earlierKeys.contains(claimKey) ? List.of() : List.of(claimKey),
                onDone,
                this::onFailure);
          }
        };
    Runnable listMarkers =
        () -> {
          failedClaimCount = 0;
          client.listKeys(
              StoreKeys.DELETIONS_PREFIX + directoryName, "", onListed, this::onFailure);
        };
    client.putVerifiedObject(
        claimKey,
        List.of(),
        listMarkers,
        cause -> {
          if (++failedClaimCount > MAX_FAILED_CLAIM_COUNT) {
            listMarkers.run();
          } else {
            onFailure(cause);
          }
        });
  }

  private void deleteStream(String directoryName, Runnable onDone) {
    Runnable deleteMarkers =
        () -> deleteDirectory(StoreKeys.DELETIONS_PREFIX + directoryName, onDone);
    Runnable deleteRanges =
        () -> deleteDirectory(ShardDirectory.STREAMS_PREFIX + directoryName, deleteMarkers);
    deleteDirectory(BackupKeys.SHARDS_PREFIX + directoryName, deleteRanges);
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
