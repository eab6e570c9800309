package io.onelog.server.admin;

import static io.onelog.metadata.UnreadTotal.Cause.GROUP_REMOVED;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.VersionGate;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.UnreadRecords;
import io.onelog.replication.SkippedOffsets;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the controller the offsets of the shards that this node leads and that a removed group has
 * read, from which it counts the unread records. Confined to the main loop.
 */
final class RemovedGroupCounter {
  private static final Logger LOG = LoggerFactory.getLogger(RemovedGroupCounter.class);

  private final MetadataClient metadata;
  private final StorageAccess storage;
  private final VersionGate versionGate;
  private final Counter unreadRecords;
  private boolean isReporting;

  RemovedGroupCounter(Environment environment, MetadataClient metadata, StorageAccess storage) {
    this.metadata = metadata;
    this.storage = storage;
    versionGate = environment.getVersionGate();
    unreadRecords = environment.metrics().counter("onelog.group.removed.unread.records");
    metadata.addListener(_ -> reportOffsetsIfDue());
  }

  /** Must also be called periodically, for leaders that were not ready and reports that failed. */
  void reportOffsetsIfDue() {
    ClusterMetadata image = metadata.getMetadata();
    if (!isReporting
        && image.getReaders().uncountedShardIds().stream()
            .anyMatch(shardId -> image.getLeaderId(shardId) == metadata.getNodeId())) {
      isReporting = true;
      storage.takeSample(sample -> submitOffsets(image, sample));
    }
  }

  private void submitOffsets(ClusterMetadata image, StorageSample sample) {
    List<Command.ShardRange> ranges =
        sample.replicas().stream()
            .filter(
                replica ->
                    replica.isLeader()
                        && image.getLeaderId(replica.shardId()) == metadata.getNodeId())
            .filter(replica -> image.getReaders().uncountedShardIds().contains(replica.shardId()))
            .map(
                replica -> {
                  SkippedOffsets skipped = sample.getSkippedOffsets(replica.shardId());
                  return new Command.ShardRange(
                      replica.shardId(),
                      replica.startOffset(),
                      skipped.trimEnd(replica.commitOffset()),
                      versionGate.isActive(ClusterVersion.V4) ? skipped.listRanges() : List.of());
                })
            .toList();
    if (ranges.isEmpty()) {
      isReporting = false;
      return;
    }
    metadata.submit(
        new Command.CountRemovedGroups(image.getVersion(), ranges),
        result -> {
          isReporting = false;
          if (result.isOk()) {
            logUnreadRecords(image, result.value());
            reportOffsetsIfDue();
          }
        });
  }

  private void logUnreadRecords(ClusterMetadata previousImage, long recordCount) {
    if (recordCount > 0) {
      unreadRecords.increment((double) recordCount);
      List<UnreadRecords> changed =
          new ArrayList<>(metadata.getMetadata().getReaders().listUnreadRecords(GROUP_REMOVED));
      changed.removeAll(previousImage.getReaders().listUnreadRecords(GROUP_REMOVED));
      LOG.warn("Groups with unread records have expired or were deleted: {}", changed);
    }
  }
}
