package io.onelog.kafka.produce;

import io.onelog.kafka.cluster.TopicDirectory;

/**
 * Counts the groups of batches that one loop has passed on to the shards and that have no outcome
 * yet, by the version of the users and rules that allowed them. Confined to that loop.
 */
final class OpenBatchCounter {
  private final TopicDirectory directory;
  private long accessVersion;
  private int currentCount;
  private int olderCount;

  OpenBatchCounter(TopicDirectory directory) {
    this.directory = directory;
  }

  /** Returns the argument for {@link #removeGroup}. */
  long addGroup() {
    updateVersion();
    currentCount++;
    return accessVersion;
  }

  void removeGroup(long groupAccessVersion) {
    if (groupAccessVersion == accessVersion) {
      currentCount--;
    } else {
      olderCount--;
    }
  }

  boolean hasBatchesUnderOlderAccess() {
    updateVersion();
    return olderCount > 0;
  }

  private void updateVersion() {
    long latestVersion = directory.getMetadata().getAccessControl().version();
    if (accessVersion < latestVersion) {
      accessVersion = latestVersion;
      olderCount += currentCount;
      currentCount = 0;
    }
  }
}
