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

/**
 * Reports a parent's {@link RecordEnds}, so that a group which commits its last record's offset
 * plus one is not held in the children. See journal/2723-groups-wait-for-records.md.
 */
final class RecordEndReporter {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

  private final EventLoop loop;
  private final Replica replica;
  private boolean isRunning;
  private boolean isClosed;

  RecordEndReporter(EventLoop loop, Replica replica) {
    this.loop = loop;
    this.replica = replica;
  }

  /** Starts a report, unless one is running or the metadata lacks none. */
  void reportIfDue(MetadataClient controller) {
    StreamInfo stream = controller.getMetadata().getStream(replica.getShardId().streamId());
    if (isRunning || isClosed || stream == null) {
      return;
    }
    int shardIndex = replica.getShardId().index();
    for (GrowthStep step : stream.growthSteps()) {
      if (step.lacksRecordEnds(shardIndex)
          && replica.getVersionGate().isActive(ClusterVersion.V4)) {
        isRunning = true;
        searchEnds(controller, step.handoffOffsets().get(shardIndex));
        return;
      }
    }
  }

  void close() {
    isClosed = true;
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
