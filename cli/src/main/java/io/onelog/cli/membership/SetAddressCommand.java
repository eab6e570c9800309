package io.onelog.cli.membership;

import io.onelog.cli.client.ApiClient;
import io.onelog.cli.client.ApiCommand;
import io.onelog.cli.client.ExitCodes;
import io.onelog.cli.client.Output;
import io.onelog.server.api.DeclarationReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code onelog node set-address}. */
@Command(
    name = "set-address",
    description = {
      "Admits a node with a data directory at another cluster address, and waits until it has joined.",
      "Send it to any other node. If cluster.controllers names the node, also change that list"
          + " before the other nodes restart."
    })
final class SetAddressCommand extends ApiCommand {
  @Parameters(index = "0", paramLabel = "ID", description = "The node that has moved.")
  private int nodeId;

  @Parameters(index = "1", paramLabel = "HOST:PORT", description = "Its cluster.advertise.")
  private String address = "";

  @Mixin private ProgressWaiter waiter = new ProgressWaiter();

  @Override
  protected int runCommand(ApiClient client, Output output) throws InterruptedException {
    String path = ApiClient.formatPath("/v1/nodes/%s/address", nodeId);
    DeclarationReport report =
        waiter.waitUntilComplete(
            output,
            () ->
                client.sendRequest(
                    "PUT", path, new DeclarationReport.Address(address), DeclarationReport.class),
            DeclarationReport::pendingWork);
    output.printResult(report, "Node %d runs at %s.".formatted(nodeId, address));
    return ExitCodes.OK;
  }
}
