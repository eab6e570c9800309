package io.onelog.metadata.ratis;

import static java.util.Objects.requireNonNull;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.UUID;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.storage.RaftStorage.StartupOption;
import org.apache.ratis.util.FileUtils;

/**
 * The files of one Ratis server. Ratis 3.2.2 syncs no directory, so a power loss could undo its
 * rename of {@code raft-meta} (the term and vote), or the creation or deletion of a log segment.
 * {@link #syncLog} therefore precedes every output of the server: a request, a reply, or an applied
 * entry. All methods block.
 */
final class VoterStorage {
  private static final String TERM_KEY = "term";

  private final Path directory;
  private final RaftGroupId groupId;
  private final Path groupDirectory;
  private final DirectorySyncer logSyncer;
  private final ConfigurationBackup configurationBackup;

  VoterStorage(Path directory, long clusterId) {
    this.directory = directory.toAbsolutePath();
    this.groupId = RaftGroupId.valueOf(new UUID(clusterId, 0));
    this.groupDirectory = directory.resolve(groupId.getUuid().toString());
    this.logSyncer = new DirectorySyncer(groupDirectory.resolve("current"));
    this.configurationBackup = new ConfigurationBackup(groupDirectory);
  }

  Path getDirectory() {
    return directory;
  }

  ConfigurationBackup getConfigurationBackup() {
    return configurationBackup;
  }

  RaftGroupId getGroupId() {
    return groupId;
  }

  /**
   * Makes formatted storage durable with at least {@code minimumTerm}, and empties any other if
   * {@code mayFormat}.
   *
   * @throws IOException if a file cannot be read or written, or required storage is missing
   */
  StartupOption prepareStart(boolean mayFormat, long minimumTerm) throws IOException {
    Path metaFile = groupDirectory.resolve("current/raft-meta");
    if (!Files.notExists(metaFile, LinkOption.NOFOLLOW_LINKS)) {
      VoterDirectories.checkAccess(directory);
      raiseTerm(metaFile, minimumTerm);
      configurationBackup.repairStaleFile();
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

  /** Ratis has no public class for {@code metaFile} that works without a running server. */
  private static void raiseTerm(Path metaFile, long minimumTerm) throws IOException {
    Properties properties = new Properties();
    properties.load(new StringReader(Files.readString(metaFile)));
    if (Long.parseLong(properties.getProperty(TERM_KEY)) < minimumTerm) {
      properties.setProperty(TERM_KEY, Long.toString(minimumTerm));
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      properties.store(output, "");
      VoterDirectories.replaceFile(metaFile, output.toByteArray());
    }
  }

  /** Syncs the parents of the log's directory, up to the node's data directory. */
  void syncParents() throws IOException {
    Path root = requireNonNull(directory.getParent());
    for (Path path : List.of(groupDirectory, directory, root, requireNonNull(root.getParent()))) {
      VoterDirectories.syncPath(path);
    }
  }

  void syncLog() throws IOException {
    logSyncer.syncChanges();
  }

  /** Ratis keeps the files of every snapshot transfer that has failed or was interrupted. */
  void deleteIncompleteTransfers() throws IOException {
    FileUtils.deleteFully(groupDirectory.resolve("tmp"));
  }

  /** Ratis installs a received snapshot by renaming its directory, and syncs none of it. */
  void syncSnapshots() throws IOException {
    VoterDirectories.syncTree(groupDirectory.resolve("sm"));
    VoterDirectories.syncPath(groupDirectory);
  }
}
