package io.onelog.metadata.identity;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.HostPort;
import io.onelog.metadata.MetadataConfig;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.testkit.Simulator;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class VoterTrackerTest {
  private static final int VOTER_ID = 2;
  private static final HostPort CONFIGURED = new HostPort("configured", 1);
  private static final HostPort OTHER = new HostPort("other", 1);

  private final VoterTracker tracker =
      new VoterTracker(
          new Simulator(1).getHost("node0").startProcess().getEnvironment().loop(),
          MetadataConfig.DEFAULT,
          (Messenger)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(),
                  new Class<?>[] {Messenger.class},
                  (_, _, _) -> Endpoint.ofNode(0)),
          Map.of(VOTER_ID, CONFIGURED));

  @Test
  void shouldFollowConfiguredVoterToItsNextRegisteredAddress() {
    registerVoter(1, CONFIGURED);
    registerVoter(2, OTHER);
    registerVoter(1, CONFIGURED);

    assertThat(tracker.hasAddress(VOTER_ID, OTHER)).isTrue();
  }

  @Test
  void shouldKeepConfiguredAddressThatVoterHasNotRegistered() {
    registerVoter(1, OTHER);
    registerVoter(2, new HostPort("third", 1));

    assertThat(tracker.hasAddress(VOTER_ID, CONFIGURED)).isTrue();
  }

  private void registerVoter(long incarnation, HostPort address) {
    tracker.setRegisteredNode(
        new NodeInfo(
            new NodeDescriptor(
                VOTER_ID, List.of(NodeRole.CONTROLLER), "", address, null, null, null),
            incarnation,
            true));
  }
}
