package io.onelog.metadata.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.HostPort;
import io.onelog.metadata.consensus.ConsensusLog;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts a single Ratis voter whose files are unreadable, erased or older. */
class VoterRecoveryTest {
  private static final long VOTER_ID = 10;

  @TempDir private Path directory;
  private Path logDirectory;
  private TestVoter voter;

  @BeforeEach
  void commitFirstEntry() {
    logDirectory = directory.resolve("controller");
    voter = startVoter(0);
    commitEntry("first");
  }

  @AfterEach
  void stopVoter() {
    voter.stop();
    assertThat(voter.failures).isEmpty();
  }

  /** A link to a directory can be opened and synced, but each read fails with {@code EISDIR}. */
  @Test
  void shouldKeepUnreadableSegmentAndResumeOnceItIsReadable() throws IOException {
    voter.stop();
    Path segment = findOpenSegment();
    Path movedSegment = Files.move(segment, directory.resolve("segment"));
    Files.createSymbolicLink(segment, Files.createDirectory(directory.resolve("empty")));

    voter = startVoter(voter.state.index());
    VoterGroupTestBase.waitUntil(() -> voter.isDamaged);

    assertThat(segment).isSymbolicLink();
    assertThat(voter.logFailure).contains(segment.toString());
    Files.move(movedSegment, segment, StandardCopyOption.ATOMIC_MOVE);
    RatisConsensusLogTest.waitUntil(() -> voter.state.entries().equals(List.of("first")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldNotRestartWithLogThatWasErasedOrRolledBackWhileRunning(boolean isErased)
      throws IOException {
    Path segment = findOpenSegment();
    byte[] olderSegment = Files.readAllBytes(segment);
    commitEntry("second");
    Files.delete(segment);
    Files.write(segment, olderSegment);
    Path movedDirectory = Files.move(logDirectory, directory.resolve("moved"));
    // The file in place of the directory fails every restart until the log is back.
    Files.createFile(logDirectory);
    voter.append("third");
    RatisConsensusLogTest.waitUntil(() -> !voter.isLeader);
    if (isErased) {
      FileUtils.deleteFully(movedDirectory);
      Files.createDirectory(movedDirectory);
    }
    Path link = Files.createSymbolicLink(directory.resolve("link"), movedDirectory);
    Files.move(link, logDirectory, StandardCopyOption.ATOMIC_MOVE);

    RatisConsensusLogTest.waitUntil(() -> voter.isDamaged || voter.isLeader);

    assertThat(voter.isLeader).isFalse();
  }

  @Test
  void shouldNotFallBackOnFoundersIfStoredConfigurationIsDamaged() throws IOException {
    Path configuration = findOpenSegment().resolveSibling("raft-meta.conf");
    for (int index = 0; index < 100; index++) {
      commitEntry("x".repeat(100) + index);
    }
    voter.stop();
    Files.write(configuration, new byte[16]);

    voter = startVoter(voter.state.index());
    RatisConsensusLogTest.waitUntil(() -> voter.isDamaged || voter.isOpen);

    assertThat(voter.isOpen).isFalse();
  }

  @Test
  void shouldLeadAboveMinimumTermAndNeverLowerStoredTerm() {
    for (long minimumTerm : List.of(1L << 50, 5L)) {
      voter.stop();
      voter = startVoter(voter.state.index(), minimumTerm);
      commitEntry("after-" + minimumTerm);

      assertThat(voter.leaderTerm).isGreaterThan(1L << 50);
      assertThat(voter.state.entries()).startsWith("first");
    }
  }

  @Test
  void shouldKeepTermWhileOneVoteFileIsIntactAndOtherwiseStayStopped() throws IOException {
    Path voteFile = findOpenSegment().resolveSibling("vote");
    long term = voter.leaderTerm;
    voter.stop();
    Files.write(voteFile, new byte[0]);

    voter = startVoter(voter.state.index());
    commitEntry("second");
    assertThat(voter.leaderTerm).isGreaterThan(term);

    voter.stop();
    Files.write(voteFile, new byte[0]);
    Files.write(voteFile.resolveSibling("vote-mirror"), new byte[0]);
    voter = startVoter(voter.state.index());

    VoterGroupTestBase.waitUntil(() -> voter.isDamaged || voter.isOpen);
    assertThat(voter.isOpen).isFalse();
  }

  private TestVoter startVoter(long minimumIndex) {
    return startVoter(minimumIndex, 0);
  }

  private TestVoter startVoter(long minimumIndex, long minimumTerm) {
    return new TestVoter(
        0,
        List.of(new HostPort(InetAddress.getLoopbackAddress().getHostAddress(), 0)),
        logDirectory,
        new ConsensusLog.Membership(
            7, VOTER_ID, Map.of(0, VOTER_ID), minimumIndex, minimumTerm, false));
  }

  private void commitEntry(String entry) {
    RatisConsensusLogTest.waitUntil(() -> voter.isLeader);
    voter.append(entry);
    RatisConsensusLogTest.waitUntil(() -> voter.state.entries().contains(entry));
  }

  private Path findOpenSegment() throws IOException {
    try (Stream<Path> paths = Files.walk(logDirectory)) {
      return paths
          .filter(path -> path.toString().contains("log_inprogress_"))
          .findFirst()
          .orElseThrow();
    }
  }
}
