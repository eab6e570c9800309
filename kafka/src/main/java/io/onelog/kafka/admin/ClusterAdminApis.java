package io.onelog.kafka.admin;

import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.ErrorCounter;

/** Registers the APIs about nodes, placement, users and rules. */
public final class ClusterAdminApis {
  private ClusterAdminApis() {}

  public static void registerApis(
      ApiRegistry registry, ClusterView cluster, LocalNode node, ErrorCounter errors) {
    new LogDirectoryHandler(cluster, node, errors).registerApis(registry);
    new QuorumHandler(cluster, node, errors).registerApis(registry);
    new ReassignmentHandler(cluster, errors).registerApis(registry);
    new LeaderElectionHandler(cluster, errors).registerApis(registry);
    new ClientQuotaHandler(cluster, errors).registerApis(registry);
    new AclHandler(cluster, node, errors).registerApis(registry);
    new ScramCredentialHandler(cluster, errors).registerApis(registry);
  }
}
