package io.onelog.metadata.ratis;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;

/**
 * A copy of the voter configuration, written before each snapshot. Ratis 3.2.2 only logs a failure
 * to write {@code raft-meta.conf}, which a full disk leaves empty, and writes that file only after
 * it has installed a snapshot. All methods block.
 *
 * <p>It is a {@link MirroredFile} of the snapshot's int64 index and the configuration entry.
 */
final class ConfigurationBackup {
  private final MirroredFile backupFile;
  private final Path ratisFile;

  ConfigurationBackup(Path groupDirectory) {
    this.backupFile =
        new MirroredFile(new NativeVoterDisk(), groupDirectory.resolve("configuration-backup"));
    this.ratisFile = groupDirectory.resolve("current/raft-meta.conf");
  }

  void writeBackup(long snapshotIndex, LogEntryProto configuration) throws IOException {
    byte[] entry = configuration.toByteArray();
    backupFile.writeValue(
        ByteBuffer.allocate(Long.BYTES + entry.length).putLong(snapshotIndex).put(entry).array());
  }

  /**
   * Allocates the backup. Returns its configuration if {@code raft-meta.conf} predates one that the
   * snapshot at {@code storedSnapshotIndex} may have replaced in the log.
   */
  @Nullable LogEntryProto recoverConfiguration(long storedSnapshotIndex) throws IOException {
    byte[] value = backupFile.readValue();
    if (value == null) {
      writeBackup(RaftLog.INVALID_LOG_INDEX, LogEntryProto.getDefaultInstance());
      return null;
    }
    backupFile.writeValue(value);
    ByteBuffer buffer = ByteBuffer.wrap(value);
    long snapshotIndex = Math.min(buffer.getLong(), storedSnapshotIndex);
    LogEntryProto configuration = LogEntryProto.parseFrom(buffer);
    return readRatisIndex() < Math.min(configuration.getIndex(), snapshotIndex)
        ? configuration
        : null;
  }

  private long readRatisIndex() throws IOException {
    return Files.notExists(ratisFile) || Files.size(ratisFile) == 0
        ? RaftLog.INVALID_LOG_INDEX
        : LogEntryProto.parseFrom(Files.readAllBytes(ratisFile)).getIndex();
  }
}
