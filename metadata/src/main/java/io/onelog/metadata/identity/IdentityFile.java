package io.onelog.metadata.identity;

import io.onelog.core.disk.DiskFile;
import io.onelog.core.disk.FileSystem;
import io.onelog.metadata.consensus.ChecksumFrame;
import io.onelog.metadata.state.VersionedCodec;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stores a {@link DiskIdentity} in two files that are overwritten alternately, so that a torn write
 * leaves the previous identity and a full disk does not stop the writes. All methods block.
 */
public final class IdentityFile {
  private static final List<String> PATHS = List.of("identity-0", "identity-1");
  private static final int FILE_BYTES = 4096;
  private static final VersionedCodec<DiskIdentity> CODEC =
      new VersionedCodec<>(DiskIdentity.class, 3, 4);
  private static final VersionedCodec<DiskIdentityV2> V2_CODEC =
      new VersionedCodec<>(DiskIdentityV2.class, DiskIdentityV2.FORMAT_VERSION);

  private final FileSystem fileSystem;
  private int nextPathIndex;
  private boolean hasUnreadableCopy;

  IdentityFile(FileSystem fileSystem) {
    this.fileSystem = fileSystem;
  }

  /** Returns the identity of a stopped node, and writes nothing. */
  public static DiskIdentity readIdentity(FileSystem fileSystem) throws IOException {
    DiskIdentity identity = new IdentityFile(fileSystem).readLatestIdentity();
    if (identity == null) {
      throw new IOException(PATHS + " are missing or damaged; is this the data_dir of a node?");
    }
    return identity;
  }

  /** Returns the cluster to which a directory belongs, or 0. */
  public static long readClusterId(FileSystem fileSystem) throws IOException {
    DiskIdentity identity = new IdentityFile(fileSystem).readLatestIdentity();
    return identity == null ? 0 : identity.clusterId();
  }

  /** Returns the durable position of a stopped node's write-ahead log, or 0 without an identity. */
  public static long readWalPosition(FileSystem fileSystem) throws IOException {
    DiskIdentity identity = new IdentityFile(fileSystem).readLatestIdentity();
    return identity == null ? 0 : identity.evidence().walPosition();
  }

  /**
   * Returns the intact identity with the greatest generation, or else stores and returns {@code
   * fallback}. The result is durable, even if the last process ended before its sync.
   */
  DiskIdentity loadOrCreate(DiskIdentity fallback) throws IOException {
    DiskIdentity latest = readLatestIdentity();
    for (String path : PATHS) {
      try (DiskFile file = fileSystem.open(path, false)) {
        file.allocate(FILE_BYTES);
        file.sync();
      }
    }
    fileSystem.syncDirectory("");
    return latest == null ? write(fallback) : latest;
  }

  /** Returns whether a file was unreadable, so a later identity than the loaded one may be lost. */
  boolean hasUnreadableCopy() {
    return hasUnreadableCopy;
  }

  /** Makes {@code identity} durable and returns it. */
  DiskIdentity write(DiskIdentity identity) throws IOException {
    try (DiskFile file = fileSystem.open(PATHS.get(nextPathIndex), false)) {
      file.write(ChecksumFrame.wrap(CODEC.encode(identity)), 0);
      file.sync();
    }
    nextPathIndex = 1 - nextPathIndex;
    return identity;
  }

  private @Nullable DiskIdentity readLatestIdentity() throws IOException {
    DiskIdentity latest = null;
    IOException readFailure = null;
    for (int index = 0; index < PATHS.size(); index++) {
      byte[] frame = null;
      try {
        frame = fileSystem.readFile(PATHS.get(index));
      } catch (IOException failure) {
        readFailure = new IOException("cannot read " + PATHS.get(index) + ": " + failure, failure);
      }
      byte[] payload = frame == null ? null : ChecksumFrame.unwrap(frame);
      DiskIdentity identity = payload == null ? null : decodeIdentity(payload);
      hasUnreadableCopy |= identity == null;
      if (identity != null && (latest == null || identity.generation() > latest.generation())) {
        latest = identity;
        nextPathIndex = 1 - index;
      }
    }
    // An unreadable file may be intact, so it must not be replaced by a new identity.
    if (latest == null && readFailure != null) {
      throw readFailure;
    }
    return latest;
  }

  private static DiskIdentity decodeIdentity(byte[] payload) {
    return payload.length > 0 && payload[0] == DiskIdentityV2.FORMAT_VERSION
        ? V2_CODEC.decode(payload).toCurrentFormat()
        : CODEC.decode(payload);
  }
}
