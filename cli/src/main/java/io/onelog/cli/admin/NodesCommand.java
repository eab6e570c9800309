package io.onelog.cli.admin;

import static io.onelog.cli.client.Quantities.formatBytes;
import static io.onelog.cli.client.Quantities.formatDuration;

import io.onelog.cli.client.ApiClient;
import io.onelog.cli.client.ApiCommand;
import io.onelog.cli.client.ExitCodes;
import io.onelog.cli.client.Output;
import io.onelog.cli.client.Table;
import io.onelog.server.admin.LoadSample;
import io.onelog.server.api.NodeView;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;

/** {@code onelog nodes}. */
@Command(name = "nodes", description = "Lists the nodes. A * marks the controller's leader.")
public final class NodesCommand extends ApiCommand {
  @Override
  protected int runCommand(ApiClient client, Output output) {
    NodeView.Listing listing = client.fetchDocument("/v1/nodes", NodeView.Listing.class);
    Table table =
        new Table(
            "ID",
            "STATE",
            "ROLES",
            "RACK",
            "ADDRESS",
            "LEADERS",
            "REPLICAS",
            "STORED",
            "FREE",
            "DEVICES",
            "UPTIME",
            "VERSION");
    for (NodeView node : listing.nodes()) {
      LoadSample load = node.load();
      table.addRow(
          node.id() + (node.isController() ? "*" : ""),
          listStates(node.state(), node.isDemoted(), node.isReplacing()),
          node.roles(),
          node.rack(),
          node.clusterAddress(),
          node.leaderCount(),
          node.replicaCount(),
          formatBytes(node.storedBytes()),
          load == null || load.diskTotalBytes() == 0 ? null : formatBytes(load.diskFreeBytes()),
          load == null ? null : load.mqttConnections(),
          load == null ? null : formatDuration(load.uptimeMs()),
          node.build());
    }
    output.printResult(listing, table);
    return ExitCodes.OK;
  }

  /** Returns a node's {@code state} and the controller's decisions about it, for one table cell. */
  public static List<Object> listStates(Enum<?> state, boolean isDemoted, boolean isReplacing) {
    List<Object> states = new ArrayList<>(List.of(state));
    if (isDemoted) {
      states.add("demoted");
    }
    if (isReplacing) {
      states.add("replacing");
    }
    return states;
  }
}
