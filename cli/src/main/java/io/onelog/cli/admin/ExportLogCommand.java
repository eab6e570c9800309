package io.onelog.cli.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.onelog.cli.client.Output;
import io.onelog.core.codec.WireWriter;
import io.onelog.kafka.compression.KafkaDecompressor;
import io.onelog.server.api.Bytes;
import io.onelog.server.api.RecordView;
import io.onelog.storage.Entry;
import io.onelog.storage.log.OfflineStore;
import io.onelog.stream.mapping.Publication;
import io.onelog.stream.mapping.RecordEncoder;
import io.onelog.stream.record.BatchWriter;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.record.Slice;
import io.onelog.stream.server.retained.RetainedMessage;
import io.onelog.stream.server.shard.OfflineShard;
import io.onelog.stream.server.transaction.StoredTransactions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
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
      boolean isKnownCommitted,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean isDeleted,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean isUndecided,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String retainedTopic) {}

  @Option(
      names = "--offset",
      paramLabel = "N",
      description = "Skips the records before this offset.")
  private long firstOffset;

  @Override
  int runCommand(OfflineStore store, List<OfflineStore.LogSummary> logs, Output output)
      throws IOException {
    return printEntries(store, logs, firstOffset, new RecordPrinter(output));
  }

  private final class RecordPrinter implements LogCommand.EntryPrinter {
    private final Output output;
    private LongPredicate isDeleted = _ -> false;
    private StoredTransactions transactions = new StoredTransactions();
    private long stepOffsetMillis;

    RecordPrinter(Output output) {
      this.output = output;
    }

    @Override
    public void startShard(OfflineShard shard) throws IOException {
      isDeleted = shard.findDeletedOffsets(new RecordReader(new KafkaDecompressor()));
      transactions = shard.findTransactions();
      stepOffsetMillis = shard.getStepOffsetMillis();
    }

    @Override
    public void printEntry(
        OfflineStore.LogSummary log, Entry entry, RecordReader records, long endOffset) {
      while (records.next() && records.getOffset() < endOffset) {
        if (records.getOffset() >= firstOffset && !transactions.isAborted(records.getBatch())) {
          output.printJson(
              describeRecord(
                  records,
                  log,
                  entry.getIndex(),
                  isDeleted.test(records.getOffset()),
                  transactions.isUndecided(records.getBatch()),
                  null));
        }
      }
    }

    @Override
    public void printRetainedMessages(OfflineStore.LogSummary log, List<RetainedMessage> messages) {
      for (RetainedMessage retained : messages) {
        if (retained.offset() >= firstOffset) {
          output.printJson(describeRetainedMessage(retained, log, stepOffsetMillis));
        }
      }
    }
  }

  /** The shard does not know its stream's template, so the topic stands in for the key. */
  private static ExportedRecord describeRetainedMessage(
      RetainedMessage retained, OfflineStore.LogSummary log, long stepOffsetMillis) {
    WireWriter body = new WireWriter();
    new RecordEncoder().writeBody(new Publication().setMessage(retained.message()), body);
    BatchWriter batch = new BatchWriter();
    batch.reset(retained.offset(), 0);
    batch.appendRecord(
        retained.expiryStartMs() + stepOffsetMillis, new Slice().wrap(body.toByteArray()));
    RecordReader reader = new RecordReader(new KafkaDecompressor()).wrap(batch.finish());
    reader.next();
    return describeRecord(reader, log, 0, false, false, retained.message().topic());
  }

  private static ExportedRecord describeRecord(
      RecordReader reader,
      OfflineStore.LogSummary log,
      long entryIndex,
      boolean isDeleted,
      boolean isUndecided,
      @Nullable String retainedTopic) {
    List<RecordView.Header> headers = new ArrayList<>();
    reader.rewindHeaders();
    while (reader.nextHeader()) {
      headers.add(
          new RecordView.Header(
              reader.getHeaderName().toString(), LogCommand.encodeField(reader.getHeaderValue())));
    }
    return new ExportedRecord(
        LogCommand.formatName(log.shardId()),
        reader.getOffset(),
        reader.getTimestamp(),
        LogCommand.encodeField(reader.getKey()),
        LogCommand.encodeField(reader.getValue()),
        headers,
        reader.getOffset() < log.startOffset() || entryIndex <= log.commitIndex(),
        isDeleted,
        isUndecided,
        retainedTopic);
  }
}
