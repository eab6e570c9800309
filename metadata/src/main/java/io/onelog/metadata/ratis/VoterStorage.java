package io.onelog.metadata.ratis;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.UUID;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.storage.RaftStorage.StartupOption;
import org.apache.ratis.util.FileUtils;

/** The directory of one Ratis server. All methods but the getters block. */
final class VoterStorage {
  /** Ratis writes to this file at each start, and has the JVM delete it at its exit. */
  private static final String LOCK_NAME = "in_use.lock";

  /** The name under which the lock file keeps its block while no server runs. */
  private static final String SPARE_LOCK_NAME = "spare-lock";

  private final Path directory;
  private final RaftGroupId groupId;
  private final Path groupDirectory;
  private final VoterSnapshots snapshots;
  private final ConfigurationBackup configurationBackup;

  VoterStorage(Path directory, long clusterId) {
    this.directory = directory.toAbsolutePath();
    this.groupId = RaftGroupId.valueOf(new UUID(clusterId, 0));
    this.groupDirectory = directory.resolve(groupId.getUuid().toString());
    this.snapshots = new VoterSnapshots(new NativeVoterDisk(), groupDirectory);
    this.configurationBackup = new ConfigurationBackup(groupDirectory);
  }

  Path getDirectory() {
    return directory;
  }

  ConfigurationBackup getConfigurationBackup() {
    return configurationBackup;
  }

  VoterSnapshots getSnapshots() {
    return snapshots;
  }

  RaftGroupId getGroupId() {
    return groupId;
  }

  /**
   * Makes formatted storage durable, and empties any other if {@code mayFormat}.
   *
   * @throws IOException if a file cannot be read or written, or required storage is missing
   */
  StartupOption prepareStart(boolean mayFormat) throws IOException {
    Path metaFile = groupDirectory.resolve("current/raft-meta");
    if (!Files.notExists(metaFile, LinkOption.NOFOLLOW_LINKS)) {
      VoterDirectories.checkAccess(directory);
      renameIfPresent(SPARE_LOCK_NAME, LOCK_NAME);
      Files.createDirectories(groupDirectory.resolve("sm"));
      // Ratis treats what it recovers as durable, but after a crash it may be in the page cache.
      VoterDirectories.syncTree(directory);
      return StartupOption.RECOVER;
    }
    if (!mayFormat) {
      throw new NoSuchFileException(metaFile.toString());
    }
    FileUtils.deleteFully(directory);
    Files.createDirectories(directory);
    return StartupOption.FORMAT;
  }

  /** Keeps the lock file's block for the next start. The server must be closed. */
  void retainLockFile() throws IOException {
    renameIfPresent(LOCK_NAME, SPARE_LOCK_NAME);
  }

  private void renameIfPresent(String sourceName, String targetName) throws IOException {
    Path source = groupDirectory.resolve(sourceName);
    if (Files.exists(source)) {
      Files.move(source, groupDirectory.resolve(targetName), StandardCopyOption.ATOMIC_MOVE);
    }
  }

  /** Syncs the parents of the log's directory, up to the node's data directory. */
  void syncParents() throws IOException {
    Path root = requireNonNull(directory.getParent());
    for (Path path : List.of(groupDirectory, directory, root, requireNonNull(root.getParent()))) {
      VoterDirectories.syncPath(path);
    }
  }
}
