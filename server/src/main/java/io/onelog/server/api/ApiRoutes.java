package io.onelog.server.api;

import io.onelog.server.http.Routes;

/** Assembles the routes that docs/reference/http-api.md lists. */
public final class ApiRoutes {
  private ApiRoutes() {}

  public static Routes createRoutes(ApiContext context) {
    Routes routes = new Routes();
    new ProbeRoutes(context).addRoutes(routes);
    new MembershipRoutes(context).addRoutes(routes);
    new StopRoutes(context).addRoutes(routes);
    new UpgradeRoutes(context).addRoutes(routes);
    new DataLossRoutes(context).addRoutes(routes);
    new DeclarationRoutes(context).addRoutes(routes);
    new UnreadableEntryRoutes(context).addRoutes(routes);
    new AccessRoutes(context).addRoutes(routes);
    new ClusterRoutes(context).addRoutes(routes);
    new CredentialRoutes(context).addRoutes(routes);
    new StreamRoutes(context).addRoutes(routes);
    new GroupRoutes(context).addRoutes(routes);
    new TransactionRoutes(context).addRoutes(routes);
    new SessionRoutes(context).addRoutes(routes);
    new SessionListRoutes(context).addRoutes(routes);
    new PublishRoutes(context).addRoutes(routes);
    new ReadRoutes(context).addRoutes(routes);
    new ConsoleRoutes(context).addRoutes(routes);
    if (context.config().hasGatewayPrivilege()) {
      routes.setRedirector(new GatewayRedirector(context));
    }
    return routes;
  }
}
