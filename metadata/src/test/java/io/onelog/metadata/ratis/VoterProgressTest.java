package io.onelog.metadata.ratis;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A running majority makes progress although requests and responses are late. */
class VoterProgressTest extends VoterGroupTestBase {
  private static final int LINK_BYTES_PER_MILLISECOND = 600;

  @Test
  void shouldAdmitVoterWhoseResponseToLastAppendWasLate() {
    commitEntries(1);
    int nodeId = (waitForLeader() + 1) % 3;
    long previousId = stopVoter(nodeId).voterId;
    TestVoter replacement = startVoter(nodeId, 22, 0);
    waitUntil(() -> replacement.isOpen);
    AtomicBoolean isFirstAppend = new AtomicBoolean(true);
    for (TestVoter voter : voters.values()) {
      voter.transmissionTime =
          (_, request) ->
              new String(request.body(), StandardCharsets.UTF_8).contains("entry-0")
                      && isFirstAppend.getAndSet(false)
                  ? Duration.ofMillis(1300)
                  : Duration.ZERO;
    }

    waitUntil(
        () -> {
          voters.values().forEach(voter -> voter.ensureVoter(nodeId, 22));
          return !Files.exists(
              directory.resolve(nodeId + "/voter-" + Long.toHexString(previousId)));
        });
  }

  /** The longer backlog needs a snapshot. */
  @ParameterizedTest
  @ValueSource(ints = {0, 12})
  void shouldCatchUpOverSlowLink(int smallEntryCount) {
    int nodeId = (waitForLeader() + 1) % 3;
    long voterId = stopVoter(nodeId).voterId;
    for (int index = 0; index < 10; index++) {
      commitEntry(index + "x".repeat(100_000));
    }
    commitEntries(smallEntryCount);
    for (TestVoter voter : voters.values()) {
      voter.transmissionTime =
          (targetId, request) ->
              Duration.ofMillis(
                  targetId == nodeId ? request.body().length / LINK_BYTES_PER_MILLISECOND : 0);
    }

    startVoter(nodeId, voterId, 0);
    waitForConvergence();
    commitEntries(1);

    waitForConvergence();
  }

  @Test
  void shouldElectLeaderWhenVotesTakeLongerThanElectionTimeout() {
    commitEntries(1);
    waitForConvergence();
    for (TestVoter voter : voters.values()) {
      voter.transmissionTime =
          (_, request) -> Duration.ofMillis(isBindingVoteRequest(request) ? 500 : 0);
    }

    stopVoter(waitForLeader());

    commitEntries(1);
  }

  @Test
  void shouldKeepLeaderWhenAppendsTakeLongerThanElectionTimeout() {
    commitEntries(1);
    waitForConvergence();
    for (TestVoter voter : voters.values()) {
      voter.transmissionTime =
          (_, request) ->
              Duration.ofMillis(isBindingVoteRequest(request) || hasEntries(request) ? 700 : 0);
    }

    stopVoter(waitForLeader());

    AtomicInteger entryCount = new AtomicInteger();
    waitUntil(
        () -> {
          TestVoter leader = getLeader();
          for (int count = 0; count < 3 && leader.isLeader; count++) {
            String entry = "slow-" + entryCount.incrementAndGet();
            leader.append(entry);
            waitUntil(() -> !leader.isLeader || leader.state.entries().contains(entry));
          }
          return leader.isLeader;
        });
  }

  @Test
  void shouldVoteForVoterThatWasAddedDuringOwnDowntime() {
    commitEntries(1);
    waitForConvergence();
    stopVoter(2);
    startVoter(3, 13, 0);
    waitUntil(() -> getLeader().ensureVoter(3, 13));
    waitUntil(() -> getLeader().ensureNonVoter(0));
    stopVoter(0);
    commitEntries(1);
    stopVoter(1);

    startVoter(2, 12, 0);

    commitEntries(1);
    waitForConvergence();
  }

  @Test
  void shouldVoteAfterMissingOwnAddition() {
    commitEntries(1);
    for (TestVoter founder : voters.values()) {
      founder.transmissionTime =
          (nodeId, request) ->
              nodeId == 3 && isAppendToMember(request) ? Duration.ofHours(1) : Duration.ZERO;
    }
    startVoter(3, 13, 0);
    waitUntil(() -> getLeader().ensureVoter(3, 13));
    stopVoters();

    startVoter(1, 11, 0);
    startVoter(2, 12, 0);
    startVoter(3, 13, 0);

    commitEntries(1);
    waitForConvergence();
  }

  @Test
  void shouldReplaceDamagedSnapshotThatFollowerNeeds() throws IOException {
    int nodeId = (waitForLeader() + 1) % 3;
    long voterId = stopVoter(nodeId).voterId;
    for (int index = 0; index < 25; index++) {
      commitEntry(index + "x".repeat(500));
    }
    waitForConvergence();
    for (int runningId : voters.keySet()) {
      Path snapshot = listFiles(runningId, "snapshot.").getFirst();
      byte[] contents = Files.readAllBytes(snapshot);
      contents[20] ^= 1;
      Files.write(snapshot, contents);
    }

    TestVoter returned = startVoter(nodeId, voterId, 0);

    waitForConvergence();
    stopVoter(nodeId);
    assertThat(returned.hasLoadedSnapshot).isTrue();
    assertThat(listFiles(nodeId, "snapshot-")).as("failed transfers").isEmpty();
  }

  @Test
  void shouldAdmitVoterWithAllEntriesAlthoughLeadersSnapshotIsTruncated() throws IOException {
    commitEntries(25);
    waitForConvergence();
    int nodeId = (waitForLeader() + 1) % 3;
    stopVoter(nodeId);
    for (int runningId : voters.keySet()) {
      Files.write(listFiles(runningId, "snapshot.").getFirst(), new byte[10]);
    }

    TestVoter replacement = startVoter(nodeId, 22, 0);
    waitUntil(() -> getLeader().ensureVoter(nodeId, 22));

    waitForConvergence();
    assertThat(replacement.hasLoadedSnapshot).isTrue();
  }

  @Test
  void shouldElectAnotherLeaderWhileLeadersSnapshotIsStalled() throws ReflectiveOperationException {
    commitEntries(1);
    TestVoter stalled = getLeader();

    stalled.runWithStalledSnapshot(() -> commitEntries(30));

    waitForConvergence();
  }

  @Test
  void shouldCancelSnapshotThatWaitsForClosingLoop() throws Exception {
    commitEntries(1);
    int nodeId = waitForLeader();

    Future<Long> snapshot = requireNonNull(voters.get(nodeId)).closeDuringSnapshot();

    assertThatThrownBy(snapshot::get).hasRootCauseMessage("the voter is closing");
    assertThat(listFiles(nodeId, "snapshot.")).isEmpty();
  }

  /** Each stall is shorter than the lag at which a leader steps down. */
  @Test
  void shouldReportSlowDiskAndTransferLeadershipFromIt() throws ReflectiveOperationException {
    commitEntries(1);
    int slowId = waitForLeader();
    TestVoter slow = requireNonNull(voters.get(slowId));
    Runnable appendEntries =
        () -> {
          slow.transferLeadershipIfDiskIsSlow((slowId + 1) % 3);
          appendPeriodicEntries(slow, 10);
        };

    for (int count = 0; count < 100 && slow.isLeader; count++) {
      slow.runWithStalledDisk(appendEntries);
      LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
    }

    assertThat(slow.isLeader).isFalse();
    commitEntries(1);
  }

  /** Every quorum contains the leader's disk, so no other leader could commit sooner. */
  @Test
  void shouldKeepLeaderWithSlowDiskWhileFollowersCannotReachEachOther()
      throws ReflectiveOperationException {
    commitEntries(1);
    int slowId = waitForLeader();
    TestVoter slow = requireNonNull(voters.get(slowId));
    long term = slow.leaderTerm;
    for (int offset = 1; offset <= 2; offset++) {
      requireNonNull(voters.get((slowId + offset) % 3)).isCutOff = targetId -> targetId != slowId;
    }
    waitUntil(() -> !slow.mayOthersFormQuorum());

    for (int count = 0; count < 5 && slow.isLeader && slow.leaderTerm == term; count++) {
      slow.runWithStalledDisk(() -> appendPeriodicEntries(slow, 40));
      LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
    }

    assertThat(slow.isLeader && slow.leaderTerm == term).isTrue();
  }

  private static void appendPeriodicEntries(TestVoter leader, int entryCount) {
    for (int count = 0; count < entryCount; count++) {
      leader.append("periodic");
      LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
    }
  }

  private TestVoter getLeader() {
    return requireNonNull(voters.get(waitForLeader()));
  }

  private static boolean hasEntries(RpcChannel.Request request) {
    try {
      return request.method() == RpcChannel.Method.APPEND_ENTRIES
          && AppendEntriesRequestProto.parseFrom(request.body()).getEntriesCount() > 0;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Appends have the {@code initializing} flag while a new voter catches up. */
  private static boolean isAppendToMember(RpcChannel.Request request) {
    try {
      return request.method() == RpcChannel.Method.APPEND_ENTRIES
          && !AppendEntriesRequestProto.parseFrom(request.body()).getInitializing();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** A pre-vote needs no sync. */
  private static boolean isBindingVoteRequest(RpcChannel.Request request) {
    try {
      return request.method() == RpcChannel.Method.REQUEST_VOTE
          && !RequestVoteRequestProto.parseFrom(request.body()).getPreVote();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
