package io.onelog.tiering.restore;

import io.onelog.metadata.GrowthStep;
import io.onelog.tiering.backup.BackupObject.ShardHead;
import io.onelog.tiering.layout.BackupKeys;
import io.onelog.tiering.layout.ShardDirectory;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The latest backups in the directories of a deleted stream. A restore or an accepted loss may have
 * given up the addition of shards, whose backups remain, and belong to another history.
 */
final class StreamBackups {
  /** The latest head in {@code directory}. */
  record Backup(ShardDirectory directory, int ownerGeneration, ShardHead head) {}

  private static final Comparator<Backup> BY_RECENCY =
      Comparator.comparingInt(Backup::ownerGeneration)
          .thenComparingLong(backup -> backup.head().timeMillis());

  private final List<Backup> backups = new ArrayList<>();

  void addHead(ShardDirectory directory, HeadSearch.Result result) {
    backups.add(
        new Backup(
            directory, BackupKeys.parseOwnerGeneration(result.key(), directory), result.head()));
  }

  /** Returns the heads of all histories. */
  Stream<ShardHead> streamAllHeads() {
    return backups.stream().map(Backup::head);
  }

  String getDirectory() {
    return backups.getFirst().directory().getStreamDirectory();
  }

  /** Returns the head with the latest shard count and settings. */
  ShardHead getLatestHead() {
    return Collections.max(
            selectUnrefutedBackups().values(),
            Comparator.comparingInt(Backup::ownerGeneration)
                .thenComparingInt(backup -> backup.head().shardCount())
                .thenComparing(BY_RECENCY))
        .head();
  }

  /** Returns the backups to restore, by shard index. */
  NavigableMap<Integer, Backup> selectBackups() {
    return selectUnrefutedBackups().headMap(getLatestHead().shardCount(), false);
  }

  /** A shard without a backup gets a directory that has none of another history. */
  List<Integer> listLogGenerations() {
    NavigableMap<Integer, Backup> selected = selectBackups();
    return IntStream.range(0, getLatestHead().shardCount())
        .mapToObj(
            index -> {
              Backup backup = selected.get(index);
              return backup == null
                  ? findUnusedGeneration(index)
                  : backup.directory().logGeneration();
            })
        .toList();
  }

  long getTimeMillis() {
    return selectBackups().values().stream()
        .mapToLong(backup -> backup.head().getCompleteTimeMillis())
        .min()
        .orElseThrow();
  }

  String describe() {
    return "id %d as of %s"
        .formatted(getLatestHead().stream().id(), Instant.ofEpochMilli(getTimeMillis()));
  }

  private int findUnusedGeneration(int index) {
    List<Integer> usedGenerations =
        backups.stream()
            .map(Backup::directory)
            .filter(directory -> directory.shardId().index() == index)
            .map(ShardDirectory::logGeneration)
            .toList();
    int generation = 0;
    while (usedGenerations.contains(generation)) {
      generation++;
    }
    return generation;
  }

  private NavigableMap<Integer, Backup> selectUnrefutedBackups() {
    NavigableMap<Integer, Backup> latestByIndex = new TreeMap<>();
    backups.stream()
        .sorted(BY_RECENCY)
        .forEach(backup -> latestByIndex.put(backup.directory().shardId().index(), backup));
    NavigableMap<Integer, Backup> unrefuted = new TreeMap<>();
    latestByIndex.forEach(
        (index, backup) -> {
          if (!isRefuted(index, backup, unrefuted)) {
            unrefuted.put(index, backup);
          }
        });
    return unrefuted;
  }

  /**
   * Within one history, a later backup of the shard from which {@code index} was split off has that
   * split. One that lags behind the controller has yet to hand off, so its child has no record.
   */
  private static boolean isRefuted(
      int index, Backup backup, NavigableMap<Integer, Backup> lowerBackups) {
    List<GrowthStep> steps = backup.head().stream().growthSteps();
    for (int stepIndex = 0; stepIndex < steps.size(); stepIndex++) {
      GrowthStep step = steps.get(stepIndex);
      if (step.isSplit() && index >= step.previousCount()) {
        int parentIndex = index % step.previousCount();
        Backup parent = lowerBackups.get(parentIndex);
        if (parent != null && BY_RECENCY.compare(parent, backup) > 0) {
          List<GrowthStep> parentSteps = parent.head().stream().growthSteps();
          if (stepIndex >= parentSteps.size() || !isSameSplit(step, parentSteps.get(stepIndex))) {
            return true;
          }
        }
      }
    }
    // A lost shard of a stream without MQTT topics has no parent.
    return !lowerBackups.isEmpty()
        && lowerBackups.values().stream()
            .allMatch(
                lower ->
                    lower.head().shardCount() <= index && BY_RECENCY.compare(lower, backup) > 0);
  }

  private static boolean isSameSplit(GrowthStep first, GrowthStep second) {
    return second.isSplit()
        && first.previousCount() == second.previousCount()
        && first.shardCount() == second.shardCount();
  }
}
