package io.onelog.metadata.service;

import io.onelog.core.codec.VersionGate;
import io.onelog.core.disk.FileSystem;
import io.onelog.metadata.NodeRefusedException;
import java.io.IOException;

/**
 * The empty file {@code cluster-version-N}, which makes builds without version N refuse a data
 * directory. It has no contents that could be torn or damaged. All methods block.
 */
public final class VersionMarker {
  /** The result for a directory that no build with cluster versions has joined a cluster with. */
  public static final int NO_VERSION = 0;

  private static final String PREFIX = "cluster-version-";

  private VersionMarker() {}

  /** Returns the directory's version, or throws if {@code gate} lacks it. It writes nothing. */
  public static int readSupportedVersion(FileSystem fileSystem, VersionGate gate)
      throws IOException {
    int version =
        fileSystem.list("").stream()
            .filter(name -> name.matches(PREFIX + "[0-9]{1,9}"))
            .mapToInt(name -> Integer.parseInt(name.substring(PREFIX.length())))
            .max()
            .orElse(NO_VERSION);
    int newestVersion = gate.getNewestVersion().getNumber();
    if (version > newestVersion) {
      throw new NodeRefusedException(
          "the data directory has cluster version %d, and build %s supports versions up to %d; start a newer build"
              .formatted(version, gate.getBuild(), newestVersion));
    }
    return version;
  }

  /** Durably replaces the marker of {@code previousVersion}. */
  static void writeVersion(FileSystem fileSystem, int previousVersion, int version)
      throws IOException {
    fileSystem.open(PREFIX + version, false).close();
    fileSystem.syncDirectory("");
    fileSystem.delete(PREFIX + previousVersion);
  }
}
