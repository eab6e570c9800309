package io.onelog.cli.admin;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.onelog.cli.client.ApiClient;
import io.onelog.cli.client.ApiCommand;
import io.onelog.cli.client.Confirmation;
import io.onelog.cli.client.ExitCodes;
import io.onelog.cli.client.Output;
import io.onelog.cli.client.Quantities;
import io.onelog.cli.client.Table;
import io.onelog.server.api.GroupView;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code onelog group}. */
@Command(
    name = "group",
    description = "Shows consumer groups, their lag, and who holds retention back.",
    subcommands = {
      GroupCommand.ListGroups.class,
      GroupCommand.DescribeGroup.class,
      GroupCommand.ProtectGroup.class,
      GroupCommand.ReleaseGroup.class,
      GroupCommand.DeleteGroup.class
    })
public final class GroupCommand {
  private static final String PATH = "/v1/groups/%s";

  @Command(name = "list", description = "Lists the groups, and the readers that hold retention.")
  static final class ListGroups extends ApiCommand {
    @Override
    protected int runCommand(ApiClient client, Output output) {
      GroupView.Listing listing = client.fetchDocument("/v1/groups", GroupView.Listing.class);
      Table groups = new Table("GROUP", "MEMBERS", "LAG", "STREAMS", "PROTECTED", "RELEASED");
      for (GroupView group : listing.groups()) {
        groups.addRow(
            group.id(),
            group.members().size(),
            group.lag(),
            group.streams(),
            group.isProtected(),
            group.releasedStreams());
      }
      Table holds = new Table("RETENTION HELD BY", "STREAM", "SHARDS", "EXPIRED RECORDS", "SIZE");
      for (GroupView.StreamHold hold : listing.retentionHolds()) {
        holds.addRow(
            hold.holder(),
            hold.stream(),
            hold.shardCount(),
            hold.heldRecords(),
            Quantities.formatBytes(hold.heldBytes()));
      }
      output.printResult(
          listing,
          () -> {
            output.printTable(groups);
            if (!listing.retentionHolds().isEmpty()) {
              output.printLine("");
              output.printTable(holds);
            }
          });
      return ExitCodes.OK;
    }
  }

  @Command(name = "describe", description = "Shows a group's members, and its lag per shard.")
  static final class DescribeGroup extends ApiCommand {
    @Parameters(paramLabel = "GROUP", description = "The group id.")
    private String groupId = "";

    @Override
    protected int runCommand(ApiClient client, Output output) {
      GroupView group = client.fetchDocument(ApiClient.formatPath(PATH, groupId), GroupView.class);
      Table summary =
          new Table()
              .addRow("Group", group.id())
              .addRow("Generation", group.generation())
              .addRow("Protected", group.isProtected())
              .addRow("Released streams", group.releasedStreams())
              .addRow("Lag", group.lag())
              .addRow("Expired records held", group.heldRecords());
      Table members = new Table("MEMBER", "CLIENT", "HOST");
      group.members().forEach(m -> members.addRow(m.memberId(), m.clientId(), m.clientHost()));
      Table offsets = new Table("STREAM", "SHARD", "OFFSET", "END", "LAG");
      requireNonNull(group.offsets())
          .forEach(
              p ->
                  offsets.addRow(
                      p.stream(),
                      p.shard(),
                      p.offset() < 0 ? null : p.offset(),
                      p.endOffset(),
                      p.lag()));
      output.printResult(group, () -> output.printSections(summary, members, offsets));
      return ExitCodes.OK;
    }
  }

  @Command(name = "protect", description = "Keeps a group from expiring, and undoes its releases.")
  static final class ProtectGroup extends ApiCommand {
    @Parameters(paramLabel = "GROUP", description = "The group id.")
    private String groupId = "";

    @Override
    protected int runCommand(ApiClient client, Output output) {
      output.printResult(
          client.sendRequest(
              "POST", ApiClient.formatPath(PATH + "/protect", groupId), null, JsonNode.class),
          "Protected group " + groupId + ".");
      return ExitCodes.OK;
    }
  }

  @Command(
      name = "release",
      description = "Lets retention delete what a group has not read. Its offsets stay.")
  static final class ReleaseGroup extends ApiCommand {
    @Parameters(paramLabel = "GROUP", description = "The group id.")
    private String groupId = "";

    @Option(names = "--stream", paramLabel = "NAME", description = "Releases only this stream.")
    private @Nullable String streamName;

    @Mixin private Confirmation confirmation = new Confirmation();

    @Override
    protected int runCommand(ApiClient client, Output output) {
      String subject = "group " + groupId + (streamName == null ? "" : " in " + streamName);
      confirmation.confirmAction("Let retention delete the unread records of " + subject);
      String path =
          streamName == null
              ? ApiClient.formatPath(PATH + "/release", groupId)
              : ApiClient.formatPath(PATH + "/streams/%s/release", groupId, streamName);
      output.printResult(
          client.sendRequest("POST", path, null, JsonNode.class), "Released " + subject + ".");
      return ExitCodes.OK;
    }
  }

  @Command(
      name = "delete",
      description = "Deletes a group that has no members. It then holds no retention back.")
  static final class DeleteGroup extends ApiCommand {
    @Parameters(paramLabel = "GROUP", description = "The group id.")
    private String groupId = "";

    @Mixin private Confirmation confirmation = new Confirmation();

    @Override
    protected int runCommand(ApiClient client, Output output) {
      confirmation.confirmAction("Delete group " + groupId + " and its offsets");
      output.printResult(
          client.sendRequest("DELETE", ApiClient.formatPath(PATH, groupId), null, JsonNode.class),
          "Deleted group " + groupId + ".");
      return ExitCodes.OK;
    }
  }
}
