package io.onelog.metadata.ratis;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that allocates a voter's space before it is needed. If the disk is full, it takes a
 * snapshot instead, whose purge returns the closed segments.
 */
final class VoterSpaceAllocator {
  private static final Logger LOG = LoggerFactory.getLogger(VoterSpaceAllocator.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  /** A log that exceeds this and the snapshot is purged, however few entries it has. */
  private static final long MAX_LOG_BYTES = 64 << 20;

  private final VoterLogIndex logIndex;
  private final SpareSegments spares;
  private final ListenerStateMachine stateMachine;
  private final int segmentBytes;
  private final LongFunction<CompletableFuture<Long>> purgeFunction;
  private final Semaphore requests = new Semaphore(0);
  private final Thread thread =
      Thread.ofPlatform().name("ratis-allocator").daemon().unstarted(this::runChecks);
  private volatile boolean isStopped;
  private boolean hasAllocationFailed;

  VoterSpaceAllocator(
      VoterLogIndex logIndex,
      SpareSegments spares,
      ListenerStateMachine stateMachine,
      int segmentBytes,
      LongFunction<CompletableFuture<Long>> purgeFunction) {
    this.logIndex = logIndex;
    this.spares = spares;
    this.stateMachine = stateMachine;
    this.segmentBytes = segmentBytes;
    this.purgeFunction = purgeFunction;
  }

  void start() {
    thread.start();
  }

  void requestAllocation() {
    requests.release();
  }

  void stop() {
    isStopped = true;
    requests.release();
  }

  void awaitTermination() throws InterruptedException {
    thread.join();
  }

  private void runChecks() {
    try {
      while (!isStopped) {
        VoterSnapshots snapshots = stateMachine.getSnapshots();
        if (!tryAllocateSegments()
            || logIndex.getSizeBytes() > Math.max(MAX_LOG_BYTES, snapshots.getContentBytes())) {
          purgeClosedSegments();
        }
        tryAllocateSnapshots(snapshots);
        if (requests.tryAcquire(CHECK_INTERVAL.toNanos(), TimeUnit.NANOSECONDS)) {
          requests.drainPermits();
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean tryAllocateSegments() {
    try {
      spares.allocateSpares();
      return true;
    } catch (IOException failure) {
      reportFailure(failure);
      return false;
    }
  }

  /** The state grows by about the size of the entries that change it. */
  private void tryAllocateSnapshots(VoterSnapshots snapshots) {
    long stepBytes = segmentBytes / 4;
    long requiredBytes = snapshots.getContentBytes() + logIndex.getSizeBytes() + segmentBytes;
    try {
      snapshots.allocateSpares(requiredBytes / stepBytes * stepBytes);
    } catch (IOException failure) {
      reportFailure(failure);
    }
  }

  private void purgeClosedSegments() {
    long appliedIndex = stateMachine.getLastAppliedTermIndex().getIndex();
    if (logIndex.computeStartIndexAfterPurge(appliedIndex) > logIndex.getStartIndex()) {
      try {
        // The writer requests an allocation once it has returned the segments.
        var _ = purgeFunction.apply(stateMachine.takeSnapshot());
      } catch (IOException failure) {
        LOG.warn("Cannot take a snapshot at appliedIndex={}: {}", appliedIndex, failure.toString());
      }
    }
  }

  private void reportFailure(IOException failure) {
    if (!hasAllocationFailed) {
      hasAllocationFailed = true;
      LOG.warn(
          "The voter reuses its files, because it cannot allocate more: {}", failure.toString());
    }
  }
}
