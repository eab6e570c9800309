package io.onelog.simulation.fault;

import io.onelog.testkit.SimulatedDisk;
import java.util.Map;
import java.util.TreeMap;

/** The parts of a data directory that can lose what was written to them since a copy was taken. */
public enum DiskRollback {
  WHOLE_DIRECTORY(""),
  LOG_DIRECTORY("log/"),
  IDENTITY_FILES("identity-"),
  /** The bytes of the write-ahead log that have changed since the copy are zeroed. */
  WAL_TAIL("log/wal");

  private final String pathPrefix;

  DiskRollback(String pathPrefix) {
    this.pathPrefix = pathPrefix;
  }

  /** Rolls this part of {@code disk} back to {@code copy}. No process may be using the disk. */
  public void applyTo(SimulatedDisk disk, SimulatedDisk.Image copy) {
    SimulatedDisk.Image current = disk.copyImage();
    Map<String, byte[]> files = new TreeMap<>(current.files());
    if (this == WAL_TAIL) {
      files.computeIfPresent(
          pathPrefix,
          (path, bytes) -> zeroChangedBytes(bytes, copy.files().getOrDefault(path, bytes)));
    } else {
      files.keySet().removeIf(path -> path.startsWith(pathPrefix));
      Map<String, byte[]> restored = new TreeMap<>(copy.files());
      restored.keySet().removeIf(path -> !path.startsWith(pathPrefix));
      files.putAll(restored);
    }
    disk.restoreImage(new SimulatedDisk.Image(files, current.directories()));
  }

  private static byte[] zeroChangedBytes(byte[] bytes, byte[] olderBytes) {
    for (int index = 0; index < bytes.length; index++) {
      if (bytes[index] != olderBytes[index]) {
        bytes[index] = 0;
      }
    }
    return bytes;
  }
}
