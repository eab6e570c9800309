package io.onelog.server;

import io.onelog.core.disk.FileSystem;
import io.onelog.core.disk.IoExecutor;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeRefusedException;
import io.onelog.metadata.RestorePoint;
import io.onelog.metadata.service.MetadataService;
import io.onelog.metadata.state.ControllerBackup;
import io.onelog.tiering.restore.RestoreFiles;
import java.io.IOException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts a node whose data directory holds the download of {@code onelog restore}. */
final class RestoredStart {
  private static final Logger LOGGER = LoggerFactory.getLogger(RestoredStart.class);

  private final MetadataService metadata;
  private final FileSystem fileSystem;
  private final IoExecutor executor;
  private boolean isRestored;

  RestoredStart(MetadataService metadata, FileSystem fileSystem) {
    this.metadata = metadata;
    this.fileSystem = fileSystem;
    this.executor = fileSystem.createExecutor("restore");
  }

  /** The node answers no other before its logs are durable, so its first vote includes them. */
  void start(ControllerBackup backup, @Nullable StorageRole storage) throws IOException {
    metadata.setBackup(backup);
    metadata.getClient().addListener(_ -> deleteDownloadIfRestored());
    if (storage == null) {
      metadata.start();
    } else {
      storage.loadRestoredLogs(fileSystem, executor, metadata::start);
    }
  }

  private void deleteDownloadIfRestored() {
    ClusterMetadata image = metadata.getClient().getMetadata();
    if (isRestored || image.getSessionStream() == null) {
      return;
    }
    RestorePoint point = image.getRestorePoint();
    if (point == null) {
      throw new NodeRefusedException(
          "the data directory holds a backup, but clusterId=%s was not formed from one; empty every data directory, and run `onelog restore` on every voter and storage node"
              .formatted(image.getClusterId()));
    }
    isRestored = true;
    LOGGER.info(
        "Restored clusterId={} as of {}",
        point.sourceClusterId(),
        Instant.ofEpochMilli(point.timeMillis()));
    executor.submit(
        () -> {
          RestoreFiles.deleteFiles(fileSystem);
          return point;
        },
        _ -> {},
        failure -> LOGGER.warn("Cannot delete the downloaded backup: {}", failure.toString()));
  }
}
