package io.onelog.tiering.backup;

import com.github.luben.zstd.Zstd;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.DecodeException;
import io.onelog.core.codec.FormatHeader;
import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.core.time.ClusterClock;
import io.onelog.metadata.OffsetGap;
import io.onelog.metadata.RestorePoint;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.consensus.ChecksumFrame;
import io.onelog.metadata.state.ControllerBackup;
import io.onelog.storage.EpochStart;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The contents of the objects under {@link BackupKeys}, and of the plan of a restore. */
@Since(ClusterVersion.V3)
public sealed interface BackupObject {
  RecordCodec<BackupObject> CODEC = RecordCodec.of(BackupObject.class);

  /**
   * Cluster time is rounded and sampled over the network, so its lower bound may lead a host's
   * clock slightly.
   */
  long CLOCK_ERROR_MILLIS = 100;

  /** From cluster version 4 on it precedes the type id, whose first byte is never such a header. */
  @Since(ClusterVersion.V4)
  FormatHeader HEADER = new FormatHeader(Integer.MAX_VALUE, Integer.MAX_VALUE);

  int COMPRESSION_LEVEL = 1;

  /** A shard's snapshot, or consecutive entries. */
  @TypeId(1853)
  record Part(byte[] bytes) implements BackupObject {}

  /**
   * Completes a shard's backup.
   *
   * @param timeMillis the backup has everything that was committed at this cluster time
   * @param stream without its shards, of which there are {@code shardCount}
   * @param openSinceMillis the start of the oldest transaction that was open then, or 0
   */
  @TypeId(1854)
  record ShardHead(
      long timeMillis,
      StreamInfo stream,
      int shardCount,
      LogExtent log,
      @Since(ClusterVersion.V5) long openSinceMillis)
      implements BackupObject {
    /**
     * Returns the time up to which a restore without the coordinators has everything. It aborts
     * open transactions, whose commit may have been acknowledged before their marker arrived.
     */
    public long getCompleteTimeMillis() {
      return openSinceMillis == 0
          ? timeMillis
          : Math.min(timeMillis, openSinceMillis - CLOCK_ERROR_MILLIS);
    }
  }

  /**
   * The entries in a shard's backup.
   *
   * @param startOffset the base offset of entry {@code firstIndex}
   * @param firstReadableOffset a lower position is out of range
   * @param partCount the objects that hold the entries up to {@code snapshotIndex}
   */
  record LogExtent(
      long firstIndex,
      long startOffset,
      long firstReadableOffset,
      long snapshotIndex,
      long endOffset,
      List<EpochStart> epochHistory,
      int partCount) {
    public int getLastEpoch() {
      return epochHistory.getLast().epoch();
    }

    /** Returns whether more than {@code gaps} separates {@code baseOffset} from the log start. */
    public boolean hasDeletedRecords(long baseOffset, List<OffsetGap> gaps) {
      return OffsetGap.skipGaps(gaps, baseOffset, endOffset, this::findEpochEnd)
          < firstReadableOffset;
    }

    private long findEpochEnd(int epoch) {
      return epochHistory.stream()
          .filter(start -> start.epoch() > epoch)
          .mapToLong(EpochStart::firstOffset)
          .findFirst()
          .orElse(endOffset);
    }
  }

  /** A {@link Part} of {@code sizeBytes} in one zstd frame. */
  @Since(ClusterVersion.V4)
  @TypeId(2352)
  record CompressedPart(int sizeBytes, byte[] frame) implements BackupObject {}

  /**
   * Completes a shard's part of a cut.
   *
   * @param base the backup that it extends, with the stream as of the cut
   * @param partCount the objects that hold the entries after that backup, up to {@code lastIndex}
   * @param isLocal whether the stream keeps its records out of the store, so that its state is that
   *     of {@code base}
   */
  @Since(ClusterVersion.V4)
  @TypeId(2353)
  record CutHead(ShardHead base, int partCount, long lastIndex, long endOffset, boolean isLocal)
      implements BackupObject {}

  /** The controller's state at {@code timeMillis}. */
  @TypeId(1855)
  record ControllerSnapshot(int ownerGeneration, long timeMillis, byte[] snapshot)
      implements BackupObject {}

  /** The arguments of a {@link ControllerBackup}. Only a data directory holds it. */
  @TypeId(1856)
  record RestorePlan(byte[] snapshot, int skipCount, RestorePoint point) implements BackupObject {
    public ControllerBackup toBackup() {
      return new ControllerBackup(snapshot, skipCount, point);
    }
  }

  /** Returns the time of a backup that has everything which is committed now. */
  static long readBackupTime(ClusterClock clock) {
    return clock.getEarliestMillis() - CLOCK_ERROR_MILLIS;
  }

  default byte[] encode() {
    WireWriter output = new WireWriter().setClusterVersion(ClusterVersion.V3);
    CODEC.write(output, this);
    return ChecksumFrame.wrap(output.toByteArray()).array();
  }

  /** Encodes this object in {@code version}, which must be at least version 3. */
  @Since(ClusterVersion.V4)
  default byte[] encode(ClusterVersion version) {
    if (!version.isAtLeast(ClusterVersion.V4)) {
      return encode();
    }
    WireWriter output = HEADER.write(new WireWriter(), version);
    CODEC.write(output, this);
    return ChecksumFrame.wrap(output.toByteArray()).array();
  }

  static BackupObject createPart(byte[] bytes, ClusterVersion version) {
    return version.isAtLeast(ClusterVersion.V4)
        ? new CompressedPart(bytes.length, Zstd.compress(bytes, COMPRESSION_LEVEL))
        : new Part(bytes);
  }

  /** As {@link #decode}, and returns the argument of {@link #createPart}. */
  static byte[] decodePart(String name, byte @Nullable [] bytes) throws IOException {
    return switch (decode(BackupObject.class, name, bytes)) {
      case Part part -> part.bytes();
      case CompressedPart part -> Zstd.decompress(part.frame(), part.sizeBytes());
      default -> throw new IOException(name + " is no part of a backup");
    };
  }

  static boolean isIntact(byte[] bytes) {
    return ChecksumFrame.unwrap(bytes) != null;
  }

  /** Decodes {@code bytes}, which are null if the file or key {@code name} is missing. */
  static <T extends BackupObject> T decode(Class<T> type, String name, byte @Nullable [] bytes)
      throws IOException {
    byte[] payload = bytes == null ? null : ChecksumFrame.unwrap(bytes);
    if (payload == null) {
      throw new IOException(name + " is missing, or fails its checksum");
    }
    try {
      WireReader input = new WireReader(payload).setClusterVersion(ClusterVersion.V3);
      return type.cast(
          CODEC.read(hasHeader(payload) ? HEADER.read(input, new VersionGate()) : input));
    } catch (DecodeException | ClassCastException e) {
      throw new IOException(
          name + " is no " + type.getSimpleName() + " that this build can read", e);
    }
  }

  /** The headers of cluster versions up to 31 are 0x80 to 0x9f. */
  private static boolean hasHeader(byte[] payload) {
    return payload.length > 0 && (payload[0] & 0xe0) == 0x80;
  }
}
