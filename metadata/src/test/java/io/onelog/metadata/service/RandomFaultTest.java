package io.onelog.metadata.service;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.CommittedOffset;
import io.onelog.metadata.GroupDirectory;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.testing.SimulatedMetadataCluster;
import io.onelog.metadata.testing.SimulatedMetadataCluster.Node;
import io.onelog.testkit.SimulatedProcess;
import io.onelog.testkit.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Submits commands from every node under seeded faults, then checks results and convergence. */
@Tag("slow")
class RandomFaultTest {
  private static final int NODE_COUNT = 4;
  private static final int STEP_COUNT = 60;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("onelog.metadata.seeds", 25));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldApplyCommandsOnceAndConverge(int seed) {
    new Scenario(seed).runScenario();
  }

  @Test
  void shouldReplaySeedExactly() {
    assertThat(new Scenario(1).runScenario()).isEqualTo(new Scenario(1).runScenario());
  }

  private static final class Scenario {
    private final Simulator simulator;
    private final RandomGenerator random;
    private final SimulatedMetadataCluster cluster;
    private final Set<Long> producerIds = new HashSet<>();
    private final Map<List<Object>, Integer> leadersByEpoch = new HashMap<>();
    private final Map<String, Long> acknowledgedOffsets = new TreeMap<>();
    private final AccessWorkload access = new AccessWorkload();
    private long nextSequence;

    Scenario(int seed) {
      simulator = new Simulator(seed);
      random = simulator.getRandom();
      cluster = new SimulatedMetadataCluster(simulator, 3, ClusterTestBase.SETTINGS);
      cluster.setNodeInitializer(this::initializeNode);
    }

    /** Returns the number of simulated events. */
    long runScenario() {
      IntStream.range(0, NODE_COUNT).forEach(cluster::startNode);
      for (int step = 0; step < STEP_COUNT; step++) {
        cluster.getRunningNodes().forEach(this::submitCommands);
        runForUpTo(Duration.ofMillis(5));
        injectFault(cluster.getNode(random.nextInt(NODE_COUNT)));
        runForUpTo(Duration.ofMillis(random.nextBoolean() ? 20 : 1500));
      }
      recoverAll();
      simulator.runFor(ClusterTestBase.TIMEOUT);
      assertConverged();
      return simulator.getEventCount();
    }

    private void initializeNode(Node node) {
      MetadataClient client = node.getClient();
      SimulatedMetadataCluster.voteWithEmptyLogs(client);
      access.watchImages(client);
      List<Long> versions = new ArrayList<>();
      client.addListener(
          metadata -> {
            versions.add(metadata.getVersion());
            assertThat(versions).isSorted();
            metadata.forEachShard(
                (shardId, shard) -> {
                  if (shard.hasLeader()) {
                    assertThat(
                            leadersByEpoch.computeIfAbsent(
                                List.of(shardId, shard.leaderEpoch()), _ -> shard.leaderId()))
                        .isEqualTo(shard.leaderId());
                  }
                });
          });
    }

    private void submitCommands(Node node) {
      MetadataClient client = node.getClient();
      long sequence = nextSequence++;
      client.submit(
          new Command.AllocateProducerIds(1),
          result -> assertThat(!result.isOk() || producerIds.add(result.value())).isTrue());
      if (client.getMetadata().getSessionStream() == null) {
        return;
      }
      access.submitChanges(client, sequence);
      String name = "stream" + sequence;
      client.submit(
          new Command.CreateStream(name, 1, StreamConfig.createDefault(name), false),
          result -> {
            assertThat(result.status()).isIn(CommandResult.Status.OK, CommandResult.Status.TIMEOUT);
            if (result.isOk()) {
              assertThat(client.getMetadata().getStreamByName(name)).isNotNull();
              client.submit(new Command.DeleteStream((int) result.value()), _ -> {});
            }
          });
      String groupId = "group" + node.id();
      client.submit(
          new Command.CommitOffsets(
              groupId, -1, Map.of(ClusterTestBase.SHARD, new CommittedOffset(sequence, -1, ""))),
          result -> {
            if (result.isOk()) {
              acknowledgedOffsets.merge(groupId, sequence, Math::max);
            }
          });
    }

    private void injectFault(Node node) {
      SimulatedProcess process = node.process();
      if (!process.isAlive() || process.isPaused()) {
        recoverNode(node);
        return;
      }
      switch (random.nextInt(10)) {
        case 0 -> process.crash();
        case 1 -> process.getHost().losePower();
        case 2 -> process.pause();
        case 3 -> process.resetConnections();
        case 4 ->
            simulator
                .getNetwork()
                .blockLink(
                    "node" + node.id(),
                    "node" + (node.id() + random.nextInt(1, NODE_COUNT)) % NODE_COUNT);
        case 5 -> node.getClient().renewIncarnation();
        case 6 -> simulator.getNetwork().heal();
        default -> recoverAll();
      }
    }

    private void recoverAll() {
      simulator.getNetwork().heal();
      IntStream.range(0, NODE_COUNT).forEach(nodeId -> recoverNode(cluster.getNode(nodeId)));
    }

    private void recoverNode(Node node) {
      if (!node.process().isAlive()) {
        cluster.startNode(node.id());
      } else if (node.process().isPaused()) {
        node.process().resume();
      }
    }

    private void runForUpTo(Duration limit) {
      simulator.runFor(Duration.ofNanos(random.nextLong(limit.toNanos())));
    }

    private void assertConverged() {
      ClusterMetadata expected = cluster.getLatestMetadata();
      assertThat(cluster.getConsensus().getClusterCount()).isEqualTo(1);
      assertThat(producerIds).isNotEmpty();
      assertThat(expected.getNodes()).hasSize(NODE_COUNT).allMatch(NodeInfo::alive);
      expected.forEachShard(
          (_, shard) ->
              assertThat(shard)
                  .matches(ShardInfo::hasLeader)
                  .matches(info -> info.damaged().isEmpty()));
      for (Node node : cluster.getRunningNodes()) {
        assertThat(node.getClient().getMetadata().getStreams()).isEqualTo(expected.getStreams());
        assertThat(node.getClient().getMetadata().getNodes()).isEqualTo(expected.getNodes());
      }
      access.assertConverged(
          cluster.getRunningNodes().stream().map(node -> node.getClient().getMetadata()).toList());
      GroupDirectory groups = cluster.getNode(0).getClient().getGroups();
      assertThat(cluster.getNode(1).getClient().getGroups().getGroups())
          .containsExactlyElementsOf(groups.getGroups());
      acknowledgedOffsets.forEach(
          (groupId, offset) ->
              assertThat(requireNonNull(groups.getGroup(groupId)).offsets().values())
                  .singleElement()
                  .matches(committed -> committed.offset() >= offset));
    }
  }
}
