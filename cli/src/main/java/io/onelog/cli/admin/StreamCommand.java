package io.onelog.cli.admin;

import static io.onelog.cli.client.Quantities.formatBytes;
import static io.onelog.cli.client.Quantities.formatDuration;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.onelog.cli.client.ApiClient;
import io.onelog.cli.client.ApiCommand;
import io.onelog.cli.client.CommandException;
import io.onelog.cli.client.Confirmation;
import io.onelog.cli.client.ExitCodes;
import io.onelog.cli.client.Output;
import io.onelog.cli.client.Quantities;
import io.onelog.cli.client.Table;
import io.onelog.metadata.CleanupConfig;
import io.onelog.metadata.EventSetting;
import io.onelog.metadata.ExpiryStart;
import io.onelog.metadata.TieringConfig;
import io.onelog.server.api.RestoredStream;
import io.onelog.server.api.StreamSettings;
import io.onelog.server.api.StreamView;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code onelog stream}. */
@Command(
    name = "stream",
    description = "Lists, describes, creates, alters, deletes and restores streams.",
    subcommands = {
      StreamCommand.ListStreams.class,
      StreamCommand.DescribeStream.class,
      StreamCommand.CreateStream.class,
      StreamCommand.AlterStream.class,
      StreamCommand.DeleteStream.class,
      StreamCommand.RestoreStream.class
    })
public final class StreamCommand {
  private static final String PATH = "/v1/streams/%s";

  @Command(name = "list", description = "Lists the streams.")
  static final class ListStreams extends ApiCommand {
    @Override
    protected int runCommand(ApiClient client, Output output) {
      StreamView.Listing listing = client.fetchDocument("/v1/streams", StreamView.Listing.class);
      Table table =
          new Table("NAME", "STATE", "SHARDS", "RECORDS", "SIZE", "RETENTION", "TEMPLATE");
      for (StreamView stream : listing.streams()) {
        table.addRow(
            stream.name(),
            stream.state(),
            stream.shardCount(),
            stream.recordCount(),
            formatBytes(stream.sizeBytes()),
            stream.cleanupPolicy() == CleanupConfig.Policy.COMPACT
                ? "compacted"
                : formatDuration(stream.retentionMs()),
            stream.template());
      }
      output.printResult(listing, table);
      return ExitCodes.OK;
    }
  }

  @Command(name = "describe", description = "Shows a stream's settings and shards.")
  static final class DescribeStream extends ApiCommand {
    @Parameters(paramLabel = "NAME", description = "The stream.")
    private String name = "";

    @Override
    protected int runCommand(ApiClient client, Output output) {
      StreamView stream = client.fetchDocument(ApiClient.formatPath(PATH, name), StreamView.class);
      long expirySeconds = stream.messageExpirySeconds();
      Table settings =
          new Table()
              .addRow("Name", stream.name())
              .addRow("Template", stream.template())
              .addRow("Cleanup policy", stream.cleanupPolicy())
              .addRow("Retention time", formatDuration(stream.retentionMs()))
              .addRow("Retention size per shard", formatBytes(stream.retentionBytes()))
              .addRow("Deletes unread records", stream.deleteUnread())
              .addRow("Unread time limit", formatDuration(stream.maxUnreadMs()))
              .addRow("Unread size limit", formatBytes(stream.maxUnreadBytes()))
              .addRow("Remote storage", stream.remoteStorage())
              .addRow(
                  "Local retention time",
                  formatDuration(
                      TieringConfig.resolveLimit(stream.localRetentionMs(), stream.retentionMs())))
              .addRow(
                  "Local retention size",
                  formatBytes(
                      TieringConfig.resolveLimit(
                          stream.localRetentionBytes(), stream.retentionBytes())))
              .addRow("Message expiry", formatDuration(Math.max(-1, expirySeconds * 1000)))
              .addRow("Expiry from", stream.messageExpiryFrom())
              .addRow("Events", stream.events())
              .addRow("Records", stream.recordCount())
              .addRow("Size", formatBytes(stream.sizeBytes()));
      output.printResult(
          stream,
          () -> {
            output.printTable(settings);
            output.printLine("");
            output.printTable(ShardsCommand.createShardTable(requireNonNull(stream.shards())));
          });
      return ExitCodes.OK;
    }
  }

  /** The settings that can change after creation. */
  static final class MutableSettings {
    @Option(
        names = "--shards",
        paramLabel = "N",
        description = "The shard count. A stream that devices use can grow only to a multiple.")
    private @Nullable Integer shardCount;

    @Option(
        names = "--retention-time",
        paramLabel = "DURATION",
        converter = Quantities.MillisConverter.class,
        description = "The age at which records may be deleted, such as 7d, or unlimited.")
    private @Nullable Long retentionMs;

    @Option(
        names = "--retention-size",
        paramLabel = "SIZE",
        converter = Quantities.BytesConverter.class,
        description = "The size per shard above which they may be, such as 10GiB, or unlimited.")
    private @Nullable Long retentionBytes;

    @Option(
        names = "--delete-unread",
        arity = "1",
        paramLabel = "true|false",
        description = "Whether retention may delete records that a group or session has not read.")
    private @Nullable Boolean deleteUnread;

    @Option(
        names = "--max-unread-time",
        paramLabel = "DURATION",
        converter = Quantities.MillisConverter.class,
        description = "The age at which expired records are deleted even if unread, or unlimited.")
    private @Nullable Long maxUnreadMs;

    @Option(
        names = "--max-unread-size",
        paramLabel = "SIZE",
        converter = Quantities.BytesConverter.class,
        description = "The size per shard above which they are, or unlimited.")
    private @Nullable Long maxUnreadBytes;

    @Option(
        names = "--message-expiry",
        paramLabel = "DURATION",
        converter = Quantities.MillisConverter.class,
        description = "The MQTT expiry of messages that have none, such as 15m, or unlimited.")
    private @Nullable Long messageExpiryMs;

    @Option(
        names = "--message-expiry-from",
        paramLabel = "START",
        description = "When the expiry of a Kafka producer's record starts: append or timestamp.")
    private @Nullable ExpiryStart messageExpiryStart;

    @Option(
        names = "--events",
        paramLabel = "on|off|default",
        description = "Whether its deliveries cause events, or an event stream gets any.")
    private @Nullable EventSetting events;

    @Option(
        names = "--cleanup",
        paramLabel = "POLICY",
        description = "delete (the default), compact or compact_and_delete.")
    private CleanupConfig.@Nullable Policy policy;

    @Option(
        names = "--remote-storage",
        arity = "1",
        paramLabel = "true|false",
        description = "Whether records are uploaded, if the cluster has an object store.")
    private @Nullable Boolean remoteStorage;

    @Option(
        names = "--local-retention-time",
        paramLabel = "DURATION",
        converter = Quantities.MillisConverter.class,
        description = "The age at which uploaded records leave the disks, or unlimited.")
    private @Nullable Long localRetentionMs;

    @Option(
        names = "--local-retention-size",
        paramLabel = "SIZE",
        converter = Quantities.BytesConverter.class,
        description = "The size per shard above which they do, or unlimited.")
    private @Nullable Long localRetentionBytes;

    StreamSettings toSettings(@Nullable String template) {
      Long expirySeconds =
          messageExpiryMs == null || messageExpiryMs < 0
              ? messageExpiryMs
              : Long.valueOf(Math.ceilDiv(messageExpiryMs, 1000));
      return new StreamSettings(
          shardCount,
          template,
          policy,
          retentionMs,
          retentionBytes,
          deleteUnread,
          maxUnreadMs,
          maxUnreadBytes,
          expirySeconds,
          messageExpiryStart,
          remoteStorage,
          localRetentionMs,
          localRetentionBytes,
          events);
    }
  }

  @Command(name = "create", description = "Creates a stream.")
  static final class CreateStream extends ApiCommand {
    @Parameters(paramLabel = "NAME", description = "The new stream.")
    private String name = "";

    @Option(
        names = "--template",
        paramLabel = "TEMPLATE",
        description = "Its MQTT topics, or none. Default: $streams/NAME/{key}/#.")
    private @Nullable String template;

    @Mixin private MutableSettings settings = new MutableSettings();

    @Override
    protected int runCommand(ApiClient client, Output output) {
      String path = ApiClient.formatPath(PATH, name);
      output.printResult(
          client.sendRequest("POST", path, settings.toSettings(template), JsonNode.class),
          "Created stream " + name + ".");
      return ExitCodes.OK;
    }
  }

  @Command(name = "alter", description = "Changes the given settings of a stream.")
  static final class AlterStream extends ApiCommand {
    @Parameters(paramLabel = "NAME", description = "The stream.")
    private String name = "";

    @Mixin private MutableSettings settings = new MutableSettings();

    @Override
    protected int runCommand(ApiClient client, Output output) {
      StreamSettings changes = settings.toSettings(null);
      if (changes.equals(new MutableSettings().toSettings(null))) {
        throw new CommandException(ExitCodes.USAGE, "give at least one setting; see --help");
      }
      String path = ApiClient.formatPath(PATH + "/settings", name);
      output.printResult(
          client.sendRequest("PUT", path, changes, JsonNode.class), "Altered stream " + name + ".");
      return ExitCodes.OK;
    }
  }

  @Command(name = "delete", description = "Deletes a stream with its records and offsets.")
  static final class DeleteStream extends ApiCommand {
    @Parameters(paramLabel = "NAME", description = "The stream.")
    private String name = "";

    @Mixin private Confirmation confirmation = new Confirmation();

    @Override
    protected int runCommand(ApiClient client, Output output) {
      confirmation.confirmAction("Delete stream " + name + " and all its records");
      output.printResult(
          client.sendRequest("DELETE", ApiClient.formatPath(PATH, name), null, JsonNode.class),
          "Deleted stream " + name + ".");
      return ExitCodes.OK;
    }
  }

  @Command(
      name = "restore",
      description = "Brings back a stream that was deleted in the last day, from the object store.")
  static final class RestoreStream extends ApiCommand {
    @Parameters(paramLabel = "NAME", description = "The deleted stream.")
    private String name = "";

    @Option(
        names = "--id",
        paramLabel = "ID",
        description = "Its former id, if several deleted streams had this name.")
    private @Nullable Integer id;

    @Override
    protected int runCommand(ApiClient client, Output output) {
      RestoredStream stream =
          client.sendRequest(
              "POST",
              ApiClient.formatPath(PATH + "/restore", name),
              new RestoredStream.Selection(id),
              RestoredStream.class);
      output.printResult(
          stream,
          "Restored stream %s as of %s."
                  .formatted(name, Instant.ofEpochMilli(stream.restoredTimeMs()))
              + (stream.emptyShards().isEmpty()
                  ? ""
                  : " The shards " + stream.emptyShards() + " had no backup, and are empty."));
      return ExitCodes.OK;
    }
  }
}
