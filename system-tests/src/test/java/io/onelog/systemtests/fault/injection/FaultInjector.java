package io.onelog.systemtests.fault.injection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.ClusterCredentials;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.DiskFault;
import io.onelog.systemtests.cluster.HealthAssertions;
import io.onelog.systemtests.cluster.LocalCluster;
import io.onelog.systemtests.fault.history.Event.FaultEnded;
import io.onelog.systemtests.fault.history.Event.FaultStarted;
import io.onelog.systemtests.fault.history.Event.OutageEnded;
import io.onelog.systemtests.fault.history.Event.OutageStarted;
import io.onelog.systemtests.fault.history.History;
import io.onelog.systemtests.fault.load.GrowthTraffic;
import io.onelog.systemtests.fault.load.Load;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Injects one fault at a time. After each, every replica must return to its in-sync set and every
 * client must make progress, within {@link LocalCluster#TIMEOUT} each.
 */
public final class FaultInjector {
  private static final int MAX_DELAY_MILLIS = 3000;
  private static final int MAX_BRIEF_FREEZE_MILLIS = 1000;

  /** Exceeds the time after which the voters recognize a copy of a disk as older. */
  private static final Duration COPY_AGE = Duration.ofSeconds(2);

  /** Exceeds the interval at which a node measures its free space. */
  private static final Duration FULL_DISK_DETECTION_TIME = Duration.ofSeconds(3);

  /** Exceeds the time for which a sample of another node's clock counts. */
  private static final Duration CLOCK_DETECTION_TIME = Duration.ofSeconds(4);

  /** Exceeds the longest time after which a node counts its disk or the controller as stalled. */
  private static final Duration STALL_DETECTION_TIME = Duration.ofSeconds(12);

  private static final Duration MIN_OUTAGE_DURATION = Duration.ofSeconds(2);
  private static final int CORRUPTED_FILE_COUNT = 8;
  private static final int VOTER_COUNT = 3;
  private static final String SCRUB_PASSES = "onelog_replication_scrub_passes_total";
  private static final String SCRUB_BYTES = "onelog_replication_scrub_bytes_total";
  private static final long SCRUB_STEP_BYTES = 64L << 20;

  /** The size of a sandbox's disk. A pass that reads more is repeating itself. */
  private static final long MAX_SCRUB_PASS_BYTES = 4L << 30;

  /** The moves of a drain, and the hand-offs of a split, take little longer than this. */
  private static final int MAX_MOVE_DELAY_MILLIS = 500;

  private final LocalCluster cluster;
  private final Load load;
  private final History history;
  private final Random random;
  private int scanCount;
  private int grownStreamCount;

  public FaultInjector(LocalCluster cluster, Load load, History history, long seed) {
    this.cluster = cluster;
    this.load = load;
    this.history = history;
    this.random = new Random(seed);
  }

  /** Injects {@code faultCount} faults, in rounds that contain each of {@code kinds} once. */
  public void injectFaults(List<FaultKind> kinds, int faultCount) throws Exception {
    List<FaultKind> round = new ArrayList<>(kinds);
    for (int index = 0; index < faultCount; index++) {
      if (index % round.size() == 0) {
        Collections.shuffle(round, random);
      }
      sleepRandomly();
      FaultKind kind = round.get(index % round.size());
      injectFault(kind);
      cluster.awaitRecovery();
      load.awaitProgress();
      if (kind.needsDiskFaults()) {
        HealthAssertions.awaitNoProblems(cluster);
      }
      history.record(new FaultEnded());
    }
  }

  private void injectFault(FaultKind kind) throws Exception {
    List<ClusterNode> storage = new ArrayList<>(cluster.getStorageNodes());
    Collections.shuffle(storage, random);
    ClusterNode anyNode = cluster.getNode(random.nextInt(cluster.getNodes().size()));
    List<ClusterNode> affected =
        switch (kind) {
          case KILL, FREEZE, PLANNED_RESTART, ISOLATE -> List.of(anyNode);
          case KILL_CONTROLLER_LEADER,
              FREEZE_CONTROLLER_LEADER,
              SLOW_PROCESS,
              HANG_CONTROLLER_DISK,
              SLOW_CONTROLLER_DISK,
              FAIL_CONTROLLER_READS ->
              List.of(cluster.getNode(anyNode.fetchControllerId()));
          case HANG_DISK, SLOW_DISK, FAIL_READS -> sortControllerFirst(storage).subList(1, 2);
          case CUT_CONTROLLER_LINK -> sortControllerFirst(storage).subList(0, 2);
          case FREEZE_BRIEFLY,
              KILL_IN_SUCCESSION,
              KILL_DURING_GROWTH,
              KILL_TWO,
              RESTART_SURVIVOR,
              KILL_ALL,
              FILL_ALL_DISKS ->
              cluster.getNodes();
          case RESTORE_DISK_WITHOUT_HOLDER, RESTORE_FILES_WITHOUT_HOLDER, ZERO_WAL_WITHOUT_HOLDER ->
              cluster.getNodes();
          case CUT_LINK, KILL_DURING_MOVES -> storage.subList(0, 2);
          case CLOCK_STEP -> List.of(anyNode, storage.get(storage.getFirst() == anyNode ? 1 : 0));
          case CORRUPT_CONTROLLER ->
              storage.stream().filter(node -> node.getId() < VOTER_COUNT).limit(1).toList();
          default -> storage.subList(0, 1);
        };
    history.record(
        new FaultStarted(
            kind.name(),
            affected.stream()
                .map(ClusterNode::getId)
                .collect(Collectors.toCollection(TreeSet::new))));
    ClusterNode node = affected.getFirst();
    switch (kind) {
      case KILL, KILL_CONTROLLER_LEADER -> restartNode(node, this::holdFault);
      case KILL_IN_SUCCESSION -> killInSuccession(storage);
      case KILL_TWO -> killTwoNodes(storage);
      case RESTART_SURVIVOR -> restartSurvivor(storage);
      case KILL_ALL -> killAllNodes();
      case FREEZE, FREEZE_CONTROLLER_LEADER -> freezeNode(node, this::holdFault);
      case FREEZE_BRIEFLY -> freezeEachBriefly(affected);
      case PLANNED_RESTART -> {
        node.terminate();
        holdFault();
        node.restart();
      }
      case KILL_DURING_MOVES -> killDuringMoves(affected);
      case KILL_DURING_GROWTH -> killDuringGrowth();
      case KILL_UNTIL_REPAIR ->
          new UnattendedFaults(load, random).killUntilRepair(node, storage.getLast());
      case SLOW_PROCESS ->
          new UnattendedFaults(load, random)
              .slowDownProcess(node, cluster.getNode((node.getId() + 1) % VOTER_COUNT));
      case CLOCK_STEP -> stepClock(node, affected.getLast());
      case ERASE_DISK -> restartNode(node, node::eraseData);
      case RESTORE_OLDER_DISK -> restoreOlderDisk(node);
      case RESTORE_DISK_WITHOUT_HOLDER, RESTORE_FILES_WITHOUT_HOLDER, ZERO_WAL_WITHOUT_HOLDER ->
          new RollbackFault(load, history, random).injectFault(kind, storage);
      case CORRUPT_WAL -> corruptFiles(node, "log/wal");
      case CORRUPT_SEGMENTS -> corruptSegments(node);
      case CORRUPT_LOG_METADATA ->
          corruptFiles(
              node, random.nextBoolean() ? "log/manifest" : ".*\\.(index|snapshot)|log/manifest");
      case CORRUPT_CONTROLLER ->
          corruptFiles(
              node, random.nextBoolean() ? "controller/.*/log_.*" : "controller/.*|identity-.");
      case FILL_DISK -> fillDisk(node);
      case FILL_ALL_DISKS -> fillAllDisks(storage);
      case ISOLATE -> cutLinks(node, cluster.getNodes(), this::holdFault);
      case CUT_LINK -> cutLinks(node, affected, this::sleepRandomly);
      case CUT_CONTROLLER_LINK -> cutLinks(node, affected, this::awaitSustainedProgress);
      case HANG_DISK, HANG_CONTROLLER_DISK -> scanDuringDiskFault(node, DiskFault.HUNG);
      case SLOW_DISK, SLOW_CONTROLLER_DISK -> scanDuringDiskFault(node, DiskFault.SLOW);
      case FAIL_READS, FAIL_CONTROLLER_READS -> {
        scanDuringDiskFault(node, DiskFault.UNREADABLE);
        restartNode(node, () -> startWithUnreadableDisk(node));
      }
    }
  }

  private static List<ClusterNode> sortControllerFirst(List<ClusterNode> nodes) throws Exception {
    int controllerId = nodes.getFirst().fetchControllerId();
    return nodes.stream()
        .sorted(Comparator.comparing(node -> node.getId() != controllerId))
        .toList();
  }

  /** Clients must progress during {@code fault}, and a new consumer must read the whole log. */
  private void scanDuringDiskFault(ClusterNode node, DiskFault fault) throws Exception {
    awaitLeadership(node);
    node.injectDiskFault(fault);
    awaitSustainedProgress();
    load.scanLog("scan-" + scanCount++);
    node.clearDiskFault();
  }

  /** The node may exit or run without its data, but must keep every file. It ends up killed. */
  private void startWithUnreadableDisk(ClusterNode node) throws Exception {
    List<Path> files = DataFiles.listFiles(node, "(log|controller)/.*(?<!tmp|lock)|identity-.");
    node.injectDiskFault(DiskFault.UNREADABLE);
    node.restart();
    long deadlineNanos = System.nanoTime() + STALL_DETECTION_TIME.toNanos();
    await()
        .atMost(LocalCluster.TIMEOUT)
        .until(() -> !node.isRunning() || System.nanoTime() - deadlineNanos > 0);
    load.awaitProgress();
    node.kill();
    node.clearDiskFault();
    assertThat(files).allSatisfy(file -> assertThat(file).exists());
  }

  /** Progress before the nodes have reacted to a fault does not show that it continues. */
  private void awaitSustainedProgress() throws InterruptedException {
    Thread.sleep(STALL_DETECTION_TIME);
    load.awaitProgress();
  }

  private static void awaitLeadership(ClusterNode node) {
    await("leadership of " + node)
        .atMost(LocalCluster.TIMEOUT)
        .until(node::isLeadingPreferredShards);
  }

  private interface Action {
    void run() throws Exception;
  }

  private static void restartNode(ClusterNode node, Action whileDown) throws Exception {
    node.kill();
    whileDown.run();
    node.restart();
  }

  private static void freezeNode(ClusterNode node, Action whileFrozen) throws Exception {
    node.freeze();
    whileFrozen.run();
    node.resume();
  }

  /** The first offset puts every certificate outside its validity, in either direction. */
  private void stepClock(ClusterNode node, ClusterNode otherNode) throws Exception {
    int sign = random.nextBoolean() ? 1 : -1;
    for (Duration offset : List.of(Duration.ofDays(800L * sign), Duration.ofDays(-40L * sign))) {
      node.setClockOffset(offset);
      cluster.awaitRecovery();
      awaitLeadership(node);
      Thread.sleep(CLOCK_DETECTION_TIME);
      load.awaitProgress();
    }
    restartNode(
        otherNode,
        () -> {
          Thread.sleep(CLOCK_DETECTION_TIME);
          load.awaitProgress();
        });
    node.setClockOffset(Duration.ZERO);
  }

  private void freezeEachBriefly(List<ClusterNode> nodes) throws Exception {
    for (ClusterNode node : nodes) {
      freezeNode(node, () -> Thread.sleep(random.nextInt(MAX_BRIEF_FREEZE_MILLIS)));
      load.awaitProgress();
    }
  }

  private void killInSuccession(List<ClusterNode> nodes) throws Exception {
    for (ClusterNode node : nodes) {
      restartNode(node, () -> {});
      sleepRandomly();
    }
  }

  private void killTwoNodes(List<ClusterNode> nodes) throws Exception {
    nodes.get(0).kill();
    nodes.get(1).kill();
    scanDuringOutage(nodes.get(2), false);
    nodes.get(0).restart();
    load.awaitProgress();
    nodes.get(1).restart();
  }

  private void restartSurvivor(List<ClusterNode> nodes) throws Exception {
    nodes.get(0).kill();
    nodes.get(1).kill();
    history.record(new OutageStarted());
    sleepRandomly();
    restartNode(nodes.get(2), () -> {});
    load.scanAvailableCommands("scan-" + scanCount++);
    history.record(new OutageEnded());
    nodes.get(0).restart();
    nodes.get(1).restart();
  }

  private void killAllNodes() throws Exception {
    cluster.getNodes().parallelStream().forEach(ClusterNode::kill);
    for (ClusterNode node : cluster.getNodes()) {
      node.restart();
    }
  }

  /** Drains and undrains the first of {@code nodes}, and restarts any of them during the moves. */
  private void killDuringMoves(List<ClusterNode> nodes) throws Exception {
    int drainedId = nodes.getFirst().getId();
    for (String command : List.of("drain", "undrain")) {
      runCommand("node %s %d".formatted(command, drainedId));
      Thread.sleep(random.nextInt(MAX_MOVE_DELAY_MILLIS));
      ClusterNode node = nodes.get(random.nextInt(nodes.size()));
      restartNode(node, random.nextBoolean() ? node::eraseData : this::sleepRandomly);
      runCommand("node wait");
    }
  }

  private void killDuringGrowth() throws Exception {
    try (GrowthTraffic traffic =
        load.startGrowthTraffic("grown" + grownStreamCount++, 2, random.nextLong())) {
      for (int shardCount : List.of(6, 12)) {
        CompletableFuture<Void> growth =
            CompletableFuture.runAsync(() -> traffic.addPartitions(shardCount));
        for (int count = random.nextInt(1, 3); count > 0; count--) {
          Thread.sleep(random.nextInt(MAX_MOVE_DELAY_MILLIS));
          restartNode(
              cluster.getNode(random.nextInt(cluster.getNodes().size())), this::sleepRandomly);
          cluster.awaitRecovery();
        }
        growth.get();
        traffic.awaitProgress();
      }
    }
  }

  private void runCommand(String arguments) throws IOException, InterruptedException {
    ClusterCredentials credentials = cluster.getCredentials();
    String scheme = credentials == null ? "http://" : "https://";
    String servers =
        cluster.getNodes().stream()
            .map(node -> scheme + node.getHttpAddress())
            .collect(Collectors.joining(","));
    String login =
        credentials == null
            ? ""
            : " --ca-file %s --user %s --password-file %s"
                .formatted(
                    credentials.caFile(),
                    credentials.adminUser(),
                    cluster.getDirectory().resolve("admin.password"));
    Program.run(
        "%s %s --server %s%s"
            .formatted(System.getProperty("onelog.launcher"), arguments, servers, login));
  }

  private void restoreOlderDisk(ClusterNode node) throws Exception {
    node.freeze();
    Path copy = DataFiles.copyDirectory(node);
    node.resume();
    cluster.awaitRecovery();
    Thread.sleep(COPY_AGE);
    restartNode(node, () -> DataFiles.restoreDirectory(node, copy));
  }

  private void corruptFiles(ClusterNode node, String pattern) throws Exception {
    restartNode(
        node,
        () ->
            System.out.println(
                "Corrupted "
                    + DataFiles.corruptFiles(node, pattern, CORRUPTED_FILE_COUNT, random)));
  }

  /**
   * A consumer reads the shards that the node leads, and the node's scrubber reads the others. Any
   * later outage may leave this node as the only one to read from.
   */
  private void corruptSegments(ClusterNode node) throws Exception {
    corruptFiles(node, "log/shards/[12]-.*\\.segment");
    cluster.awaitRecovery();
    awaitLeadership(node);
    load.scanLog("scan-" + scanCount++);
    awaitScrubPass(node);
  }

  /** The scrubber's rate is limited and the log keeps growing, so the timeout is per step. */
  private static void awaitScrubPass(ClusterNode node) throws Exception {
    while (node.fetchMetric(SCRUB_PASSES) == 0) {
      double startBytes = node.fetchMetric(SCRUB_BYTES);
      System.out.println("Scrubbed %.0f bytes on %s".formatted(startBytes, node));
      assertThat(startBytes).as("bytes of one scrub pass").isLessThan(MAX_SCRUB_PASS_BYTES);
      await("progress of the scrubber of " + node)
          .atMost(LocalCluster.TIMEOUT)
          .until(
              () ->
                  node.fetchMetric(SCRUB_PASSES) > 0
                      || node.fetchMetric(SCRUB_BYTES) > startBytes + SCRUB_STEP_BYTES);
    }
  }

  private void fillDisk(ClusterNode node) throws Exception {
    Sandbox.fillDisk(node);
    Thread.sleep(FULL_DISK_DETECTION_TIME);
    load.awaitProgress();
    Sandbox.freeDisk(node);
  }

  private void fillAllDisks(List<ClusterNode> nodes) throws Exception {
    for (ClusterNode node : nodes) {
      Sandbox.fillDisk(node);
    }
    Thread.sleep(FULL_DISK_DETECTION_TIME);
    scanDuringOutage(nodes.getFirst(), true);
    for (ClusterNode node : nodes) {
      Sandbox.freeDisk(node);
    }
  }

  private static void cutLinks(ClusterNode node, List<ClusterNode> peers, Action whileCut)
      throws Exception {
    for (ClusterNode peer : peers) {
      if (peer != node) {
        Sandbox.cutLink(node, peer);
      }
    }
    whileCut.run();
    Sandbox.restoreLinks();
  }

  private void scanDuringOutage(ClusterNode survivor, boolean hasQuorum) throws Exception {
    history.record(new OutageStarted());
    Thread.sleep(MIN_OUTAGE_DURATION);
    load.scanWithKcat("kcat-" + scanCount++, survivor.getKafkaAddress(), hasQuorum);
    history.record(new OutageEnded());
  }

  /** Keeps a fault for a random time, or until every client has made progress in spite of it. */
  private void holdFault() throws InterruptedException {
    if (random.nextBoolean()) {
      sleepRandomly();
    } else {
      load.awaitProgress();
    }
  }

  private void sleepRandomly() throws InterruptedException {
    Thread.sleep(random.nextInt(MAX_DELAY_MILLIS));
  }
}
