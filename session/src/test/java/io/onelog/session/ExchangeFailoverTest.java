package io.onelog.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.session.testing.Device;
import io.onelog.session.testing.InMemoryShard;
import io.onelog.session.testing.SessionCluster;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Cuts one outbound QoS 2 exchange at each of its steps with each kind of fault. */
class ExchangeFailoverTest {
  private static final String TOPIC = "devices/d1/commands";

  enum Step {
    REFERENCE_APPENDED,
    PUBLISH_SENT,
    PUBREC_IN_GATEWAY,
    PUBREC_APPENDED,
    PUBREL_SENT,
    PUBCOMP_IN_GATEWAY,
    PUBCOMP_APPENDED,
    PUBCOMP_COMMITTED
  }

  enum Fault {
    LEADER_CHANGE_LOSING_TAIL,
    LEADER_CHANGE_KEEPING_TAIL,
    LEADER_CRASH,
    LINK_RESET,
    DEVICE_RECONNECT,
    GATEWAY_CRASH,
    GATEWAY_FREEZE,
    GATEWAY_CRASH_AND_LEADER_CHANGE;

    boolean keepsConnection() {
      return compareTo(LINK_RESET) <= 0;
    }
  }

  private final SessionCluster cluster = new SessionCluster();
  private final Device device = new Device(cluster, "d1").connect(0).subscribe(TOPIC, 2);
  private final InMemoryShard shard = cluster.getSessionShard("d1");

  static Stream<Arguments> listCases() {
    return Stream.of(Step.values())
        .flatMap(step -> Stream.of(Fault.values()).map(fault -> Arguments.of(step, fault)));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void shouldDeliverExactlyOnce(Step lastStep, Fault fault) {
    device.acknowledging = false;
    Stream.of(Step.values()).filter(step -> step.compareTo(lastStep) <= 0).forEach(this::runStep);
    device.acknowledging = true;
    injectFault(fault);
    shard.setCommitsHeld(false);
    if (fault.keepsConnection() && lastStep == Step.PUBLISH_SENT) {
      device.handle.markReceived(1);
    } else if (fault.keepsConnection() && lastStep == Step.PUBREL_SENT) {
      device.handle.complete(1);
    }
    cluster.settle();
    if (fault == Fault.GATEWAY_FREEZE) {
      cluster.getGateway(0).getProcess().resume();
    }
    cluster.publish(TOPIC, 2, "second");
    cluster.runForSeconds(2);

    assertThat(device.payloads).containsExactly("first", "second");
    assertThat(device.closeReason).isNull();
    if (fault.keepsConnection()) {
      assertThat(device.deliveries).hasSize(2);
      assertThat(device.releases).containsExactly(1, 2);
    }
    assertThat(device.releases).contains(1, 2);
    assertInboxIsEmpty();
  }

  private void runStep(Step step) {
    switch (step) {
      case REFERENCE_APPENDED -> {
        shard.setCommitsHeld(true);
        cluster.publish(TOPIC, 2, "first");
        cluster.settle();
        assertThat(device.deliveries).as("PUBLISH before its packet id is committed").isEmpty();
      }
      case PUBLISH_SENT, PUBREL_SENT, PUBCOMP_COMMITTED -> {
        shard.setCommitsHeld(false);
        cluster.settle();
        shard.setCommitsHeld(true);
      }
      case PUBREC_IN_GATEWAY -> device.handle.markReceived(1);
      case PUBREC_APPENDED -> {
        cluster.settle();
        assertThat(device.releases).as("PUBREL before PUBREC is committed").isEmpty();
      }
      case PUBCOMP_IN_GATEWAY -> device.handle.complete(1);
      case PUBCOMP_APPENDED -> cluster.settle();
    }
  }

  private void injectFault(Fault fault) {
    switch (fault) {
      case LEADER_CHANGE_LOSING_TAIL -> cluster.failOver(shard, 0);
      case LEADER_CHANGE_KEEPING_TAIL -> cluster.failOver(shard, shard.getUncommittedCount());
      case LEADER_CRASH -> cluster.restartNode(shard.getLeaderId());
      case LINK_RESET -> cluster.getGateway(0).getProcess().resetConnections();
      case DEVICE_RECONNECT -> device.dropConnection();
      case GATEWAY_CRASH -> cluster.restartGateway(0);
      case GATEWAY_FREEZE -> cluster.getGateway(0).getProcess().pause();
      case GATEWAY_CRASH_AND_LEADER_CHANGE -> {
        cluster.restartGateway(0);
        cluster.failOver(shard, 0);
      }
    }
    if (!fault.keepsConnection()) {
      device.startConnect(1);
    }
  }

  private void assertInboxIsEmpty() {
    List<Integer> packetCounts = List.of(device.deliveries.size(), device.releases.size());
    device.connect(1);
    cluster.settle();
    assertThat(List.of(device.deliveries.size(), device.releases.size())).isEqualTo(packetCounts);
  }
}
