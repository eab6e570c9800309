package io.onelog.cli.admin;

import io.onelog.cli.client.Output;
import io.onelog.server.api.Bytes;
import io.onelog.server.api.RecordView;
import io.onelog.storage.log.OfflineStore;
import io.onelog.stream.record.RecordReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code onelog log export}. */
@Command(name = "export", description = "Prints every record as one line of JSON.")
final class ExportLogCommand extends LogCommand.OfflineCommand {
  /** A record after the saved commit index may have been acknowledged too. */
  private record ExportedRecord(
      String shard,
      long offset,
      long timestampMs,
      @Nullable Bytes key,
      @Nullable Bytes value,
      List<RecordView.Header> headers,
      boolean isKnownCommitted) {}

  @Option(
      names = "--offset",
      paramLabel = "N",
      description = "Skips the records before this offset.")
  private long firstOffset;

  @Override
  int runCommand(OfflineStore store, List<OfflineStore.LogSummary> logs, Output output)
      throws IOException {
    return printEntries(
        store,
        logs,
        firstOffset,
        (log, entry, records) -> {
          while (records.next()) {
            if (records.getOffset() >= firstOffset) {
              output.printJson(describeRecord(records, log, entry.getIndex()));
            }
          }
        });
  }

  private static ExportedRecord describeRecord(
      RecordReader reader, OfflineStore.LogSummary log, long entryIndex) {
    List<RecordView.Header> headers = new ArrayList<>();
    reader.rewindHeaders();
    while (reader.nextHeader()) {
      headers.add(
          new RecordView.Header(
              reader.getHeaderName().toString(), LogCommand.encodeField(reader.getHeaderValue())));
    }
    return new ExportedRecord(
        log.shardId().toString(),
        reader.getOffset(),
        reader.getTimestamp(),
        LogCommand.encodeField(reader.getKey()),
        LogCommand.encodeField(reader.getValue()),
        headers,
        entryIndex <= log.commitIndex());
  }
}
