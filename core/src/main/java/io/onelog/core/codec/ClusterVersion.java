package io.onelog.core.codec;

import java.util.List;

/**
 * A set of formats, on disk and between nodes. A build reads every version up to {@link #NEWEST},
 * and writes the one that its {@link VersionGate} holds. CONTRIBUTING.md says how to add one.
 */
public enum ClusterVersion {
  /** The first formats from which nodes upgrade one by one. */
  V1(1),
  /** Adds stop leases. */
  V2(2),
  /** Adds sites, repair, object storage and the built-in event streams. */
  V3(3),
  /** Adds consistent restores, ordered splits and revocable node keys. */
  V4(4),
  /** Adds shorter paths for commands and connections. */
  V5(5),
  /** Adds outcomes for deleted streams and further rules for groups and producers. */
  V6(6);

  /** The version of data that states none. */
  public static final ClusterVersion OLDEST = V1;

  /** The last version that this build decodes, and that of the clusters which it creates. */
  public static final ClusterVersion NEWEST = V6;

  private static final List<ClusterVersion> ALL = List.of(values());

  private final int number;

  ClusterVersion(int number) {
    this.number = number;
  }

  /** Returns the version with {@code number}, which must exist. */
  public static ClusterVersion of(int number) {
    return ALL.get(number - OLDEST.number);
  }

  /** Formats and messages hold this number, because another build may know more versions. */
  public int getNumber() {
    return number;
  }

  public boolean isAtLeast(ClusterVersion other) {
    return number >= other.number;
  }
}
