package io.onelog.server;

import io.onelog.core.disk.FileSystem;
import io.onelog.core.disk.IoExecutor;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeRefusedException;
import io.onelog.metadata.RestorePoint;
import io.onelog.tiering.restore.RestorePlanFile;
import java.time.Instant;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the plan that {@code onelog restore} has left for a voter, once the cluster has formed.
 */
final class RestoreWatcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(RestoreWatcher.class);

  private final FileSystem fileSystem;
  private final IoExecutor executor;
  private boolean isRestored;

  RestoreWatcher(FileSystem fileSystem) {
    this.fileSystem = fileSystem;
    this.executor = fileSystem.createExecutor("restore");
  }

  void onMetadata(ClusterMetadata image) {
    if (isRestored || image.getSessionStream() == null) {
      return;
    }
    RestorePoint point = image.getRestorePoint();
    if (point == null) {
      throw new NodeRefusedException(
          "the data directory holds a backup, but clusterId=%s was not formed from one; empty every data directory, and run `onelog restore` on every voter"
              .formatted(image.getClusterId()));
    }
    isRestored = true;
    LOGGER.info(
        "Restored clusterId={} as of {}",
        point.sourceClusterId(),
        Instant.ofEpochMilli(point.timeMillis()));
    executor.submit(
        () -> {
          RestorePlanFile.deleteFile(fileSystem);
          return point;
        },
        _ -> {},
        failure -> LOGGER.warn("Cannot delete {}: {}", RestorePlanFile.PATH, failure.toString()));
  }
}
