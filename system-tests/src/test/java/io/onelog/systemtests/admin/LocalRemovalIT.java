package io.onelog.systemtests.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class LocalRemovalIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(1);

  @Test
  void shouldReopenLocalClusterWithoutItsRemovedNode() throws Exception {
    Cli cli = new Cli(Map.of("ONELOG_CLI_SERVER", CLUSTER.getNode(0).getHttpAddress().toString()));
    cli.readOutput("node", "drain", "3", "--wait");
    CLUSTER.getNode(3).kill();
    cli.readOutput("node", "remove", "3");

    CLUSTER.reopen();

    assertThat(CLUSTER.getNodes()).map(ClusterNode::getId).containsExactly(0, 1, 2);
  }
}
