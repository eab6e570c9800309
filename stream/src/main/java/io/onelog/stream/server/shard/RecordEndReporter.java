package io.onelog.stream.server.shard;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.Command;
import io.onelog.metadata.GrowthStep;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.RecordEnds;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.Replica;
import io.onelog.replication.VisibleRecords;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reports a parent's {@link RecordEnds}, so that a group which commits its last record's offset
 * plus one is not held in the children. See journal/2723-groups-wait-for-records.md. Each leader
 * verifies the stored ends, because a restore or an accepted loss may have removed the last
 * records, and the loss of unreadable entries leaves no trace in the epochs.
 */
final class RecordEndReporter {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

  private final EventLoop loop;
  private final Replica replica;

  /** The results of this leader's searches, by hand-off offset. */
  private final Map<Long, RecordEnds> foundEnds = new HashMap<>();

  private @Nullable MetadataClient lastController;

  /** The splits take turns, because the search for one may keep failing. */
  private int searchedShardCount;

  private boolean isRunning;
  private boolean isClosed;

  RecordEndReporter(EventLoop loop, Replica replica) {
    this.loop = loop;
    this.replica = replica;
  }

  /** Starts a report, unless one is running or the metadata needs none. */
  void reportIfDue(MetadataClient controller) {
    lastController = controller;
    GrowthStep step = isRunning || isClosed ? null : findDueStep(controller);
    if (step != null) {
      isRunning = true;
      searchedShardCount = step.shardCount();
      searchEnds(controller, step.handoffOffsets().get(replica.getShardId().index()));
    }
  }

  /** A search that needs a lost entry fails, and is repeated until the entry has been replaced. */
  void onEntriesLost() {
    foundEnds.clear();
    if (lastController != null) {
      reportIfDue(lastController);
    }
  }

  void close() {
    isClosed = true;
  }

  private @Nullable GrowthStep findDueStep(MetadataClient controller) {
    StreamInfo stream = controller.getMetadata().getStream(replica.getShardId().streamId());
    GrowthStep firstDue = null;
    for (GrowthStep step : stream == null ? List.<GrowthStep>of() : stream.growthSteps()) {
      if (needsSearch(step, replica.getShardId().index())) {
        if (step.shardCount() > searchedShardCount) {
          return step;
        }
        firstDue = firstDue == null ? step : firstDue;
      }
    }
    return firstDue;
  }

  private boolean needsSearch(GrowthStep step, int shardIndex) {
    RecordEnds storedEnds = step.recordEnds().get(shardIndex);
    if (storedEnds == null) {
      return step.lacksRecordEnds(shardIndex)
          && replica.getVersionGate().isActive(ClusterVersion.V4);
    }
    return replica.getVersionGate().isActive(ClusterVersion.V5)
        && !storedEnds.equals(foundEnds.get(step.handoffOffsets().get(shardIndex)));
  }

  /** The first search fails while a transaction from before {@code handoffOffset} is open. */
  private void searchEnds(MetadataClient controller, long handoffOffset) {
    RecordEndSearch.findRecordEnd(
        VisibleRecords.ofCommitted(replica),
        handoffOffset,
        committedOffset -> {
          if (isClosed || committedOffset == RecordEndSearch.FAILED) {
            scheduleCheck(controller);
            return;
          }
          RecordEndSearch.findRecordEnd(
              VisibleRecords.of(replica),
              handoffOffset,
              offset ->
                  submitEnds(controller, handoffOffset, new RecordEnds(offset, committedOffset)));
        });
  }

  private void submitEnds(MetadataClient controller, long handoffOffset, RecordEnds ends) {
    if (isClosed || ends.uncommittedOffset() == RecordEndSearch.FAILED) {
      scheduleCheck(controller);
      return;
    }
    foundEnds.put(handoffOffset, ends);
    if (findDueStep(controller) == null) {
      scheduleCheck(controller);
    } else {
      controller.submit(
          new Command.ReportRecordEnds(replica.getShardId(), handoffOffset, ends),
          _ -> scheduleCheck(controller));
    }
  }

  private void scheduleCheck(MetadataClient controller) {
    loop.schedule(
        RETRY_INTERVAL,
        () -> {
          isRunning = false;
          reportIfDue(controller);
        });
  }
}
