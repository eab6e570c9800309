package io.onelog.tiering;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state of tiering in the shards that a node or one of its loops leads.
 *
 * @param problem why uploads or deletions keep failing, or null
 * @param pendingBytes the estimated size of the committed records that await their upload
 * @param overdueMillis for how long the oldest of them have waited beyond the upload interval
 * @param missingKeys the first few objects that an index lists and the store lacks
 * @param backupAgeMillis the longest time that a leader has gone without a backup
 */
@Since(ClusterVersion.V3)
public record TieringReport(
    @Nullable String problem,
    long pendingBytes,
    long overdueMillis,
    List<String> missingKeys,
    long backupAgeMillis) {
  private static final int MAX_KEY_COUNT = 8;

  public TieringReport {
    missingKeys = missingKeys.stream().limit(MAX_KEY_COUNT).toList();
  }

  /** Combines two reports. The problem of this one takes precedence. */
  public TieringReport merge(TieringReport other) {
    return new TieringReport(
        problem == null ? other.problem : problem,
        pendingBytes + other.pendingBytes,
        Math.max(overdueMillis, other.overdueMillis),
        Stream.concat(missingKeys.stream(), other.missingKeys.stream()).toList(),
        Math.max(backupAgeMillis, other.backupAgeMillis));
  }
}
