package io.onelog.cli.admin;

import static io.onelog.cli.client.Quantities.formatBytes;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.onelog.cli.client.CommandException;
import io.onelog.cli.client.ExitCodes;
import io.onelog.cli.client.Output;
import io.onelog.cli.client.Quantities;
import io.onelog.cli.client.Table;
import io.onelog.core.ShardId;
import io.onelog.kafka.compression.KafkaDecompressor;
import io.onelog.metadata.identity.IdentityFile;
import io.onelog.server.api.Bytes;
import io.onelog.storage.Entry;
import io.onelog.storage.EntryType;
import io.onelog.storage.SegmentSummary;
import io.onelog.storage.disk.ReadOnlyFileSystem;
import io.onelog.storage.log.OfflineStore;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.record.Slice;
import io.onelog.stream.server.retained.RetainedMessage;
import io.onelog.stream.server.shard.OfflineShard;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code onelog log}. */
@Command(
    name = "log",
    description = "Reads the data directory of a stopped node, and changes nothing in it.",
    subcommands = {
      LogCommand.InspectLog.class,
      LogCommand.VerifyLog.class,
      ExportLogCommand.class,
      ExportControllerCommand.class
    })
public final class LogCommand {
  @FunctionalInterface
  interface EntryPrinter {
    /** Prints {@code entry} with those of its {@code records} that are below {@code endOffset}. */
    void printEntry(OfflineStore.LogSummary log, Entry entry, RecordReader records, long endOffset);

    /** Precedes the entries of {@code shard}. */
    default void startShard(OfflineShard shard) throws IOException {}

    /** Follows the entries with compacted records, and precedes those of the segments. */
    default void printRetainedMessages(
        OfflineStore.LogSummary log, List<RetainedMessage> messages) {}
  }

  /** Opens the directory for a subcommand. */
  abstract static class OfflineCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DATA_DIR", description = "The node's data_dir.")
    private Path directory = Path.of("");

    @Option(
        names = "--shard",
        paramLabel = "STREAM_ID-INDEX",
        description =
            "Only this shard, such as 1-0. If it has several logs, add the generation, as in 1-0@0.")
    private @Nullable String shardName;

    @Mixin private Output output = new Output();

    abstract int runCommand(OfflineStore store, List<OfflineStore.LogSummary> logs, Output output)
        throws IOException;

    boolean hasShardOption() {
      return shardName != null;
    }

    /**
     * Passes the entries of {@code logs} from {@code firstOffset} on to {@code printer}, reports
     * any damage to the store or to those logs, and returns the exit code.
     */
    int printEntries(
        OfflineStore store,
        List<OfflineStore.LogSummary> logs,
        long firstOffset,
        EntryPrinter printer)
        throws IOException {
      Set<String> problems = new LinkedHashSet<>(store.listStoreProblems());
      RecordReader reader = new RecordReader(new KafkaDecompressor());
      for (OfflineStore.LogSummary log : logs) {
        OfflineShard shard = new OfflineShard(store, log);
        printer.startShard(shard);
        if (firstOffset < log.startOffset()) {
          shard.scanCompactedRecords(
              reader,
              (entry, records) -> printer.printEntry(log, entry, records, log.startOffset()));
          printer.printRetainedMessages(log, shard.listRetainedMessages());
        }
        problems.addAll(shard.listProblems());
        problems.addAll(
            store.scanLog(
                log.shardId(),
                firstOffset,
                entry -> {
                  printer.printEntry(
                      log, entry, reader.wrap(entry.sliceRecords()), entry.getEndOffset());
                  return !output.isClosed();
                }));
      }
      return reportProblems(problems, output);
    }

    @Override
    public Integer call() throws IOException {
      try (ReadOnlyFileSystem files = ReadOnlyFileSystem.open(directory)) {
        OfflineStore store = OfflineStore.load(files, IdentityFile.readWalPosition(files));
        List<OfflineStore.LogSummary> logs =
            store.listLogs().stream()
                .filter(log -> shardName == null || isNamed(log.shardId(), shardName))
                .toList();
        if (logs.size() > 1 && shardName != null) {
          throw new CommandException(
              ExitCodes.USAGE,
              "shard %s has several logs; select one of %s"
                  .formatted(
                      shardName, logs.stream().map(log -> formatFullName(log.shardId())).toList()));
        }
        if (logs.isEmpty() && shardName != null) {
          throw new CommandException(
              ExitCodes.NOT_FOUND, directory + " has no log of shard " + shardName);
        }
        return runCommand(store, logs, output);
      }
    }
  }

  @Command(name = "inspect", description = "Lists the logs, or one log's segments or entries.")
  static final class InspectLog extends OfflineCommand {
    private record Listing(List<String> problems, List<LogView> logs) {}

    private record LogView(
        ShardId shardId,
        int logGeneration,
        @JsonUnwrapped @JsonIgnoreProperties("shard_id") OfflineStore.LogSummary summary) {
      LogView(OfflineStore.LogSummary log) {
        this(log.shardId().withoutLogGeneration(), log.shardId().getLogGeneration(), log);
      }
    }

    private record EntryView(
        long index,
        int epoch,
        EntryType type,
        boolean isKnownCommitted,
        long baseOffset,
        int recordCount,
        int stateBytes,
        List<StoredRecord> records) {}

    private record StoredRecord(
        long offset, long timestampMs, @Nullable Bytes key, @Nullable Bytes value) {}

    @Option(names = "--entries", description = "Prints the entries and records of --shard.")
    private boolean showsEntries;

    @Option(
        names = "--offset",
        paramLabel = "N",
        description = "Starts --entries at the entry that holds this offset.")
    private long firstOffset;

    @Override
    int runCommand(OfflineStore store, List<OfflineStore.LogSummary> logs, Output output)
        throws IOException {
      if (!showsEntries) {
        output.printResult(
            new Listing(store.listStoreProblems(), logs.stream().map(LogView::new).toList()),
            () -> printLogs(logs, output));
      } else if (!hasShardOption()) {
        throw new CommandException(ExitCodes.USAGE, "--entries needs --shard");
      }
      return printEntries(
          store,
          showsEntries ? logs : List.of(),
          firstOffset,
          (log, entry, records, endOffset) ->
              printEntry(describeEntry(entry, log, records, endOffset), output));
    }

    private void printLogs(List<OfflineStore.LogSummary> logs, Output output) {
      Table table =
          new Table(
              "SHARD",
              "EPOCH",
              "FIRST INDEX",
              "LAST INDEX",
              "COMMITTED",
              "SNAPSHOT",
              "START",
              "END",
              "SEGMENTS",
              "SIZE",
              "DAMAGED");
      Table segments = new Table("FIRST INDEX", "LAST INDEX", "START", "END", "SIZE", "FILE");
      for (OfflineStore.LogSummary log : logs) {
        table.addRow(
            formatName(log.shardId()),
            log.lastEpoch(),
            log.firstIndex(),
            log.lastIndex(),
            log.commitIndex(),
            log.snapshotIndex() == 0 ? null : log.snapshotIndex(),
            log.startOffset(),
            log.endOffset(),
            log.segments().size(),
            formatBytes(log.sizeBytes()),
            log.isDamaged());
      }
      if (hasShardOption()) {
        for (OfflineStore.StoredSegment segment : logs.getFirst().segments()) {
          SegmentSummary range = segment.summary();
          segments.addRow(
              range.firstIndex(),
              range.lastIndex(),
              range.baseOffset(),
              range.endOffset(),
              formatBytes(range.sizeBytes()),
              segment.path());
        }
      }
      output.printSections(table, segments);
    }

    private static EntryView describeEntry(
        Entry entry, OfflineStore.LogSummary log, RecordReader reader, long endOffset) {
      List<StoredRecord> records = new ArrayList<>();
      while (reader.next() && reader.getOffset() < endOffset) {
        records.add(
            new StoredRecord(
                reader.getOffset(),
                reader.getTimestamp(),
                encodeField(reader.getKey()),
                encodeField(reader.getValue())));
      }
      return new EntryView(
          entry.getIndex(),
          entry.getEpoch(),
          entry.getType(),
          entry.getIndex() <= log.commitIndex(),
          entry.getBaseOffset(),
          records.size(),
          entry.getStateLength(),
          records);
    }

    private static void printEntry(EntryView entry, Output output) {
      output.printResult(
          entry,
          () -> {
            output.printLine(
                "entry %d  epoch %d  %s  %d records  %d state bytes%s"
                    .formatted(
                        entry.index(),
                        entry.epoch(),
                        entry.type().name().toLowerCase(Locale.ROOT),
                        entry.recordCount(),
                        entry.stateBytes(),
                        entry.isKnownCommitted() ? "" : "  (not known to be committed)"));
            for (StoredRecord record : entry.records()) {
              output.printLine(
                  "  %d  %s  %s  %s"
                      .formatted(
                          record.offset(),
                          Quantities.formatTime(record.timestampMs()),
                          TailCommand.formatBytes(record.key()),
                          TailCommand.formatBytes(record.value())));
            }
          });
    }
  }

  @Command(
      name = "verify",
      description =
          "Checks every checksum, and that indexes and offsets have no gaps. Exits with 1 on damage.")
  static final class VerifyLog extends OfflineCommand {
    private record Report(
        int logCount, long entryCount, long recordCount, long sizeBytes, Set<String> problems) {}

    private long entryCount;
    private long recordCount;
    private long sizeBytes;

    @Override
    int runCommand(OfflineStore store, List<OfflineStore.LogSummary> logs, Output output)
        throws IOException {
      Set<String> problems = new LinkedHashSet<>(store.listStoreProblems());
      RecordReader reader = new RecordReader(new KafkaDecompressor());
      for (OfflineStore.LogSummary log : logs) {
        problems.addAll(store.verifyLog(log.shardId(), this::countEntry));
        OfflineShard shard = new OfflineShard(store, log);
        shard.scanCompactedRecords(
            reader, (_, records) -> countRecords(records, log.startOffset()));
        problems.addAll(shard.listProblems());
      }
      output.printResult(
          new Report(logs.size(), entryCount, recordCount, sizeBytes, problems),
          () -> {
            problems.forEach(output::printLine);
            output.printLine(
                "Read %d logs, %d entries, %d records, %s: %s."
                    .formatted(
                        logs.size(),
                        entryCount,
                        recordCount,
                        formatBytes(sizeBytes),
                        problems.isEmpty() ? "no damage" : "DAMAGED"));
          });
      return problems.isEmpty() ? ExitCodes.OK : ExitCodes.FAILURE;
    }

    private void countRecords(RecordReader records, long endOffset) {
      while (records.next() && records.getOffset() < endOffset) {
        recordCount++;
      }
    }

    private void countEntry(Entry entry) {
      entryCount++;
      recordCount += entry.getRecordCount();
      sizeBytes += entry.getLength();
    }
  }

  /** Returns the shard's name, with the log's generation if the shard was added after a loss. */
  static String formatName(ShardId logId) {
    return logId.getLogGeneration() == 0 ? logId.toString() : formatFullName(logId);
  }

  private static String formatFullName(ShardId logId) {
    return logId.withoutLogGeneration() + "@" + logId.getLogGeneration();
  }

  /** Also accepts the stored id, which file names and reports of damage contain. */
  private static boolean isNamed(ShardId logId, String name) {
    return name.equals(logId.withoutLogGeneration().toString())
        || name.equals(formatFullName(logId))
        || name.equals(logId.toString());
  }

  /** Prints {@code problems} as diagnostics, and returns the exit code. */
  static int reportProblems(Collection<String> problems, Output output) {
    problems.forEach(problem -> output.printDiagnostic("onelog: " + problem));
    return problems.isEmpty() ? ExitCodes.OK : ExitCodes.FAILURE;
  }

  static @Nullable Bytes encodeField(Slice field) {
    return field.isNull() ? null : Bytes.encodeBytes(field.toByteArray());
  }
}
