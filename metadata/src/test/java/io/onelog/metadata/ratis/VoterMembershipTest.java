package io.onelog.metadata.ratis;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.consensus.ConsensusLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Changes of the Ratis configuration under faults. */
class VoterMembershipTest extends VoterGroupTestBase {
  private Path configurationFile;
  private byte[] staleContents;

  /** Node 2 is stopped meanwhile, so that none of its files is renamed during the search. */
  @BeforeEach
  void readInitialConfiguration() throws IOException {
    commitEntries(2);
    waitForConvergence();
    stopVoter(2);
    configurationFile = listFiles(2, "raft-meta.conf").getFirst();
    staleContents = Files.readAllBytes(configurationFile);
    restartVoter();
  }

  @Test
  void shouldElectLeaderWithVoteOfFounderThatHasNoEntry() {
    stopVoters();
    expectedEntries.clear();
    directory = directory.resolve("second-formation");
    IntConsumer startFounder =
        nodeId ->
            startVoter(
                nodeId,
                new ConsensusLog.Membership(
                    7, requireNonNull(FOUNDERS.get(nodeId)), FOUNDERS, 0, 0, true));
    startFounder.accept(0);
    startFounder.accept(1);
    commitEntries(2);
    waitForConvergence();

    stopVoter(waitForLeader());
    startFounder.accept(2);

    commitEntries(1);
    waitForConvergence();
  }

  @Test
  void shouldKnowAddedVoterAfterLogPurgeAndRestart() {
    addVoterAndPurgeLog();

    assertThat(restartVoter().ensureVoter(3, 13)).isTrue();
  }

  /** A failed write leaves the earlier {@code raft-meta.conf}, and Ratis only logs the failure. */
  @Test
  void shouldNotUseStaleConfigurationFile() throws IOException {
    addVoterAndPurgeLog();
    Files.write(configurationFile, staleContents);

    TestVoter voter = restartVoter();

    assertThat(voter.isOpen).isTrue();
    assertThat(voter.ensureVoter(3, 13)).isTrue();
  }

  /** The controller requests the changes in the same order in every term. Node 3 never answers. */
  @Test
  void shouldAdmitReplacementInTermAfterStalledJoin() {
    commitEntries(1);
    stopVoter(2);
    voters.values().forEach(TestVoter::startPeriodicAppends);
    TestVoter replacement = startVoter(2, 22, 0);

    for (int termCount = 0; termCount < 2; termCount++) {
      TestVoter leader = requireNonNull(voters.get(waitForLeader()));
      waitUntil(
          () -> {
            leader.deliverAdmissionsAfter(
                log -> {
                  log.ensureVoter(3, 13);
                  log.ensureVoter(2, 22);
                });
            return !leader.isLeader || !replacement.state.entries().isEmpty();
          });
    }

    assertThat(replacement.state.entries()).isNotEmpty();
  }

  /** Adds node 3, and stops all voters once node 2 has purged that change from its log. */
  private void addVoterAndPurgeLog() {
    commitEntries(1);
    startVoter(3, 13, 0);
    waitUntil(() -> requireNonNull(voters.get(waitForLeader())).ensureVoter(3, 13));
    commitEntries(1);
    waitForConvergence();
    long changeIndex = requireNonNull(voters.get(2)).state.index();
    waitUntil(
        () -> {
          commitEntry("x".repeat(100) + expectedEntries.size());
          return findFirstSegmentIndex(configurationFile.getParent()) > changeIndex;
        });
    stopVoters();
  }

  private static long findFirstSegmentIndex(Path logDirectory) {
    return Stream.of(requireNonNull(logDirectory.toFile().list()))
        .filter(name -> name.startsWith("log_"))
        .mapToLong(name -> Long.parseLong(name.replaceFirst("\\D+(\\d+).*", "$1")))
        .min()
        .orElse(0);
  }

  private TestVoter restartVoter() {
    TestVoter voter = startVoter(2, 12, 0);
    waitUntil(() -> voter.isOpen || voter.isDamaged);
    return voter;
  }
}
