package io.onelog.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.ClusterSettings;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult.Status;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.VoterSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** With a commit quorum of 3, all three replicas report that they cannot read their files. */
class UnreadableReplicaTest extends StateMachineTestBase {
  UnreadableReplicaTest() {
    super(
        new ClusterSettings(
            3, /* commitQuorum= */ 3, 3, 3, 3, StreamConfig.UNLIMITED, StreamConfig.UNLIMITED),
        VoterSet.EMPTY,
        NodeRole.STORAGE);
  }

  @Test
  void shouldKeepOneVote() {
    assertThat(reportAllReplicas()).containsExactly(Status.OK, Status.OK, Status.UNSAFE);
  }

  @Test
  void shouldKeepTwoVotesAfterIdentifierSkip() {
    applyRecord(new ControllerRecord.SkipIdentifiers(1, List.of()));

    assertThat(reportAllReplicas()).containsExactly(Status.OK, Status.UNSAFE, Status.UNSAFE);
    assertThat(getShard().damaged()).containsExactly(0);
  }

  private List<Status> reportAllReplicas() {
    return Stream.of(0, 1, 2)
        .map(nodeId -> executeCommand(nodeId, new Command.ReportUnreadableReplica(SHARD)).status())
        .toList();
  }
}
