package io.onelog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.StreamInfo;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.fault.Fault;
import io.onelog.simulation.history.Coverage;
import io.onelog.simulation.history.Event;
import io.onelog.simulation.history.ObservedSubscription;
import java.time.Duration;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Replays one QoS 2 exchange again and again, and interrupts it one simulated instant later each
 * time. Every packet, node-to-node message and disk write begins an instant.
 */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class InterruptedExchangeTest {
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(1);

  /** Covers the last PUBCOMP's way to the session shard. */
  private static final int TRAILING_STEP_COUNT = 10;

  enum Cause {
    DEVICE_DISCONNECT,
    GATEWAY_DEATH,
    GATEWAY_FREEZE,
    STREAM_LEADER_CHANGE,
    SESSION_LEADER_CHANGE;

    boolean breaksConnection() {
      return this != STREAM_LEADER_CHANGE && this != SESSION_LEADER_CHANGE;
    }
  }

  private final Coverage reached = new Coverage();

  @ParameterizedTest
  @EnumSource
  void shouldAppendPublishOnceWhereverItIsInterrupted(Cause cause) {
    interruptAtEveryStep(cause, FixedScenario.READINGS, scenario -> scenario.device.generateLoad());

    if (cause.breaksConnection()) {
      assertThat(reached.getCounts())
          .containsKeys(
              "mqtt.qos2_publish_resent",
              "mqtt.qos2_publish_resent_after_commit",
              "mqtt.pubrel_resent");
    } else {
      assertThat(reached.getCounts())
          .doesNotContainKeys("mqtt.qos2_publish_resent", "mqtt.pubrel_resent");
    }
  }

  @ParameterizedTest
  @EnumSource
  void shouldDeliverCommandOnceWhereverItIsInterrupted(Cause cause) {
    interruptAtEveryStep(
        cause, FixedScenario.COMMANDS, scenario -> scenario.producer.generateLoad());

    if (cause.breaksConnection()) {
      assertThat(reached.getCounts())
          .containsKeys("mqtt.qos2_delivery_deduplicated", "mqtt.pubrel_received_again");
    } else {
      assertThat(reached.getCounts())
          .doesNotContainKeys("mqtt.qos2_delivery_deduplicated", "mqtt.pubrel_received_again");
    }
  }

  private void interruptAtEveryStep(
      Cause cause, TopicPartition partition, Consumer<FixedScenario> sender) {
    int stepCount = countSteps(partition, sender) + TRAILING_STEP_COUNT;
    for (int stepIndex = 0; stepIndex < stepCount; stepIndex++) {
      FixedScenario scenario = new FixedScenario();
      sender.accept(scenario);
      for (int index = 0; index < stepIndex; index++) {
        runStep(scenario);
      }
      interruptExchange(scenario, cause, partition);
      scenario.simulation.waitUntilResolved(
          "P3", () -> findUnfinishedExchange(scenario, partition));
      // The next reading reuses the packet id, and then the frozen gateway resumes.
      sender.accept(scenario);
      scenario.simulator.runFor(Duration.ofMillis(100));
      scenario.finishExactlyOnce();
      scenario.coverage.getCounts().forEach(reached::add);
    }
  }

  private static int countSteps(TopicPartition partition, Consumer<FixedScenario> sender) {
    FixedScenario scenario = new FixedScenario();
    sender.accept(scenario);
    int stepCount = 0;
    for (; findUnfinishedExchange(scenario, partition) != null; stepCount++) {
      runStep(scenario);
    }
    return stepCount;
  }

  private static String findUnfinishedExchange(FixedScenario scenario, TopicPartition partition) {
    ObservedSubscription subscription = scenario.history.getSubscriptions().getFirst();
    if (partition.equals(FixedScenario.COMMANDS)
        && subscription.getDeliveryCounts().size() < scenario.history.getMessages().size()) {
      return "a command has not been delivered";
    }
    return scenario.device.findPendingWork(Long.MAX_VALUE);
  }

  private static void runStep(FixedScenario scenario) {
    long startNanos = scenario.simulator.getNowNanos();
    scenario.simulator.runUntil(() -> scenario.simulator.getNowNanos() > startNanos, STEP_TIMEOUT);
    scenario.simulator.runFor(Duration.ZERO);
  }

  private static void interruptExchange(
      FixedScenario scenario, Cause cause, TopicPartition partition) {
    SimulatedNode gateway = scenario.cluster.getNodes().get(scenario.device.getGatewayId());
    switch (cause) {
      case DEVICE_DISCONNECT -> scenario.device.getContext().process().resetConnections();
      case GATEWAY_DEATH -> scenario.faults.injectFault(Fault.CRASH, gateway);
      case GATEWAY_FREEZE -> scenario.faults.injectFault(Fault.PAUSE, gateway);
      case STREAM_LEADER_CHANGE -> loseLeader(scenario, scenario.cluster.getShardId(partition));
      case SESSION_LEADER_CHANGE ->
          loseLeader(scenario, new ShardId(StreamInfo.SESSION_STREAM_ID, 0));
    }
    scenario.simulator.runFor(Duration.ofMillis(1_500));
  }

  private static void loseLeader(FixedScenario scenario, ShardId shardId) {
    SimulatedNode leader = scenario.getLeader(shardId);
    scenario.history.recordEvent(new Event.NodeLost(leader.getId()));
    scenario.faults.injectFault(Fault.POWER_LOSS, leader);
  }
}
