package io.onelog.cli.membership;

import io.onelog.cli.admin.NodesCommand;
import io.onelog.cli.client.ApiClient;
import io.onelog.cli.client.ApiCommand;
import io.onelog.cli.client.CommandException;
import io.onelog.cli.client.ExitCodes;
import io.onelog.cli.client.Output;
import io.onelog.cli.client.Table;
import io.onelog.server.api.MembershipStatus;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code onelog node}. */
@Command(
    name = "node",
    description = "Drains, removes and balances nodes. A node joins by starting.",
    subcommands = {
      NodeCommand.Status.class,
      NodeCommand.Wait.class,
      NodeCommand.Drain.class,
      NodeCommand.Undrain.class,
      NodeCommand.Remove.class,
      AcceptLossCommand.class,
      StopCommands.CanStop.class,
      StopCommands.ReserveStop.class,
      StopCommands.CancelStop.class,
      SetAddressCommand.class,
      RestoreCommand.class,
      NodeCommand.Balance.class,
      NodeCommand.Move.class
    })
public final class NodeCommand {
  private static final String DRAIN_PATH = "/v1/nodes/%s/drain";

  private NodeCommand() {}

  @Command(
      name = "status",
      description = "Shows each node's share, the running moves and what remains to do.")
  static final class Status extends ApiCommand {
    @Override
    protected int runCommand(ApiClient client, Output output) {
      MembershipStatus status =
          client.fetchDocument(ProgressWaiter.STATUS_PATH, MembershipStatus.class);
      output.printResult(status, () -> printStatus(output, status));
      return ExitCodes.OK;
    }

    private static void printStatus(Output output, MembershipStatus status) {
      Table nodes =
          new Table(
              "NODE",
              "RACK",
              "ALIVE",
              "STATE",
              "VOTE",
              "REPLICAS",
              "LEADERS",
              "JOINING",
              "LEAVING",
              "OUT OF SYNC");
      for (MembershipStatus.Member node : status.nodes()) {
        nodes.addRow(
            node.id(),
            node.rack(),
            node.alive(),
            NodesCommand.listStates(node.state(), node.demoted(), node.replacing()),
            node.vote(),
            node.replicas(),
            node.leaders(),
            node.joiningReplicas(),
            node.leavingReplicas(),
            node.outOfSyncReplicas());
      }
      output.printTable(nodes);
      if (!status.moves().isEmpty()) {
        Table moves = new Table("MOVING SHARD", "FROM", "TO", "IN SYNC");
        status
            .moves()
            .forEach(
                move ->
                    moves.addRow(
                        move.stream() + "/" + move.shard(),
                        move.source(),
                        move.target(),
                        move.isr()));
        output.printLine("");
        output.printTable(moves);
      }
      output.printLine("");
      if (!status.stopLeases().isEmpty()) {
        output.printLine("Nodes " + status.stopLeases() + " hold stop leases.");
      }
      if (!status.balancing()) {
        output.printLine("Automatic balancing is off.");
      }
      output.printLine(
          status.pendingWork().isEmpty()
              ? "The cluster is settled."
              : "Pending: " + String.join("; ", status.pendingWork()) + ".");
    }
  }

  @Command(
      name = "wait",
      description =
          "Waits until the given nodes are alive, every replica is in sync, and nothing moves.")
  static final class Wait extends ApiCommand {
    @Parameters(paramLabel = "ID", description = "Nodes that have just been started.")
    private List<Integer> nodeIds = List.of();

    @Mixin private ProgressWaiter waiter = new ProgressWaiter();

    @Override
    protected int runCommand(ApiClient client, Output output) throws InterruptedException {
      output.printResult(
          waiter.waitForStatus(client, output, 0, this::findPendingWork),
          "The cluster is settled.");
      return ExitCodes.OK;
    }

    private List<String> findPendingWork(MembershipStatus status) {
      for (int nodeId : nodeIds) {
        if (status.removedNodes().contains(nodeId)) {
          throw new CommandException(ExitCodes.NOT_FOUND, "node " + nodeId + " has been removed");
        }
        if (status.findNode(nodeId).filter(MembershipStatus.Member::alive).isEmpty()) {
          return List.of("node " + nodeId + " has not registered");
        }
      }
      return status.pendingWork();
    }
  }

  @Command(
      name = "drain",
      description =
          "Moves a live or dead node's replicas to other nodes, and releases its devices.")
  static final class Drain extends ChangeCommand {
    @Parameters(paramLabel = "ID", description = "The node's id.")
    private int nodeId;

    @Override
    MembershipStatus startChange(ApiClient client) {
      return sendChange(client, "PUT", DRAIN_PATH, nodeId);
    }

    @Override
    List<String> findPendingWork(MembershipStatus status) {
      MembershipStatus.Member node =
          status.findNode(nodeId).orElseThrow(ChangeCommand::createReversal);
      return switch (node.state()) {
        case ACTIVE -> throw createReversal();
        case DRAINING -> status.pendingWork();
        case DRAINED -> List.of();
      };
    }

    @Override
    String describeOutcome() {
      return "Node " + nodeId + " is drained.";
    }
  }

  @Command(
      name = "undrain",
      description = "Lets a draining or drained node take replicas and devices again.")
  static final class Undrain extends ChangeCommand {
    @Parameters(paramLabel = "ID", description = "The node's id.")
    private int nodeId;

    @Override
    MembershipStatus startChange(ApiClient client) {
      return sendChange(client, "DELETE", DRAIN_PATH, nodeId);
    }

    @Override
    List<String> findPendingWork(MembershipStatus status) {
      return status.pendingWork();
    }

    @Override
    String describeOutcome() {
      return "Node " + nodeId + " is active.";
    }
  }

  @Command(
      name = "remove",
      description =
          "Removes a drained node permanently. Its process exits, and its id is never accepted again.")
  static final class Remove extends ApiCommand {
    @Parameters(paramLabel = "ID", description = "The node's id.")
    private int nodeId;

    @Override
    protected int runCommand(ApiClient client, Output output) {
      output.printResult(
          ChangeCommand.sendChange(client, "DELETE", "/v1/nodes/%s", nodeId),
          "Node " + nodeId + " is removed.");
      return ExitCodes.OK;
    }
  }

  @Command(
      name = "balance",
      description = "Resumes or pauses the automatic balancing of replicas and leaders.")
  static final class Balance extends ChangeCommand {
    enum Switch {
      ON,
      OFF
    }

    @Parameters(
        paramLabel = "on|off",
        description = "Drains and running moves continue while it is off.")
    private Switch setting = Switch.ON;

    @Override
    MembershipStatus startChange(ApiClient client) {
      return client.sendRequest(
          "PUT",
          "/v1/balancing",
          new MembershipStatus.Balancing(setting == Switch.ON),
          MembershipStatus.class);
    }

    @Override
    List<String> findPendingWork(MembershipStatus status) {
      if (setting == Switch.ON) {
        return status.pendingWork();
      }
      return status.moves().isEmpty()
          ? List.of()
          : List.of(status.moves().size() + " running moves have yet to end");
    }

    @Override
    String describeOutcome() {
      return "Automatic balancing is " + (setting == Switch.ON ? "on." : "off.");
    }
  }

  @Command(
      name = "move",
      description =
          "Moves one shard to the given nodes. Unless balancing is off, it may be moved again.")
  static final class Move extends ChangeCommand {
    @Parameters(
        index = "0",
        paramLabel = "STREAM",
        description = "The stream's name, or __sessions.")
    private String stream = "";

    @Parameters(index = "1", paramLabel = "SHARD", description = "The shard's index.")
    private int shard;

    @Option(
        names = "--to",
        required = true,
        split = ",",
        paramLabel = "ID",
        description = "The new replicas, the preferred leader first.")
    private List<Integer> replicas = List.of();

    @Override
    MembershipStatus startChange(ApiClient client) {
      return client.sendRequest(
          "PUT",
          ApiClient.formatPath("/v1/streams/%s/shards/%s/replicas", stream, shard),
          new MembershipStatus.Placement(replicas),
          MembershipStatus.class);
    }

    @Override
    List<String> findPendingWork(MembershipStatus status) {
      for (MembershipStatus.Move move : status.moves()) {
        if (move.stream().equals(stream) && move.shard() == shard) {
          if (!move.target().equals(replicas)) {
            throw createReversal();
          }
          return List.of(
              "moving from %s to %s, with %s in sync"
                  .formatted(move.source(), move.target(), move.isr()));
        }
      }
      return List.of();
    }

    @Override
    String describeOutcome() {
      return "The move of %s/%d has ended.".formatted(stream, shard);
    }
  }
}
