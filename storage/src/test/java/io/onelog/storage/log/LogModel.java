package io.onelog.storage.log;

import io.onelog.storage.EpochStart;
import io.onelog.storage.ShardLog;
import io.onelog.storage.TestEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The expected contents of one log, as an immutable value. */
record LogModel(
    long firstIndex, long startOffset, List<EpochStart> epochs, List<TestEntry> entries) {
  static final LogModel EMPTY = new LogModel(1, 0, List.of(), List.of());

  /** What a log reveals without being read. Epochs are never reused, so it implies the entries. */
  record Bounds(
      long firstIndex, long lastIndex, long startOffset, long endOffset, List<EpochStart> epochs) {
    static Bounds of(ShardLog log) {
      return new Bounds(
          log.getFirstIndex(),
          log.getLastIndex(),
          log.getStartOffset(),
          log.getEndOffset(),
          log.getEpochHistory());
    }
  }

  Bounds getBounds() {
    return new Bounds(firstIndex, getLastIndex(), startOffset, getEndOffset(), epochs);
  }

  long getLastIndex() {
    return firstIndex + entries.size() - 1;
  }

  long getEndOffset() {
    return getEndOffset(getLastIndex());
  }

  long getEndOffset(long index) {
    return index < firstIndex ? startOffset : getEntry(index).getEndOffset();
  }

  TestEntry getEntry(long index) {
    return entries.get((int) (index - firstIndex));
  }

  List<TestEntry> getRange(long first, long last) {
    return entries.subList((int) (first - firstIndex), (int) (last - firstIndex + 1));
  }

  long findIndex(Predicate<TestEntry> predicate) {
    return entries.stream()
        .filter(predicate)
        .map(TestEntry::index)
        .findFirst()
        .orElse(ShardLog.NO_INDEX);
  }

  LogModel append(List<TestEntry> added) {
    List<EpochStart> newEpochs = new ArrayList<>(epochs);
    for (TestEntry entry : added) {
      if (newEpochs.isEmpty() || newEpochs.getLast().epoch() < entry.epoch()) {
        newEpochs.add(new EpochStart(entry.epoch(), entry.index(), entry.baseOffset()));
      }
    }
    return new LogModel(
        firstIndex,
        startOffset,
        newEpochs,
        Stream.concat(entries.stream(), added.stream()).toList());
  }

  LogModel truncateAfter(long index) {
    return new LogModel(
        firstIndex,
        startOffset,
        epochs.stream().filter(start -> start.firstIndex() <= index).toList(),
        getRange(firstIndex, index));
  }

  LogModel deleteBefore(long index) {
    return new LogModel(index, getEndOffset(index - 1), epochs, getRange(index, getLastIndex()));
  }
}
