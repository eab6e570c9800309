package io.onelog.metadata.ratis;

import io.onelog.metadata.consensus.ChecksumFrame;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * A copy of the voter configuration, written before each snapshot. Ratis 3.2.2 only logs a failure
 * to write {@code raft-meta.conf}, and writes that file only after it has installed a snapshot. All
 * methods block.
 *
 * <p>The file is a {@link ChecksumFrame} of the snapshot's int64 index and the configuration entry.
 */
final class ConfigurationBackup {
  private final Path backupFile;
  private final Path ratisFile;

  ConfigurationBackup(Path groupDirectory) {
    this.backupFile = groupDirectory.resolve("configuration-backup");
    this.ratisFile = groupDirectory.resolve("current/raft-meta.conf");
  }

  synchronized void writeBackup(long snapshotIndex, LogEntryProto configuration)
      throws IOException {
    byte[] entry = configuration.toByteArray();
    ByteBuffer payload =
        ByteBuffer.allocate(Long.BYTES + entry.length).putLong(snapshotIndex).put(entry);
    VoterDirectories.replaceFile(backupFile, ChecksumFrame.wrap(payload.array()).array());
  }

  /**
   * Replaces {@code raft-meta.conf} if it predates a configuration that the log may have purged.
   */
  void repairStaleFile() throws IOException {
    if (Files.notExists(backupFile)) {
      return;
    }
    byte[] payload = ChecksumFrame.unwrap(Files.readAllBytes(backupFile));
    if (payload == null) {
      throw new IOException("checksum mismatch in " + backupFile);
    }
    ByteBuffer buffer = ByteBuffer.wrap(payload);
    long snapshotIndex = buffer.getLong();
    LogEntryProto configuration = LogEntryProto.parseFrom(buffer);
    if (Files.exists(ratisFile)
        && LogEntryProto.parseFrom(Files.readAllBytes(ratisFile)).getIndex()
            < Math.min(configuration.getIndex(), snapshotIndex)) {
      VoterDirectories.replaceFile(ratisFile, configuration.toByteArray());
    }
  }
}
