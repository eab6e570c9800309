package io.onelog.replication.log;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.DecodeException;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.replication.remote.RemoteIndex;
import io.onelog.storage.ShardLog;
import io.onelog.storage.Snapshot;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A state machine's snapshot, with what replication needs to continue from it.
 *
 * <pre>
 * int8   format version
 * int32  epoch of the entry at the snapshot's index
 * int64  end offset of that entry
 * int64  log start offset
 * bytes  in version 2, which a log has once it has uploaded: its remote index
 * bytes  in version 3, which also has the remote index: the unreported deletions
 * bytes  the state machine's snapshot, up to the end
 * </pre>
 */
public final class ShardSnapshot {
  /** The state before the first entry. Its encoding is empty. */
  public static final ShardSnapshot INITIAL =
      new ShardSnapshot(0, 0, 0, 0, RemoteIndex.EMPTY, UnreportedDeletions.EMPTY, null);

  private static final byte FORMAT_VERSION = 1;

  @Since(ClusterVersion.V3)
  private static final byte TIERED_FORMAT_VERSION = 2;

  @Since(ClusterVersion.V3)
  private static final byte DELETIONS_FORMAT_VERSION = 3;

  private final long index;
  private final int epoch;
  private final long endOffset;
  private final long logStartOffset;
  private final RemoteIndex remoteIndex;
  private final UnreportedDeletions deletions;
  private final @Nullable ByteBuffer state;

  private ShardSnapshot(
      long index,
      int epoch,
      long endOffset,
      long logStartOffset,
      RemoteIndex remoteIndex,
      UnreportedDeletions deletions,
      @Nullable ByteBuffer state) {
    this.index = index;
    this.epoch = epoch;
    this.endOffset = endOffset;
    this.logStartOffset = logStartOffset;
    this.remoteIndex = remoteIndex;
    this.deletions = deletions;
    this.state = state;
  }

  /** Returns the initial state, placed before the first entry of {@code log}. */
  static ShardSnapshot createEmpty(ShardLog log) {
    long index = log.getFirstIndex() - 1;
    return new ShardSnapshot(
        index,
        log.getEpochAt(index),
        log.getStartOffset(),
        0,
        RemoteIndex.EMPTY,
        UnreportedDeletions.EMPTY,
        null);
  }

  /** Decodes {@code stored}, or throws {@link DecodeException}. */
  public static ShardSnapshot decode(Snapshot stored) {
    if (stored.index() == 0) {
      return INITIAL;
    }
    WireReader reader = new WireReader(stored.state());
    byte version = reader.readByte();
    if (version < FORMAT_VERSION || version > DELETIONS_FORMAT_VERSION) {
      throw new DecodeException("unsupported snapshot version=" + version);
    }
    return new ShardSnapshot(
        stored.index(),
        reader.readInt(),
        reader.readLong(),
        reader.readLong(),
        version == FORMAT_VERSION ? RemoteIndex.EMPTY : RemoteIndex.decode(reader.getBuffer()),
        version == DELETIONS_FORMAT_VERSION
            ? UnreportedDeletions.decode(reader.getBuffer())
            : UnreportedDeletions.EMPTY,
        reader.readSlice(reader.getBuffer().remaining()));
  }

  public Snapshot encode() {
    if (state == null) {
      return new Snapshot(0, new byte[0]);
    }
    return new Snapshot(
        index,
        beginEncoding(epoch, endOffset, logStartOffset, remoteIndex, deletions)
            .writeRaw(state)
            .toByteArray());
  }

  /** Returns a writer that holds the header, and to which the state is to be appended. */
  static WireWriter beginEncoding(
      int epoch,
      long endOffset,
      long logStartOffset,
      RemoteIndex remoteIndex,
      UnreportedDeletions deletions) {
    return remoteIndex.equals(RemoteIndex.EMPTY) && deletions.isEmpty()
        ? beginEncoding(epoch, endOffset, logStartOffset)
        : beginExtendedEncoding(epoch, endOffset, logStartOffset, remoteIndex, deletions);
  }

  /**
   * The entry that held {@code remoteIndex} or {@code deletions} proves that its version is active.
   */
  @Since(ClusterVersion.V3)
  private static WireWriter beginExtendedEncoding(
      int epoch,
      long endOffset,
      long logStartOffset,
      RemoteIndex remoteIndex,
      UnreportedDeletions deletions) {
    return new WireWriter()
        .setClusterVersion(ClusterVersion.V3)
        .writeByte(deletions.isEmpty() ? TIERED_FORMAT_VERSION : DELETIONS_FORMAT_VERSION)
        .writeInt(epoch)
        .writeLong(endOffset)
        .writeLong(logStartOffset)
        .writeRaw(remoteIndex.encode())
        .writeRaw(deletions.isEmpty() ? ByteBuffer.allocate(0) : deletions.encode())
        .setClusterVersion(ClusterVersion.OLDEST);
  }

  private static WireWriter beginEncoding(int epoch, long endOffset, long logStartOffset) {
    return new WireWriter()
        .writeByte(FORMAT_VERSION)
        .writeInt(epoch)
        .writeLong(endOffset)
        .writeLong(logStartOffset);
  }

  public long getIndex() {
    return index;
  }

  public int getEpoch() {
    return epoch;
  }

  public long getEndOffset() {
    return endOffset;
  }

  public long getLogStartOffset() {
    return logStartOffset;
  }

  public RemoteIndex getRemoteIndex() {
    return remoteIndex;
  }

  UnreportedDeletions getUnreportedDeletions() {
    return deletions;
  }

  public @Nullable ByteBuffer getState() {
    return state == null ? null : state.duplicate();
  }
}
