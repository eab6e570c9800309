package io.onelog.metadata.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.ClusterSettings;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.GroupDirectory;
import io.onelog.metadata.GroupMembership;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.MetadataConfig;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.testing.SimulatedMetadataCluster;
import io.onelog.testkit.SimulatedLoop;
import io.onelog.testkit.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 0 has a second loop with its own client. */
class LoopClientTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final Simulator simulator = new Simulator(1);
  private final SimulatedMetadataCluster cluster =
      new SimulatedMetadataCluster(simulator, 3, ClusterSettings.DEFAULT);
  private SimulatedLoop loop;
  private MetadataClient client;

  @BeforeEach
  void startCluster() {
    cluster.setNodeInitializer(
        node -> {
          if (node.id() == 0) {
            loop = node.process().createLoop("other");
            client = node.service().createLoopClient(loop);
          }
        });
    cluster.startVoters();
  }

  @Test
  void shouldShowOtherNodesCommandsAndCallListenersBeforeBarrierResult() {
    List<ClusterMetadata> images = new ArrayList<>();
    List<GroupDirectory> directories = new ArrayList<>();
    client.addListener(images::add);
    client.addGroupListener(directories::add);
    for (int index = 0; index < 30; index++) {
      String name = "name" + index;
      cluster.executeCommand(
          1, new Command.CreateStream(name, 1, StreamConfig.createDefault(name), false));
      cluster.executeCommand(2, new Command.SaveGroup(name, 0, GroupMembership.EMPTY));
      List<CommandResult> results = new ArrayList<>();
      loop.execute(
          () ->
              client.submit(
                  new Command.Barrier(),
                  result -> {
                    assertThat(images.getLast().getStreamByName(name)).isNotNull();
                    assertThat(directories.getLast().getGroup(name)).isNotNull();
                    assertThat(client.getMetadata()).isSameAs(images.getLast());
                    assertThat(client.getGroups()).isSameAs(directories.getLast());
                    results.add(result);
                  }));
      simulator.runUntil(() -> !results.isEmpty(), TIMEOUT);
      assertThat(results).allMatch(CommandResult::isOk);
    }
  }

  @Test
  void shouldShowEffectOfOwnCommandBeforeItsResult() {
    List<Boolean> effects = new ArrayList<>();
    loop.execute(
        () -> {
          client.submit(
              new Command.CreateStream("s", 1, StreamConfig.createDefault("s"), false),
              _ -> effects.add(client.getMetadata().getStreamByName("s") != null));
          client.submit(
              new Command.SaveGroup("g", 0, GroupMembership.EMPTY),
              _ -> effects.add(client.getGroups().getGroup("g") != null));
        });
    simulator.runUntil(() -> effects.size() == 2, TIMEOUT);

    assertThat(effects).containsOnly(true);
  }

  @Test
  void shouldReportUnreachableControllerWhileMainLoopIsStuck() {
    simulator.runFor(Duration.ofSeconds(3));
    assertThat(client.isControllerReachable()).isTrue();

    cluster.getNode(0).process().setStalled(true);
    simulator.runFor(MetadataConfig.DEFAULT.failureTimeout());

    assertThat(client.isControllerReachable()).isFalse();
  }
}
