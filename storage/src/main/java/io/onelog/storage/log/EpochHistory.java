package io.onelog.storage.log;

import io.onelog.storage.Entry;
import io.onelog.storage.EpochStart;
import io.onelog.storage.segment.Bisection;
import java.util.ArrayList;
import java.util.List;

/** Where each leader epoch starts in a log. */
final class EpochHistory {
  private final List<EpochStart> starts = new ArrayList<>();

  // Copies of the last start, which save each append three cache misses.
  private int lastEpoch;
  private long lastFirstIndex;

  List<EpochStart> getStarts() {
    return List.copyOf(starts);
  }

  int getLastEpoch() {
    return lastEpoch;
  }

  int getEpochAt(long index) {
    if (lastFirstIndex <= index) {
      return lastEpoch;
    }
    int next = Bisection.findFirst(starts.size(), i -> starts.get(i).firstIndex() > index);
    return next == 0 ? 0 : starts.get(next - 1).epoch();
  }

  void addEntry(Entry entry) {
    if (entry.getEpoch() > getLastEpoch()) {
      starts.add(new EpochStart(entry.getEpoch(), entry.getIndex(), entry.getBaseOffset()));
      copyLastStart();
    }
  }

  /** Adds those of {@code newStarts} whose epoch is above the last one. */
  void addStarts(List<EpochStart> newStarts) {
    for (EpochStart start : newStarts) {
      if (start.epoch() > getLastEpoch()) {
        starts.add(start);
        copyLastStart();
      }
    }
  }

  void truncateAfter(long index) {
    while (!starts.isEmpty() && starts.getLast().firstIndex() > index) {
      starts.removeLast();
    }
    copyLastStart();
  }

  void clear() {
    starts.clear();
    copyLastStart();
  }

  private void copyLastStart() {
    lastEpoch = starts.isEmpty() ? 0 : starts.getLast().epoch();
    lastFirstIndex = starts.isEmpty() ? 0 : starts.getLast().firstIndex();
  }
}
