package io.onelog.session.server.routing;

import io.onelog.core.ShardId;
import io.onelog.core.loop.BudgetedJob;
import io.onelog.core.loop.EventLoop;
import io.onelog.session.server.state.SubscriptionIndex;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;

/**
 * Groups the backlog searches of a shard loop into {@link SharedScan}s, and runs their steps. See
 * journal/100-backlog-scans-starve-commands.md.
 */
final class BacklogScanner {

  /** Searches of fewer offsets have the length class 0. */
  private static final int SHORT_SEARCH_LENGTH = 4096;

  /** Each further class has searches of up to 16 times the length. */
  private static final int BITS_PER_LENGTH_CLASS = 4;

  /** The concurrent scans of one source for searches of the length class 0. */
  private static final int MAX_SHORT_SCAN_COUNT = 4;

  /** A scan with this many searches takes all further ones, because sharing then saves most. */
  private static final int MIN_SHARED_SEARCH_COUNT = 4;

  /**
   * Searches share a scan only with those of a similar cost. A session that is slightly behind
   * therefore never waits for a pass over a long log, nor one with local records for the object
   * store.
   */
  private record ScanKey(
      ShardId source,
      boolean readsAllKeys,
      int levelMask,
      int lengthClass,
      boolean isRemote,
      int scanIndex) {
    ScanKey withScanIndex(int index) {
      return new ScanKey(source, readsAllKeys, levelMask, lengthClass, isRemote, index);
    }
  }

  private final EventLoop loop;
  private final SubscriptionIndex index;
  private final LogReader reader;
  private final Runnable onIdle;
  private final BudgetedJob job;
  private final Map<ScanKey, SharedScan> scans = new HashMap<>();

  /** The scans that do not wait for a read. */
  private final Queue<ScanKey> runnableKeys = new ArrayDeque<>();

  BacklogScanner(EventLoop loop, SubscriptionIndex index, LogReader reader, Runnable onIdle) {
    this.loop = loop;
    this.index = index;
    this.reader = reader;
    this.onIdle = onIdle;
    job = new BudgetedJob(loop, this::runNextStep);
  }

  void addSearch(ShardId source, BacklogSearch search) {
    long relativeLength = (search.endOffset - search.fromOffset) / SHORT_SEARCH_LENGTH;
    int lengthClass =
        Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(relativeLength), BITS_PER_LENGTH_CLASS);
    ScanKey key =
        new ScanKey(
            source,
            search.filters.keyHashes() == null,
            search.filters.levelMask(),
            lengthClass,
            reader.isRemote(source, search.fromOffset),
            0);
    scans.computeIfAbsent(selectScan(key), this::startScan).addSearch(search);
  }

  /**
   * With large messages, even a short pass takes many reads, and a session would get one inbox per
   * pass. So a few short searches get a scan each, and those scans alternate read by read.
   */
  private ScanKey selectScan(ScanKey firstKey) {
    if (firstKey.lengthClass() == 0
        && !firstKey.isRemote()
        && countSearches(firstKey) < MIN_SHARED_SEARCH_COUNT) {
      for (int index = 0; index < MAX_SHORT_SCAN_COUNT; index++) {
        ScanKey key = firstKey.withScanIndex(index);
        if (countSearches(key) == 0) {
          return key;
        }
      }
    }
    return firstKey;
  }

  private int countSearches(ScanKey key) {
    SharedScan scan = scans.get(key);
    return scan == null ? 0 : scan.countSearches();
  }

  /** Returns whether every page that was read has been passed to its searches. */
  boolean isIdle() {
    return runnableKeys.isEmpty();
  }

  private SharedScan startScan(ScanKey key) {
    scheduleScan(key);
    return new SharedScan(
        loop,
        index,
        reader,
        key.source(),
        () -> scheduleScan(key),
        key.isRemote() ? null : search -> addSearch(key.source(), search));
  }

  private void scheduleScan(ScanKey key) {
    runnableKeys.add(key);
    job.scheduleSteps();
  }

  private boolean runNextStep() {
    ScanKey key = runnableKeys.peek();
    if (key == null) {
      onIdle.run();
      return false;
    }
    switch (Objects.requireNonNull(scans.get(key)).runStep()) {
      case RUNNABLE -> {}
      case READING -> runnableKeys.remove();
      case FINISHED -> scans.remove(runnableKeys.remove());
    }
    return true;
  }
}
