package io.onelog.server.api;

import io.onelog.metadata.Command;
import io.onelog.server.http.ApiRequest;
import io.onelog.server.http.Permission;
import io.onelog.server.http.Routes;

/** The nodes' builds, and the finalization of a cluster version. */
final class UpgradeRoutes {
  private final ApiContext context;

  UpgradeRoutes(ApiContext context) {
    this.context = context;
  }

  void addRoutes(Routes routes) {
    routes.addRoute(
        "GET",
        "/v1/upgrade",
        Permission.DESCRIBE_CLUSTER,
        _ -> UpgradeStatus.of(context.fetchCurrentMetadata()));
    routes.addRoute("PUT", "/v1/upgrade", Permission.ALTER_CLUSTER, this::finalizeUpgrade);
  }

  private UpgradeStatus finalizeUpgrade(ApiRequest request) {
    Command command =
        new Command.FinalizeUpgrade(request.readBody(UpgradeStatus.Finalization.class).version());
    request.setChangeDescription(command.toString());
    context.mainLoop().submitCommand(command);
    return UpgradeStatus.of(context.mainLoop().getMetadata());
  }
}
