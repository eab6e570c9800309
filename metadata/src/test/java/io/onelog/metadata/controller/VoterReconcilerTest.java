package io.onelog.metadata.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.HostPort;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterSettings;
import io.onelog.metadata.MetadataConfig;
import io.onelog.metadata.VoterSet;
import io.onelog.metadata.consensus.ConsensusLog;
import io.onelog.metadata.identity.VoterTracker;
import io.onelog.metadata.protocol.Heartbeat;
import io.onelog.metadata.state.ControllerEntry;
import io.onelog.metadata.state.ControllerRecord;
import io.onelog.metadata.state.ControllerStateMachine;
import io.onelog.testkit.Simulator;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class VoterReconcilerTest {
  private static final int JOINING_ID = 1;
  private static final HostPort ADDRESS = new HostPort("localhost", 1);

  private final List<String> calledMethods = new ArrayList<>();

  @Test
  void shouldAdmitJoiningVoterOnlyOnceItKnowsOfTheChange() {
    VoterSet voters =
        VoterSet.createConfigured(Map.of(0, ADDRESS))
            .toFounders()
            .withChange(JOINING_ID, ADDRESS, true);
    ControllerStateMachine stateMachine = new ControllerStateMachine();
    stateMachine.apply(
        1,
        new ControllerEntry(
            0,
            List.of(new ControllerRecord.InitializeCluster(7, ClusterSettings.DEFAULT, voters, 1))),
        (_, _) -> {});
    EventLoop loop = new Simulator(1).getHost("node0").startProcess().getEnvironment().loop();
    VoterTracker tracker =
        new VoterTracker(
            loop, MetadataConfig.DEFAULT, createRecorder(Messenger.class), Map.of(0, ADDRESS));
    VoterReconciler reconciler =
        new VoterReconciler(stateMachine, createRecorder(ConsensusLog.class), tracker);

    reconciler.admitVoter(JOINING_ID, createHeartbeat(voters.version() - 1));
    assertThat(calledMethods).doesNotContain("ensureVoter");

    reconciler.admitVoter(JOINING_ID, createHeartbeat(voters.version()));
    assertThat(calledMethods).contains("ensureVoter");
  }

  private static Heartbeat createHeartbeat(long votersVersion) {
    return new Heartbeat(7, 1, false, false, 1, votersVersion, 0, false);
  }

  private <T> T createRecorder(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {type},
            (_, method, _) ->
                method.getReturnType() == Endpoint.class
                    ? Endpoint.ofNode(0)
                    : calledMethods.add(method.getName())));
  }
}
