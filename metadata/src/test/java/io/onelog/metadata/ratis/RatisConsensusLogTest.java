package io.onelog.metadata.ratis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.consensus.ConsensusLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import jdk.jfr.consumer.RecordingStream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RatisConsensusLogTest extends VoterGroupTestBase {
  private static final int MAX_SEGMENT_ENTRIES = 40;

  @Test
  void shouldKeepEntriesAcrossFailoverAndRestartOfAllVoters() throws IOException {
    commitEntries(50);
    stopVoter(waitForLeader());
    commitEntries(30);
    stopVoters();
    assertThat(listFiles(0, "log_0-")).as("purged segments").isEmpty();

    FOUNDERS.forEach((nodeId, voterId) -> startVoter(nodeId, voterId, 40));
    commitEntries(1);
    waitForConvergence();
    assertThat(voters.values()).allMatch(voter -> voter.hasLoadedSnapshot && !voter.isDamaged);
  }

  @Test
  void shouldRunTimersBetweenEntriesThatExhaustTheWorkBudget() {
    commitEntries(8);
    waitForConvergence();
    stopVoter(2);

    TestVoter voter = startVoter(2, 12, 0);
    voter.entryDuration = Duration.ofMillis(20);
    waitForConvergence();

    assertThat(voter.maxCycleEntryCount).hasValue(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldKeepCommittedEntriesThatNewLeaderLacks(boolean isLogPurged) throws IOException {
    commitEntries(1);
    waitForConvergence();
    stopVoter(2);
    stopVoter(1);
    Map<Path, byte[]> olderSegments = new TreeMap<>();
    for (Path segment : listFiles(1, "log_")) {
      olderSegments.put(segment, Files.readAllBytes(segment));
    }
    startVoter(1, 11, 0);
    commitEntries(2);
    waitForConvergence();
    TestVoter.State heldState = stopVoter(0).state;
    stopVoter(1);
    // Each election in between has started another segment.
    for (Path segment : listFiles(1, "log_")) {
      Files.delete(segment);
    }
    for (Map.Entry<Path, byte[]> segment : olderSegments.entrySet()) {
      Files.write(segment.getKey(), segment.getValue());
    }
    if (isLogPurged) {
      purgeLogAfterAcceptedLoss();
    }
    startVoter(1, 11, 0);
    startVoter(2, 12, 0);
    commitEntries(1);

    TestVoter holder = startVoter(0, 10, heldState.index());

    waitUntil(() -> holder.isDiverged || holder.state.entries().contains("entry-3"));
    stopVoter(0);
    List<String> storedEntries = new ArrayList<>();
    OfflineConsensusLog.replayLog(
        directory.resolve("0"),
        10,
        _ -> {},
        (entry, _) -> storedEntries.add(new String(entry, UTF_8)),
        Assertions::fail);
    assertThat(storedEntries.stream().distinct()).isEqualTo(heldState.entries());
    assertThat(holder.isDiverged).isTrue();
  }

  @Test
  void shouldInstallSnapshotAfterAcceptedLossThatLostNothing() throws IOException {
    commitEntries(3);
    waitForConvergence();
    long appliedIndex = stopVoter(0).state.index();
    stopVoter(1);
    stopVoter(2);
    purgeLogAfterAcceptedLoss();
    startVoter(1, 11, 0);

    TestVoter returned = startVoter(0, 10, appliedIndex);

    waitForConvergence();
    assertThat(returned.hasLoadedSnapshot).isTrue();
    assertThat(returned.isDiverged).isFalse();
  }

  /** Starts voters 1 and 2, and stops them again. */
  private void purgeLogAfterAcceptedLoss() throws IOException {
    startVoter(1, 11, 0, 1L << 40);
    startVoter(2, 12, 0, 1L << 40);
    commitEntries(70);
    List<Path> purgeableSegments = new ArrayList<>(listFiles(1, "log_0-"));
    purgeableSegments.addAll(listFiles(2, "log_0-"));
    waitUntil(() -> purgeableSegments.stream().noneMatch(Files::exists));
    stopVoter(1);
    stopVoter(2);
  }

  @Test
  void shouldAdmitNewVoterIdOnlyAfterItHasCaughtUpFromSnapshot() {
    commitEntries(70);
    stopVoter(2);
    TestVoter replacement = startVoter(2, 22, 0);
    commitEntries(5);
    assertThat(replacement.state.entries()).isEmpty();

    waitUntil(
        () -> {
          voters.values().forEach(voter -> voter.ensureVoter(2, 22));
          return !Files.exists(directory.resolve("2/voter-c"));
        });
    assertThat(replacement.hasLoadedSnapshot).isTrue();
    commitEntries(1);
    stopVoter(0);
    stopVoter(2);
    startVoter(2, 22, 70);
    commitEntries(5);
    waitForConvergence();
  }

  /**
   * A large entry ends its segment, so the purge ends exactly where the previous leader's log does.
   */
  @Test
  void shouldCatchUpVoterWhoseLogEndsWhereTheLeadersLogStarts() throws IOException {
    commitEntries(14);
    commitEntry("x".repeat(1024));
    waitForConvergence();
    int oldLeaderId = waitForLeader();
    TestVoter stopped = stopVoter(oldLeaderId);
    commitEntries(10);
    List<Path> purgeableSegments = listFiles(waitForLeader(), "log_0-");
    waitUntil(() -> purgeableSegments.stream().noneMatch(Files::exists));

    startVoter(oldLeaderId, stopped.voterId, 0);

    waitForConvergence();
  }

  @Test
  void shouldReplaceUncommittedEntriesOfDeposedLeader() {
    commitEntries(2);
    waitForConvergence();
    int oldLeaderId = waitForLeader();
    TestVoter oldLeader = requireNonNull(voters.get(oldLeaderId));
    oldLeader.dropOutgoingMessages();
    for (int index = 0; index < 5; index++) {
      oldLeader.append("uncommitted-" + index);
    }
    waitUntil(() -> !oldLeader.isLeader);
    stopVoter(oldLeaderId);
    commitEntries(8);

    startVoter(oldLeaderId, oldLeader.voterId, 0);

    waitForConvergence();
  }

  @Test
  void shouldDiscardUncommittedEntriesAroundIndexOfInstalledSnapshot() throws IOException {
    commitEntries(11);
    commitEntry("x".repeat(1024));
    waitForConvergence();
    int oldLeaderId = waitForLeader();
    TestVoter oldLeader = requireNonNull(voters.get(oldLeaderId));
    oldLeader.dropOutgoingMessages();
    IntStream.range(0, 20).forEach(index -> oldLeader.append("u" + index));
    waitUntil(() -> !oldLeader.isLeader);
    stopVoter(oldLeaderId);
    commitEntries(10);
    List<Path> purgeableSegments = listFiles(waitForLeader(), "log_0-");
    waitUntil(() -> purgeableSegments.stream().noneMatch(Files::exists));

    TestVoter returned = startVoter(oldLeaderId, oldLeader.voterId, 0);

    waitUntil(() -> returned.isDiverged || returned.state.entries().equals(expectedEntries));
    assertThat(returned.isDiverged).isFalse();
    assertThat(returned.hasLoadedSnapshot).isTrue();
    startVoter(oldLeaderId, oldLeader.voterId, stopVoter(oldLeaderId).state.index());
    commitEntries(1);
    waitForConvergence();
  }

  @Test
  void shouldElectAnotherLeaderWhileLeadersDiskIsStalled() throws ReflectiveOperationException {
    commitEntries(1);
    TestVoter leader = requireNonNull(voters.get(waitForLeader()));

    leader.runWithStalledDisk(() -> commitEntries(5));

    waitForConvergence();
  }

  @Test
  void shouldLoseLeadershipIfNothingCommits() throws ReflectiveOperationException {
    int leaderId = waitForLeader();
    TestVoter leader = requireNonNull(voters.get(leaderId));
    stopVoter((leaderId + 1) % FOUNDERS.size());
    // The stall begins after the first entry is flushed.
    leader.runWithStalledDisk(
        () -> {
          leader.append("flushed");
          LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
          IntStream.range(0, MAX_SEGMENT_ENTRIES).forEach(index -> leader.append("u" + index));
          waitUntil(() -> !leader.isLeader);
        });

    commitEntries(1);
  }

  @Test
  void shouldLoseLeadershipWithoutMajorityWhileAppendsContinue() {
    int leaderId = waitForLeader();
    TestVoter leader = requireNonNull(voters.get(leaderId));
    leader.startPeriodicAppends();
    stopVoter((leaderId + 1) % 3);
    stopVoter((leaderId + 2) % 3);
    waitUntil(() -> !leader.isLeader);
    assertThat(leader.isDamaged).isFalse();
  }

  @Test
  void shouldAdmitVoterWhosePredecessorNeverCaughtUp() {
    commitEntries(1);
    stopVoter(2);
    requireNonNull(voters.get(waitForLeader())).ensureVoter(2, 22);
    voters.values().forEach(TestVoter::startPeriodicAppends);
    TestVoter replacement = startVoter(2, 32, 0);
    waitUntil(
        () -> {
          voters.values().forEach(voter -> voter.ensureVoter(2, 32));
          return !replacement.state.entries().isEmpty();
        });
    assertThat(replacement.state.entries()).startsWith("entry-0");
  }

  @ParameterizedTest
  @CsvSource({"log_inprogress, 5", "snapshot., 30"})
  void shouldReportDamagedFile(String namePrefix, int entryCount) throws IOException {
    commitEntries(entryCount);
    waitForConvergence();
    TestVoter stopped = stopVoter(1);
    for (Path file : listFiles(1, namePrefix)) {
      byte[] contents = Files.readAllBytes(file);
      contents[20] ^= 1;
      Files.write(file, contents);
    }
    TestVoter restarted = startVoter(1, stopped.voterId, stopped.state.index());
    waitUntil(() -> restarted.isDamaged);
    assertThat(restarted.isOpen).isFalse();
  }

  @Test
  void shouldCutTornTailOnEveryVoter() throws IOException {
    commitEntries(5);
    waitForConvergence();
    stopVoters();
    for (int nodeId : FOUNDERS.keySet()) {
      for (Path file : listFiles(nodeId, "log_inprogress")) {
        Files.write(file, new byte[] {40, 8, 1, 16, 99, 0, 0, 0}, StandardOpenOption.APPEND);
      }
    }
    FOUNDERS.forEach((nodeId, voterId) -> startVoter(nodeId, voterId, 5));
    commitEntries(1);
    waitForConvergence();
    assertThat(voters.values()).allMatch(voter -> voter.isOpen && !voter.isDamaged);
  }

  @Test
  void shouldReplayStoppedLogUpToTornEntry() throws IOException {
    commitEntries(5);
    waitForConvergence();
    stopVoters();
    byte[] tornEntryAndZeros = Arrays.copyOf(new byte[] {40, 8, 1, 16, 99}, 512);
    Files.write(
        listFiles(0, "log_inprogress").getFirst(), tornEntryAndZeros, StandardOpenOption.APPEND);

    List<byte[]> exportedEntries = new ArrayList<>();
    List<String> problems = new ArrayList<>();
    OfflineConsensusLog.replayLog(
        directory.resolve("0"),
        10,
        _ -> {},
        (entry, _) -> exportedEntries.add(entry),
        problems::add);
    assertThat(exportedEntries).hasSizeGreaterThanOrEqualTo(5);
    assertThat(problems).singleElement().asString().contains("log_inprogress");
  }

  @Test
  void shouldAdmitReplacementWhileAdditionOfDeadNodeIsStalled() {
    commitEntries(1);
    stopVoter(2);
    voters.values().forEach(TestVoter::startPeriodicAppends);
    requireNonNull(voters.get(waitForLeader())).ensureVoter(3, 13);

    TestVoter replacement = startVoter(2, 22, 0);

    waitUntil(
        () -> {
          voters.values().forEach(voter -> voter.ensureVoter(2, 22));
          return !replacement.state.entries().isEmpty();
        });
  }

  @Test
  void shouldCancelStalledAdditionAndRemoveLeader() {
    commitEntries(1);
    voters.values().forEach(TestVoter::startPeriodicAppends);
    requireNonNull(voters.get(waitForLeader())).ensureVoter(3, 13);
    waitUntil(() -> requireNonNull(voters.get(waitForLeader())).ensureNonVoter(3));

    int removedId = waitForLeader();
    waitUntil(
        () -> {
          int leaderId = waitForLeader();
          return requireNonNull(voters.get(leaderId)).ensureNonVoter(removedId)
              && leaderId != removedId;
        });

    stopVoter(removedId);
    commitEntries(3);
  }

  @Test
  void shouldOpenNewVoterAfterRemovalOfLeaderDuringAppends() {
    commitEntries(1);
    int removedId = waitForLeader();
    TestVoter removed = requireNonNull(voters.get(removedId));
    waitUntil(
        () -> {
          removed.append("periodic");
          int leaderId = waitForLeader();
          return requireNonNull(voters.get(leaderId)).ensureNonVoter(removedId)
              && leaderId != removedId;
        });

    removed.replaceVoter(new ConsensusLog.Membership(7, 0x20, FOUNDERS, 0, 0, false));

    waitUntil(() -> removed.isOpen);
  }

  /** Neither the next segment nor the probe file can be created, as on a full disk. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldResumeAfterLogWriteHasFailed(boolean isLeaderAffected) throws IOException {
    commitEntries(1);
    waitForConvergence();
    int nodeId = (waitForLeader() + (isLeaderAffected ? 0 : 1)) % FOUNDERS.size();
    TestVoter affected = requireNonNull(voters.get(nodeId));
    List<Path> obstacles = new ArrayList<>(listNextSegments(nodeId));
    for (Path obstacle : obstacles) {
      Files.createSymbolicLink(obstacle, directory.resolve("missing/file"));
    }
    obstacles.add(directory.resolve(nodeId + "/probe"));
    Files.createDirectories(obstacles.getLast().resolve("child"));
    commitEntries(MAX_SEGMENT_ENTRIES);
    assertThat(affected.state.entries()).hasSizeLessThan(expectedEntries.size());

    for (Path obstacle : obstacles) {
      // The voter would delete the probe's directory as soon as it is empty.
      Files.move(obstacle, directory.resolve("removed-" + obstacle.getFileName()));
    }

    commitEntries(1);
    waitForConvergence();
    assertThat(affected.isDamaged).isFalse();
  }

  /** Ratis closes its server when the name of its next segment is taken. */
  @Test
  void shouldResumeAfterRatisHasClosedItself() throws IOException {
    commitEntries(1);
    waitForConvergence();
    int nodeId = (waitForLeader() + 1) % FOUNDERS.size();
    TestVoter affected = requireNonNull(voters.get(nodeId));
    List<Path> obstacles = listNextSegments(nodeId);
    for (Path obstacle : obstacles) {
      Files.createDirectory(obstacle);
    }
    commitEntries(MAX_SEGMENT_ENTRIES);
    assertThat(affected.state.entries()).hasSizeLessThan(expectedEntries.size());

    for (Path obstacle : obstacles) {
      FileUtils.deleteFully(obstacle);
    }
    commitEntries(1);

    waitUntil(() -> affected.isDamaged || affected.state.entries().equals(expectedEntries));
    assertThat(affected.isDamaged).isFalse();
  }

  @Test
  void shouldSyncDirectoryOfNewSegments() throws IOException {
    commitEntries(1);
    waitForConvergence();
    Set<String> syncedPaths = ConcurrentHashMap.newKeySet();

    try (RecordingStream recording = new RecordingStream()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.onEvent(event -> syncedPaths.add(String.valueOf(event.getString("path"))));
      recording.startAsync();
      commitEntries(MAX_SEGMENT_ENTRIES);
      waitForConvergence();
      recording.stop();
    }

    stopVoters();
    for (int nodeId : FOUNDERS.keySet()) {
      assertThat(syncedPaths)
          .contains(String.valueOf(listFiles(nodeId, "raft-meta").getFirst().getParent()));
    }
  }

  /** A new term commits a configuration, which the old voter reports after its replacement. */
  @Test
  void shouldKeepDirectoryOfNewVoterIdAfterLateAdmissionOfOldOne() throws IOException {
    int nodeId = delayAdmissionOfFollower();
    TestVoter voter = requireNonNull(voters.get(nodeId));

    voter.replaceVoter(new ConsensusLog.Membership(7, 0x20, FOUNDERS, 0, 0, false));
    waitUntil(() -> voter.isOpen);
    voter.deliverDelayedAdmissions();
    stopVoter(nodeId);

    assertThat(directory.resolve(nodeId + "/voter-20")).isNotEmptyDirectory();
  }

  /** The admission arrives while the control thread has yet to start the new voter. */
  @Test
  void shouldKeepDirectoryOfStartingVoterAfterLateAdmission() {
    int nodeId = delayAdmissionOfFollower();
    TestVoter voter = requireNonNull(voters.get(nodeId));

    voter.deliverAdmissionsAfter(
        log -> {
          log.retireVoter();
          log.open(new ConsensusLog.Membership(7, 0x20, FOUNDERS, 0, 0, false), voter);
        });
    waitUntil(() -> voter.isOpen);
    stopVoter(nodeId);

    assertThat(directory.resolve(nodeId + "/voter-20")).isNotEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(strings = {"restart", "retirement", "close"})
  void shouldDeleteNothingOnAdmissionAfterEndOfRun(String event) throws IOException {
    int nodeId = delayAdmissionOfFollower();
    TestVoter voter = requireNonNull(voters.get(nodeId));
    Path otherDirectory = Files.createDirectory(directory.resolve(nodeId + "/voter-20"));

    voter.deliverAdmissionsAfter(
        log -> {
          if (event.equals("close")) {
            log.close();
          } else {
            log.retireVoter();
          }
          if (event.equals("restart")) {
            log.open(new ConsensusLog.Membership(7, voter.voterId, FOUNDERS, 0, 0, false), voter);
          }
        });
    waitUntil(() -> voter.isOpen || !event.equals("restart"));
    stopVoter(nodeId);

    assertThat(otherDirectory).exists();
    assertThat(listFiles(nodeId, "raft-meta")).isNotEmpty();
  }

  /** Starts a new term, and returns the id of a node whose report of its admission is delayed. */
  private int delayAdmissionOfFollower() {
    commitEntries(1);
    waitForConvergence();
    int leaderId = waitForLeader();
    int nodeId = (leaderId + 1) % FOUNDERS.size();
    TestVoter voter = requireNonNull(voters.get(nodeId));
    voter.isDelayingAdmissions = true;
    stopVoter(leaderId);
    waitUntil(() -> !voter.delayedAdmissions.isEmpty());
    return nodeId;
  }

  private List<Path> listNextSegments(int nodeId) throws IOException {
    Path segment = listFiles(nodeId, "log_inprogress_").getFirst();
    long appliedIndex = requireNonNull(voters.get(nodeId)).state.index();
    return IntStream.rangeClosed(1, MAX_SEGMENT_ENTRIES)
        .mapToObj(offset -> segment.resolveSibling("log_inprogress_" + (appliedIndex + offset)))
        .toList();
  }
}
