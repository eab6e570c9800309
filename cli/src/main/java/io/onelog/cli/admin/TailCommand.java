package io.onelog.cli.admin;

import static java.util.Objects.requireNonNullElse;

import io.onelog.cli.client.ApiClient;
import io.onelog.cli.client.ApiCommand;
import io.onelog.cli.client.CommandException;
import io.onelog.cli.client.ExitCodes;
import io.onelog.cli.client.Output;
import io.onelog.cli.client.Quantities;
import io.onelog.server.admin.ReadPosition;
import io.onelog.server.api.Bytes;
import io.onelog.server.api.ReadRoutes.Page;
import io.onelog.server.api.ReadRoutes.ReadRequest;
import io.onelog.server.api.RecordView;
import io.onelog.stream.mapping.TopicFilter;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code onelog tail}. */
@Command(
    name = "tail",
    description =
        "Prints a stream's committed records as they arrive. It joins no group and holds no"
            + " retention back.")
public final class TailCommand extends ApiCommand {
  private static final String NULL_TEXT = "(null)";
  private static final String BASE64_PREFIX = "base64:";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  @Parameters(paramLabel = "STREAM", description = "The stream.")
  private String stream = "";

  @Option(names = "--shard", paramLabel = "N", description = "Reads only this shard.")
  private @Nullable Integer shardIndex;

  @Option(names = "--from-start", description = "Starts at the oldest records.")
  private boolean isFromStart;

  @Option(names = "--offset", paramLabel = "N", description = "Starts at this offset of --shard.")
  private @Nullable Long offset;

  @Option(
      names = {"-n", "--last"},
      paramLabel = "N",
      description =
          "Starts N records before the end of each shard, counted before any filter. Default: 0.")
  private @Nullable Long lastCount;

  @Option(names = "--topic", paramLabel = "FILTER", description = "Prints only these MQTT topics.")
  private @Nullable String topicFilter;

  @Option(names = "--key", paramLabel = "KEY", description = "Prints only records with this key.")
  private @Nullable String key;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      converter = Quantities.TimeConverter.class,
      description =
          "Prints only records from this time on: 2027-01-09T14:00Z, or 2h for two hours ago.")
  private @Nullable Long sinceMillis;

  @Option(
      names = "--until",
      paramLabel = "TIME",
      converter = Quantities.TimeConverter.class,
      description = "Prints only records before this time, and exits at the end of the shards.")
  private @Nullable Long untilMillis;

  @Option(names = "--count", paramLabel = "N", description = "Exits after N records.")
  private long maxCount = Long.MAX_VALUE;

  @Option(names = "--exit-at-end", description = "Exits once every shard is read to its end.")
  private boolean exitsAtEnd;

  @Override
  protected int runCommand(ApiClient client, Output output) throws InterruptedException {
    long startOffset = getStartOffset();
    explainFilteredLastCount(output);
    Map<Integer, ReadPosition> offsets =
        shardIndex == null ? null : Map.of(shardIndex, ReadPosition.ofOffset(startOffset));
    Page page = readPage(client, offsets, startOffset);
    int streamId = page.streamId();
    long remainingCount = maxCount;
    boolean wasUnavailable = false;
    while (true) {
      for (RecordView record : page.records()) {
        if (remainingCount-- > 0) {
          output.printResult(record, formatRecord(record));
        }
      }
      Map<Integer, ReadPosition> nextOffsets = new TreeMap<>(page.nextOffsets());
      for (int index = 0; shardIndex == null && index < page.shardCount(); index++) {
        // The stream has grown, and the added shard has only later records.
        nextOffsets.putIfAbsent(index, ReadPosition.ofOffset(0));
      }
      boolean isAtEnd = page.isAtEnd() && nextOffsets.size() == page.nextOffsets().size();
      if (remainingCount <= 0
          || ((exitsAtEnd || untilMillis != null) && isAtEnd)
          || output.isClosed()) {
        return ExitCodes.OK;
      }
      boolean isUnavailable = !page.unavailableShards().isEmpty();
      if (isUnavailable && !wasUnavailable) {
        output.printDiagnostic("onelog: waiting for shards " + page.unavailableShards());
      }
      wasUnavailable = isUnavailable;
      if (isAtEnd || nextOffsets.equals(offsets)) {
        Thread.sleep(POLL_INTERVAL);
      }
      offsets = nextOffsets;
      page = readPage(client, offsets, startOffset);
      if (page.streamId() != streamId) {
        throw new CommandException(ExitCodes.NOT_FOUND, "stream '" + stream + "' was deleted");
      }
    }
  }

  /** Text that equals the notation of null or of binary data is itself printed in Base64. */
  static String formatBytes(@Nullable Bytes bytes) {
    if (bytes == null) {
      return NULL_TEXT;
    }
    String text = bytes.text();
    return text != null && !text.startsWith(BASE64_PREFIX) && !text.equals(NULL_TEXT)
        ? text
        : BASE64_PREFIX + Base64.getEncoder().encodeToString(bytes.decodeBytes());
  }

  private void explainFilteredLastCount(Output output) {
    if (lastCount != null && lastCount > 0 && (key != null || topicFilter != null)) {
      output.printDiagnostic(
          "onelog: --last counts each shard's records before --key and --topic select among them;"
              + " --since finds earlier matches");
    }
  }

  private long getStartOffset() {
    if (Stream.of(isFromStart, offset != null, lastCount != null).filter(set -> set).count() > 1) {
      throw new CommandException(
          ExitCodes.USAGE, "give at most one of --from-start, --offset and --last");
    }
    if (offset != null && shardIndex == null) {
      throw new CommandException(ExitCodes.USAGE, "--offset needs --shard");
    }
    if (Stream.of(offset, lastCount, maxCount).anyMatch(value -> value != null && value < 0)) {
      throw new CommandException(
          ExitCodes.USAGE, "--offset, --last and --count must not be negative");
    }
    if (sinceMillis != null && untilMillis != null && sinceMillis > untilMillis) {
      throw new CommandException(ExitCodes.USAGE, "--since must not be later than --until");
    }
    if (offset != null) {
      return offset;
    }
    boolean selectsByTime = lastCount == null && (sinceMillis != null || untilMillis != null);
    return isFromStart || selectsByTime ? 0 : -1 - requireNonNullElse(lastCount, 0L);
  }

  private Page readPage(
      ApiClient client, @Nullable Map<Integer, ReadPosition> offsets, long startOffset) {
    if (topicFilter != null && !TopicFilter.isValid(topicFilter)) {
      throw new CommandException(ExitCodes.USAGE, "--topic is not an MQTT topic filter");
    }
    return client.sendQuery(
        ApiClient.formatPath("/v1/streams/%s/read", stream),
        new ReadRequest(
            offsets,
            startOffset,
            topicFilter,
            key == null ? null : new Bytes(key, null),
            sinceMillis,
            untilMillis),
        Page.class);
  }

  private static String formatRecord(RecordView record) {
    return "%s  %d@%d  %s  %s%s"
        .formatted(
            Quantities.formatTime(record.timestampMs()),
            record.shard(),
            record.offset(),
            record.topic() != null ? record.topic() : formatBytes(record.key()),
            formatBytes(record.value()),
            record.isTruncated() ? "  (truncated)" : "");
  }
}
