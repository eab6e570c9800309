package io.onelog.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.NodeBuild;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StopLeaseRulesTest extends StateMachineTestBase {
  private static final List<Integer> NODE_IDS = List.of(0, 1, 2);

  @BeforeEach
  void finalizeUpgrade() {
    NODE_IDS.forEach(id -> applyRecord(createRegistration(id, 1, new NodeBuild("new", 2, 0))));
    executeCommand(0, new Command.FinalizeUpgrade(2));
    assertThat(acquireLease(0).status()).isEqualTo(CommandResult.Status.VERSION_INACTIVE);
    NODE_IDS.forEach(id -> executeCommand(id, new Command.ReportVersionPrepared(2)));
  }

  @Test
  void shouldGrantSecondLeaseOnlyAfterHolderHasRestarted() {
    assertThat(acquireLease(0).isOk()).isTrue();
    assertThat(acquireLease(0).isOk()).isTrue();
    assertThat(acquireLease(1).message()).contains("node 0 holds a stop lease");

    applyRecord(createRegistration(0, 1, new NodeBuild("new", 2, 0)));

    assertThat(acquireLease(1).isOk()).isTrue();
  }

  @Test
  void shouldRefuseLeaseIfRemainingNodeDoesNotWork() {
    Command request = new Command.AcquireStopLease(0, false, NODE_IDS, List.of(0, 1), List.of());

    assertThat(executeCommand(0, request).status()).isEqualTo(CommandResult.Status.UNSAFE);
  }

  @Test
  void shouldKeepRenewedLeaseWhenEarlierOneIsReleased() {
    acquireLease(0);
    long firstLeaseId = stateMachine.getVersion();
    acquireLease(0);

    executeCommand(0, new Command.ReleaseStopLease(0, firstLeaseId));
    assertThat(acquireLease(1).isOk()).isFalse();

    executeCommand(0, new Command.ReleaseStopLease(0, Long.MAX_VALUE));
    assertThat(acquireLease(1).isOk()).isTrue();
  }

  @Test
  void shouldRenewForcedLeasesWithoutCheck() {
    NODE_IDS.forEach(nodeId -> executeCommand(0, Command.AcquireStopLease.createForced(nodeId)));

    assertThat(NODE_IDS).allMatch(nodeId -> acquireLease(nodeId).isOk());
  }

  private CommandResult acquireLease(int nodeId) {
    return executeCommand(
        2, new Command.AcquireStopLease(nodeId, false, NODE_IDS, NODE_IDS, List.of()));
  }
}
