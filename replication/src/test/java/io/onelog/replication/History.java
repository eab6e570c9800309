package io.onelog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What the replicas of one shard have declared committed. It fails at the first contradiction. */
final class History {
  private final Map<Long, Long> hashesByRecordCount = new HashMap<>();
  private final NavigableMap<Long, Long> acknowledgedValues = new TreeMap<>();
  private final NavigableMap<Integer, Long> committedCountsByEpoch = new TreeMap<>();

  /** Checks that every replica commits the same first {@code recordCount} records. */
  void recordCommit(int epoch, long recordCount, long hash) {
    assertThat(hashesByRecordCount.computeIfAbsent(recordCount, _ -> hash))
        .as("hash of the first %d committed records", recordCount)
        .isEqualTo(hash);
    committedCountsByEpoch.merge(epoch, recordCount, Math::max);
  }

  void recordAcknowledgment(long offset, long value) {
    assertThat(acknowledgedValues.put(offset, value)).as("offset %d", offset).isNull();
  }

  /** Checks that the leader of {@code epoch} starts with everything that was committed before. */
  void recordLeader(int epoch, long recordCount) {
    assertThat(committedCountsByEpoch.headMap(epoch).values())
        .as("records committed before epoch %d", epoch)
        .allMatch(committedCount -> committedCount <= recordCount);
  }

  /** Stops requiring that new leaders have the commits so far, once their loss is accepted. */
  void acceptLoss() {
    committedCountsByEpoch.clear();
  }

  /** Also allows the lost offsets to be used again. */
  void forgetRecords() {
    acceptLoss();
    hashesByRecordCount.clear();
    acknowledgedValues.clear();
  }

  /** Returns the acknowledged values by offset. */
  NavigableMap<Long, Long> getAcknowledgedValues() {
    return acknowledgedValues;
  }

  long getAcknowledgedEndOffset() {
    return acknowledgedValues.isEmpty() ? 0 : acknowledgedValues.lastKey() + 1;
  }
}
