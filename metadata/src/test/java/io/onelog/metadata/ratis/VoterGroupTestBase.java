package io.onelog.metadata.ratis;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.HostPort;
import io.onelog.metadata.consensus.ConsensusLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Runs three real Ratis voters, with threads, sockets and files. */
@Tag("slow")
abstract class VoterGroupTestBase {
  static final Map<Integer, Long> FOUNDERS = Map.of(0, 10L, 1, 11L, 2, 12L);
  private static final int FIRST_PORT = 13_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

  private final List<HostPort> addresses = new ArrayList<>();
  final Map<Integer, TestVoter> voters = new TreeMap<>();
  final List<String> expectedEntries = new ArrayList<>();
  Path directory;

  @BeforeEach
  void startVoters(@TempDir Path temporaryDirectory) {
    directory = temporaryDirectory;
    // A stopped voter could lose an ephemeral port, so each test has its own loopback address.
    Random random = new Random();
    String host =
        "127.%d.%d.%d"
            .formatted(random.nextInt(1, 255), random.nextInt(255), random.nextInt(1, 255));
    // The last address is that of a node that is no founder.
    for (int nodeId = 0; nodeId <= FOUNDERS.size(); nodeId++) {
      addresses.add(new HostPort(host, FIRST_PORT + nodeId));
    }
    FOUNDERS.forEach((nodeId, voterId) -> startVoter(nodeId, voterId, 0));
    // Once an entry has committed, Ratis ignores the vote of such a founder while its log is empty.
    waitUntil(() -> voters.values().stream().allMatch(TestVoter::hasFlushedEntry));
  }

  /** Stops the voters concurrently, because Ratis takes up to a second to close. */
  @AfterEach
  void stopVoters() {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      voters.values().forEach(voter -> executor.execute(voter::stop));
    }
    assertThat(voters.values()).allMatch(voter -> voter.failures.isEmpty());
    voters.clear();
  }

  TestVoter startVoter(int nodeId, long voterId, long minimumIndex) {
    return startVoter(nodeId, voterId, minimumIndex, 0);
  }

  TestVoter startVoter(int nodeId, long voterId, long minimumIndex, long minimumTerm) {
    return startVoter(
        nodeId,
        new ConsensusLog.Membership(7, voterId, FOUNDERS, minimumIndex, minimumTerm, false));
  }

  TestVoter startVoter(int nodeId, ConsensusLog.Membership membership) {
    TestVoter voter =
        new TestVoter(nodeId, addresses, directory.resolve(Integer.toString(nodeId)), membership);
    voters.put(nodeId, voter);
    return voter;
  }

  TestVoter stopVoter(int nodeId) {
    TestVoter voter = requireNonNull(voters.remove(nodeId));
    voter.stop();
    assertThat(voter.failures).isEmpty();
    return voter;
  }

  int waitForLeader() {
    List<Integer> leaderIds = new ArrayList<>();
    waitUntil(
        () -> {
          voters.keySet().stream()
              .filter(nodeId -> requireNonNull(voters.get(nodeId)).isLeader)
              .forEach(leaderIds::add);
          return !leaderIds.isEmpty();
        });
    return leaderIds.getFirst();
  }

  void commitEntries(int count) {
    for (int index = 0; index < count; index++) {
      commitEntry("entry-" + expectedEntries.size());
    }
  }

  void commitEntry(String entry) {
    expectedEntries.add(entry);
    waitUntil(
        () -> {
          TestVoter leader = requireNonNull(voters.get(waitForLeader()));
          leader.append(entry);
          return tryWaitUntil(() -> leader.state.entries().contains(entry), RETRY_INTERVAL);
        });
  }

  void waitForConvergence() {
    waitUntil(
        () ->
            voters.values().stream()
                .allMatch(voter -> voter.state.entries().equals(expectedEntries)));
  }

  List<Path> listFiles(int nodeId, String namePrefix) throws IOException {
    try (Stream<Path> paths = Files.walk(directory.resolve(Integer.toString(nodeId)))) {
      return paths
          .filter(
              path ->
                  path.getFileName().toString().startsWith(namePrefix)
                      && !path.toString().endsWith(".md5"))
          .toList();
    }
  }

  static void waitUntil(BooleanSupplier condition) {
    assertThat(tryWaitUntil(condition, TIMEOUT)).as("condition within %s", TIMEOUT).isTrue();
  }

  private static boolean tryWaitUntil(BooleanSupplier condition, Duration timeout) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        return false;
      }
      LockSupport.parkNanos(Duration.ofMillis(2).toNanos());
    }
    return true;
  }
}
