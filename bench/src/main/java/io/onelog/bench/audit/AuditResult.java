package io.onelog.bench.audit;

import java.util.List;

/**
 * The verdict of the audit, with the totals of each reader. Totals include the warm-up.
 *
 * @param expiredCommandCount commands that were due after the warm-up, and expired on their way
 */
public record AuditResult(
    Totals readings,
    Totals commands,
    long expiredCommandCount,
    List<Reader> readers,
    List<Finding> findings) {

  /** The senders' totals for one flow. */
  public record Totals(long scheduledCount, long acknowledgedCount) {}

  /**
   * One reader's totals.
   *
   * @param readCount distinct messages read
   * @param allowedDuplicateCount QoS 1 duplicates that a lost connection explains
   */
  public record Reader(String scope, long readCount, long allowedDuplicateCount) {}

  public boolean isClean() {
    return findings.isEmpty();
  }

  /** Returns the occurrences of {@code fault}, summed over all scopes. */
  public long countFaults(FindingKind fault) {
    return findings.stream()
        .filter(finding -> finding.fault() == fault)
        .mapToLong(Finding::count)
        .sum();
  }
}
