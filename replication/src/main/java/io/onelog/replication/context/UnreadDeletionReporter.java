package io.onelog.replication.context;

import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.Command;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.UnreadRecords;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Reports the records that one loop has deleted unread before cluster version 3, one report at a
 * time.
 */
public final class UnreadDeletionReporter {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** The controller keeps no more totals. */
  private static final int MAX_READER_COUNT = 256;

  private final EventLoop loop;
  private final MetadataClient client;
  private final SequencedMap<UnreadRecords.Reader, UnreadRecords> unsentRecords =
      new LinkedHashMap<>();
  private boolean isReporting;

  UnreadDeletionReporter(EventLoop loop, MetadataClient client) {
    this.loop = loop;
    this.client = client;
  }

  public void addRecords(UnreadRecords records) {
    unsentRecords.merge(records.getReader(), records, UnreadRecords::plus);
    if (unsentRecords.size() > MAX_READER_COUNT) {
      unsentRecords.pollFirstEntry();
    }
    startReport();
  }

  private void startReport() {
    if (isReporting || unsentRecords.isEmpty()) {
      return;
    }
    isReporting = true;
    submitReport(
        new Command.ReportUnreadDeletions(
            loop.getRandom().nextLong(), List.copyOf(unsentRecords.values())));
    unsentRecords.clear();
  }

  private void submitReport(Command report) {
    client.submit(
        report,
        result -> {
          if (result.isOk()) {
            isReporting = false;
            startReport();
          } else {
            loop.schedule(RETRY_DELAY, () -> submitReport(report));
          }
        });
  }
}
