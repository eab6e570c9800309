package io.onelog.core.codec;

/**
 * The cluster versions of one node. Thread-safe.
 *
 * <p>A version is <em>prepared</em> once the node's data directory refuses builds that lack it, and
 * <em>active</em> once every node has prepared it. Only an active version is written. Data of a
 * version therefore proves that it is active, so a node that has decoded a value can also encode
 * it, whether or not its metadata is current.
 */
public final class VersionGate {
  private final String build;
  private final ClusterVersion newestVersion;
  private volatile ClusterVersion preparedVersion = ClusterVersion.OLDEST;
  private volatile ClusterVersion activeVersion = ClusterVersion.OLDEST;

  /** Creates the gate of a process that is not a server, such as an offline tool. */
  public VersionGate() {
    this("unknown", ClusterVersion.NEWEST);
  }

  public VersionGate(String build, ClusterVersion newestVersion) {
    this.build = build;
    this.newestVersion = newestVersion;
  }

  /** Returns the name of the running build, for operators. */
  public String getBuild() {
    return build;
  }

  /** Returns the last version that this node decodes. */
  public ClusterVersion getNewestVersion() {
    return newestVersion;
  }

  /** Returns the version that every node of the cluster must support. */
  public ClusterVersion getPreparedVersion() {
    return preparedVersion;
  }

  /** Returns the version to write. It never decreases. */
  public ClusterVersion getActiveVersion() {
    return activeVersion;
  }

  public boolean isActive(ClusterVersion version) {
    return activeVersion.isAtLeast(version);
  }

  /** Throws {@link InactiveVersionException}, which names {@code feature}, if it is used early. */
  public void requireActive(ClusterVersion version, String feature) {
    if (!isActive(version)) {
      throw new InactiveVersionException(feature, version, activeVersion);
    }
  }

  public synchronized void markPrepared(ClusterVersion version) {
    if (version.isAtLeast(preparedVersion)) {
      preparedVersion = version;
    }
  }

  public synchronized void markActive(ClusterVersion version) {
    markPrepared(version);
    if (version.isAtLeast(activeVersion)) {
      activeVersion = version;
    }
  }

  /**
   * Returns the version of data that states {@code number}, or throws {@link DecodeException}. Only
   * a prepared version becomes active, so a node of another cluster activates none.
   */
  public ClusterVersion acceptVersion(int number) {
    ClusterVersion active = activeVersion;
    if (number == active.getNumber()) {
      return active;
    }
    if (number < ClusterVersion.OLDEST.getNumber() || number > newestVersion.getNumber()) {
      throw new DecodeException(
          "the data has cluster version %d, and this build supports versions up to %d"
              .formatted(number, newestVersion.getNumber()));
    }
    ClusterVersion version = ClusterVersion.of(number);
    if (preparedVersion.isAtLeast(version)) {
      markActive(version);
    }
    return version;
  }
}
