package io.onelog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.simulation.client.kafka.GroupMember;
import io.onelog.simulation.client.kafka.Producer;
import io.onelog.simulation.client.mqtt.Device;
import io.onelog.simulation.client.mqtt.DeviceProfile;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.fault.FaultInjector;
import io.onelog.simulation.history.Coverage;
import io.onelog.simulation.history.History;
import io.onelog.simulation.history.ObservedSubscription;
import io.onelog.simulation.history.SimulatedMessage;
import io.onelog.testkit.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/** A recovered cluster of the fixed shape, with one persistent QoS 2 device and one producer. */
final class FixedScenario {
  static final TopicPartition READINGS = new TopicPartition(ClusterShape.READINGS, 0);
  static final TopicPartition COMMANDS = new TopicPartition(ClusterShape.COMMANDS, 0);

  private static final String KEY = "d0";
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);

  final Simulator simulator;
  final Coverage coverage = new Coverage();
  final Simulation simulation;
  final SimulatedCluster cluster;
  final History history;
  final FaultInjector faults;
  final Device device;
  final Producer producer;

  FixedScenario() {
    this(ClusterShape.createFixedShape(), true);
  }

  FixedScenario(ClusterShape shape, boolean reusesPacketIds) {
    this(shape, reusesPacketIds, 1);
  }

  FixedScenario(ClusterShape shape, boolean reusesPacketIds, long seed) {
    this(shape, reusesPacketIds, seed, ClusterVersion.NEWEST);
  }

  FixedScenario(ClusterShape shape, boolean reusesPacketIds, long seed, ClusterVersion version) {
    simulator = new Simulator(seed);
    simulation = new Simulation(simulator, shape, coverage);
    cluster = simulation.getCluster();
    cluster.getNodes().forEach(node -> node.installBuild(version));
    history = simulation.getHistory();
    faults = simulation.getFaults();
    DeviceProfile profile =
        new DeviceProfile(
            true,
            true,
            DeviceProfile.ONE_DAY_SECONDS,
            false,
            List.of(2),
            List.of(KEY),
            100,
            reusesPacketIds,
            65_535,
            List.of(new ObservedSubscription.Filter(ClusterShape.COMMANDS, KEY, 2)),
            Duration.ofMillis(500));
    device = simulation.getWorkload().addClient(KEY, context -> new Device(context, profile));
    device.startSubscribing();
    producer =
        simulation
            .getWorkload()
            .addClient("producer", context -> new Producer(context, List.of(KEY), REQUEST_TIMEOUT));
    simulation.recover();
  }

  GroupMember addGroupMember() {
    GroupMember member =
        simulation
            .getWorkload()
            .addClient(
                "consumer",
                context ->
                    new GroupMember(
                        context, "billing", GroupMember.Protocol.CLASSIC, REQUEST_TIMEOUT));
    simulation.recover();
    return member;
  }

  /** Sends readings and commands for {@code duration}, 100 of each per second. */
  void runLoad(Duration duration) {
    Duration interval = Duration.ofMillis(10);
    for (long remaining = duration.dividedBy(interval); remaining > 0; remaining--) {
      device.generateLoad();
      producer.generateLoad();
      simulator.runFor(interval);
    }
  }

  SimulatedNode getLeader(ShardId shardId) {
    return cluster.getNodes().get(cluster.getMetadata().getLeaderId(shardId));
  }

  long countAcknowledged() {
    return history.getMessages().stream().filter(SimulatedMessage::isAcknowledged).count();
  }

  /**
   * Recovers, runs every checker, and asserts one record per message and one delivery per command.
   */
  void finishExactlyOnce() {
    simulation.recover();
    simulation.finish();
    cluster.collectCounters();
    assertThat(history.getMessages())
        .isNotEmpty()
        .allMatch(message -> message.isAcknowledged() && message.getOffsets().size() == 1);
    Map<SimulatedMessage, Integer> deliveryCounts =
        history.getSubscriptions().getFirst().getDeliveryCounts();
    assertThat(List.copyOf(deliveryCounts.keySet()))
        .isEqualTo(List.copyOf(history.getLog(COMMANDS).values()));
    assertThat(deliveryCounts.values()).allMatch(count -> count == 1);
  }

  /**
   * Returns a count of the coverage. The nodes' counters are in it after {@link
   * #finishExactlyOnce}.
   */
  long getCount(String name) {
    return coverage.getCounts().getOrDefault(name, 0L);
  }
}
