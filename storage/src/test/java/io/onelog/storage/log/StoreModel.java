package io.onelog.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.storage.LogStore;
import io.onelog.storage.ShardLog;
import io.onelog.storage.TestEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Every state that a store has been in, and the oldest one that a crash may take it back to. */
final class StoreModel {
  private final List<SortedMap<ShardId, LogModel>> versions = new ArrayList<>();
  private final Map<TestEntry, Integer> versionOfAppend = new HashMap<>();
  private int durableVersion;

  StoreModel() {
    versions.add(new TreeMap<>());
  }

  SortedMap<ShardId, LogModel> getLogs() {
    return versions.getLast();
  }

  LogModel getLog(ShardId shardId) {
    return getLogs().getOrDefault(shardId, LogModel.EMPTY);
  }

  void putLog(ShardId shardId, LogModel log) {
    versions.add(new TreeMap<>(getLogs()));
    getLogs().put(shardId, log);
  }

  void removeLog(ShardId shardId) {
    versions.add(new TreeMap<>(getLogs()));
    getLogs().remove(shardId);
  }

  void append(ShardId shardId, List<TestEntry> entries) {
    putLog(shardId, getLog(shardId).append(entries));
    entries.forEach(entry -> versionOfAppend.put(entry, versions.size() - 1));
  }

  /** A durable entry makes every change before its append durable, in all logs. */
  void recordDurable(ShardLog log) {
    LogModel expected = getLog(log.getShardId());
    assertThat(log.getDurableIndex()).isLessThanOrEqualTo(expected.getLastIndex());
    if (log.getDurableIndex() >= expected.firstIndex()) {
      TestEntry entry = expected.getEntry(log.getDurableIndex());
      durableVersion = Math.max(durableVersion, versionOfAppend.getOrDefault(entry, 0));
    }
  }

  /**
   * Checks that {@code store} has recovered to a past state, which is at least the durable one
   * unless the store says that it is damaged, and continues from that state.
   */
  void matchRecovery(LogStore store) {
    SortedMap<ShardId, LogModel.Bounds> recovered = new TreeMap<>();
    store.getShardIds().forEach(id -> recovered.put(id, LogModel.Bounds.of(store.openLog(id))));
    int oldestVersion = store.isDamaged() ? 0 : durableVersion;
    int version = versions.size() - 1;
    while (version > oldestVersion && !getBounds(version).equals(recovered)) {
      version--;
    }
    assertThat(recovered).as("recovered logs").isEqualTo(getBounds(version));
    versions.subList(version + 1, versions.size()).clear();
    durableVersion = version;
    versionOfAppend.clear();
  }

  private SortedMap<ShardId, LogModel.Bounds> getBounds(int version) {
    SortedMap<ShardId, LogModel.Bounds> bounds = new TreeMap<>();
    versions.get(version).forEach((shardId, log) -> bounds.put(shardId, log.getBounds()));
    return bounds;
  }
}
