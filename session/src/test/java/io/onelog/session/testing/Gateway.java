package io.onelog.session.testing;

import io.onelog.session.SessionClient;
import io.onelog.session.SessionConfig;
import io.onelog.session.client.CredentialClient;
import io.onelog.session.client.GatewaySessionClient;
import io.onelog.testkit.Simulator;
import io.onelog.transport.Endpoint;

/** A process that runs only the session client. */
public final class Gateway extends ClusterMember {
  final SessionClient client;
  final CredentialClient credentials;

  Gateway(Simulator simulator, int nodeId, SessionConfig config, SessionCluster.Shape shape) {
    super(simulator, new Endpoint(nodeId, 1), shape);
    client =
        new GatewaySessionClient(
            process.getEnvironment(), config, createCountingMessenger(messenger), metadataView);
    credentials = new CredentialClient(process, config, messenger, metadataView);
  }

  public boolean flushEndReports() {
    return client.flushEndReports();
  }
}
