package io.onelog.tiering.backup;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.DecodeException;
import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.metadata.RestorePoint;
import io.onelog.metadata.consensus.ChecksumFrame;
import io.onelog.storage.EpochStart;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The contents of the objects under {@link BackupKeys}, and of their downloaded copies. */
@Since(ClusterVersion.V3)
public sealed interface BackupObject {
  RecordCodec<BackupObject> CODEC = RecordCodec.of(BackupObject.class);

  /** A shard's snapshot, or consecutive entries. */
  @TypeId(1853)
  record Part(byte[] bytes) implements BackupObject {}

  /**
   * Completes a shard's backup.
   *
   * @param timeMillis the backup has everything that was committed at this wall-clock time
   * @param startOffset the base offset of entry {@code firstIndex}
   * @param partCount the objects that hold the entries up to {@code snapshotIndex}
   */
  @TypeId(1854)
  record ShardHead(
      ShardId logId,
      long timeMillis,
      long firstIndex,
      long startOffset,
      long snapshotIndex,
      long endOffset,
      List<EpochStart> epochHistory,
      int partCount)
      implements BackupObject {
    ShardHead withTime(long newTimeMillis) {
      return new ShardHead(
          logId,
          newTimeMillis,
          firstIndex,
          startOffset,
          snapshotIndex,
          endOffset,
          epochHistory,
          partCount);
    }
  }

  /** The controller's state at {@code timeMillis}. */
  @TypeId(1855)
  record ControllerSnapshot(int ownerGeneration, long timeMillis, byte[] snapshot)
      implements BackupObject {}

  /** The arguments of a {@link ControllerBackup}. Only a data directory holds it. */
  @TypeId(1856)
  record RestorePlan(byte[] snapshot, int skipCount, RestorePoint point) implements BackupObject {}

  default byte[] encode() {
    WireWriter output = new WireWriter().setClusterVersion(ClusterVersion.V3);
    CODEC.write(output, this);
    return ChecksumFrame.wrap(output.toByteArray()).array();
  }

  /** Decodes {@code bytes}, which are null if the file or key {@code name} is missing. */
  static <T extends BackupObject> T decode(Class<T> type, String name, byte @Nullable [] bytes)
      throws IOException {
    byte[] payload = bytes == null ? null : ChecksumFrame.unwrap(bytes);
    if (payload == null) {
      throw new IOException(name + " is missing, or fails its checksum");
    }
    try {
      return type.cast(CODEC.read(new WireReader(payload).setClusterVersion(ClusterVersion.V3)));
    } catch (DecodeException | ClassCastException e) {
      throw new IOException(
          name + " is no " + type.getSimpleName() + " that this build can read", e);
    }
  }
}
