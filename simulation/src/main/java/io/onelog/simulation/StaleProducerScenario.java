package io.onelog.simulation;

import static java.util.Objects.requireNonNull;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.simulation.client.mqtt.ScriptedDevice;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;

/**
 * Producers with old and new metadata send one key's commands through a split. A subscriber, which
 * may appear only afterwards, gets the acknowledged ones in the order in which they were created.
 */
final class StaleProducerScenario extends SplitScenario {
  private static final Duration INTENT_REFRESH_TIMEOUT = Duration.ofMinutes(2);

  private final List<Integer> acknowledgedSequences = new ArrayList<>();
  private int nextSequence;

  StaleProducerScenario(Simulation simulation) {
    super("stale-producer", simulation);
  }

  @Override
  void runSteps() {
    // The parent has its own nodes, so that its metadata can lag alone.
    List<Integer> sessionNodeIds = listSessionNodeIds();
    createParent(listOtherNodeIds(sessionNodeIds));
    ScriptedDevice subscriber = connectDevice("subscriber");
    boolean subscribesFirst = random.nextBoolean();
    if (subscribesFirst) {
      subscriber.subscribe(MOVED_TOPIC);
    } else {
      simulator.runUntil(() -> !mayHaveSubscribers(), INTENT_REFRESH_TIMEOUT);
    }
    requestSplit(List.of(sessionNodeIds));
    if (random.nextBoolean()) {
      // The parent reports its usage, and then goes on without knowing of the split.
      SimulatedNode leader = requireNonNull(cluster.findNode(kafka.getLeaderId(STREAM_NAME)));
      simulator.runUntil(
          () ->
              requireNonNull(leader.getMetadata().getStream(getStream().id())).growthRequest()
                  != null,
          SETTLE_DURATION);
      blockMetadataToParent();
    }
    waitForChild();
    simulator.runFor(Duration.ofMillis(random.nextInt(100)));
    sendCommands();
    simulation.recover();
    waitForHandoff();
    if (!subscribesFirst) {
      acknowledgedSequences.clear();
      if (random.nextBoolean()) {
        // The parent's leader then lacks the read intent.
        blockMetadataToParent();
      }
      subscriber.subscribe(MOVED_TOPIC);
    }
    sendCommands();
    simulation.recover();
    require(sendCommand(CHILD, nextSequence++), "the child refuses its own key");

    waitUntil(
        () -> listReceivedSequences(subscriber).containsAll(acknowledgedSequences),
        () -> "the subscriber got " + subscriber.getPayloads() + " of " + acknowledgedSequences);
    List<Integer> received = listReceivedSequences(subscriber);
    require(received.equals(received.stream().sorted().toList()), "the subscriber got " + received);
  }

  private boolean mayHaveSubscribers() {
    ClusterMetadata metadata = cluster.getMetadata();
    return metadata.getReaders().mayHaveSubscribers(getStream().id(), metadata);
  }

  private void blockMetadataToParent() {
    for (int nodeId : getStream().shards().getFirst().replicas()) {
      for (SimulatedNode voter : cluster.getNodes(NodeRole.CONTROLLER)) {
        simulator
            .getNetwork()
            .blockLink(voter.getHost().getName(), ClusterShape.getHostName(nodeId));
      }
    }
    simulator.schedule(Duration.ofMillis(random.nextInt(300, 2_000)), simulator.getNetwork()::heal);
  }

  /** A producer that refreshes its metadata may still have an older batch for the parent. */
  private void sendCommands() {
    for (int count = random.nextInt(2, 12); count > 0; count--) {
      int sequence = nextSequence;
      nextSequence += 2;
      if (getStream().getRouting().isSplitting() || random.nextBoolean()) {
        sendCommand(random.nextBoolean() ? PARENT : CHILD, sequence);
      } else {
        sendCommand(CHILD, sequence + 1);
        sendCommand(PARENT, sequence);
      }
      simulator.runFor(Duration.ofMillis(random.nextInt(10)));
    }
  }

  private boolean sendCommand(TopicPartition partition, int sequence) {
    // During an election, a producer still knows the former leader.
    ShardInfo shard = getStream().shards().get(partition.partition());
    int nodeId = shard.hasLeader() ? shard.leaderId() : shard.replicas().getFirst();
    Errors error =
        kafka.tryAppendRecord(
            nodeId, partition, kafka.createRecord(MOVED_KEY, Integer.toString(sequence)));
    simulation.getCoverage().increment("growth.producer_got_" + error);
    return error == Errors.NONE && acknowledgedSequences.add(sequence);
  }

  private static List<Integer> listReceivedSequences(ScriptedDevice subscriber) {
    return subscriber.getPayloads().stream()
        .filter(payload -> !payload.equals("initial"))
        .map(Integer::valueOf)
        .toList();
  }
}
