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
          node.state(),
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
}
