package io.onelog.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.CommittedOffset;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.NodeRefusedException;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.access.AccessChange;
import io.onelog.metadata.access.User;
import io.onelog.simulation.client.kafka.ScriptedKafkaClient;
import io.onelog.simulation.client.kafka.ScriptedTransactions;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.testkit.Simulator;
import io.onelog.tiering.layout.BackupKeys;
import io.onelog.tiering.layout.ShardDirectory;
import io.onelog.tiering.restore.RestorePlanFile;
import io.onelog.tiering.restore.RestorePlanner;
import io.onelog.tiering.store.BlockingStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster that is formed from the store alone has everything up to the reported point. */
@Execution(ExecutionMode.CONCURRENT)
class RestoreTest extends RestoreFixture {
  @Test
  void shouldKeepOffsetsAndNeverReuseLostOnes() {
    createEvictedTopic();
    kafka.commitOffset(TOPIC, 7);
    NavigableMap<Long, String> expected = kafka.readAllValues(PARTITION, 0);
    long producerId = kafka.initProducerId();
    RestoredCluster restored = backUpAndRestore();
    long lostOffset = appendValue(kafka, PARTITION, "lost");

    assertThat(restored.kafka.readAllValues(PARTITION, 0)).isNotEmpty().isEqualTo(expected);
    assertThat(restored.kafka.readCommittedOffset(TOPIC)).isEqualTo(7);
    assertThat(restored.kafka.initProducerId()).isGreaterThan(producerId);
    long newOffset = appendValue(restored.kafka, PARTITION, "new");
    assertThat(restored.kafka.readAllValues(PARTITION, lostOffset + 1))
        .isEqualTo(Map.of(newOffset, "new"));
    restored.kafka.commitOffset(TOPIC, 3);

    waitForBackups(restored.cluster);
    RestoredCluster second = restoreCluster(new RestoredCluster(restored.cluster));

    NavigableMap<Long, String> values = second.kafka.readAllValues(PARTITION, 0);
    assertThat(values.headMap(newOffset)).isEqualTo(expected);
    assertThat(values.tailMap(newOffset)).isEqualTo(Map.of(newOffset, "new"));
    assertThat(second.kafka.readCommittedOffset(TOPIC)).isEqualTo(3);
  }

  @Test
  void shouldRestoreCompactedStreamAndCompactAcrossGap() {
    createTopic(Map.of("cleanup.policy", "compact", "segment.ms", "1000"));
    appendKeys(kafka, scenario.simulator);
    waitForBackups();
    NavigableMap<Long, String> expected = kafka.readAllValues(PARTITION, 180);

    RestoredCluster restored = backUpAndRestore();

    assertThat(restored.kafka.readAllValues(PARTITION, 0).tailMap(180L))
        .hasSize(20)
        .isEqualTo(expected);
    appendKeys(restored.kafka, restored.simulator);
    restored.simulator.runFor(TIMEOUT);
    NavigableMap<Long, String> values = restored.kafka.readAllValues(PARTITION, 0);
    assertThat(values.firstKey()).isGreaterThan(RECORD_COUNT);
    assertThat(values).hasSizeLessThan(RECORD_COUNT / 2);
    assertThat(values.values()).containsAll(expected.values());
  }

  @Test
  void shouldRestoreEverySettingButNoRecordOfLocalStream() {
    createTopic(Map.of("remote.storage.enable", "false", "retention.ms", "123456789"));
    long offset = appendValue(kafka, PARTITION, "local");

    RestoredCluster restored = backUpAndRestore();

    assertThat(restored.kafka.readAllValues(PARTITION, offset + 1)).isEmpty();
    assertThatThrownBy(() -> restored.kafka.readAllValues(PARTITION, offset))
        .hasMessageContaining("OFFSET_OUT_OF_RANGE");
    assertThat(restored.cluster.getMetadata().getStreams())
        .usingRecursiveComparison()
        .ignoringFields("shards", "gaps")
        .isEqualTo(
            cluster.getMetadata().getStreams().stream().filter(StreamInfo::isBackedUp).toList());
  }

  @Test
  void shouldAgreeOnOnePlanAndChangeNoObjectInRehearsal() {
    createEvictedTopic();
    NavigableMap<String, byte[]> earlierObjects = new TreeMap<>(store.getObjects());
    appendRecords();
    waitForBackups();
    NavigableMap<Long, String> expected = kafka.readAllValues(PARTITION, 0);
    RestoredCluster restored = new RestoredCluster(cluster);
    Map<String, byte[]> expectedObjects = Map.copyOf(restored.store.getObjects());

    for (SimulatedNode node : restored.cluster.getNodes(NodeRole.CONTROLLER)) {
      restored.prepareVoter(
          node,
          new BlockingMapStore(node.getId() == 2 ? store.getObjects() : earlierObjects),
          true);
    }
    restored.startNodes();
    restored.waitForPreferredLeaders();
    appendValue(restored.kafka, PARTITION, "new");
    restored.simulator.runFor(BACKUP_DELAY);

    assertThat(restored.kafka.readAllValues(PARTITION, 0))
        .containsAllEntriesOf(expected)
        .hasSize(expected.size() + 1);
    assertThat(restored.store.getObjects()).isEqualTo(expectedObjects);
  }

  @Test
  void shouldKeepObjectsThatLatestBackupNeedsAfterDeletionOfRecords() {
    createEvictedTopic();
    waitForBackups();
    long startOffset = RECORD_COUNT / 2;
    NavigableMap<Long, String> expected = kafka.readAllValues(PARTITION, startOffset);
    String firstKey =
        store
            .getObjects()
            .ceilingKey(
                requireNonNull(
                        ShardDirectory.find(cluster.getMetadata(), cluster.getShardId(PARTITION)))
                    .getPrefix());
    kafka.deleteRecords(TOPIC, startOffset);
    runUntil(() -> !store.getObjects().containsKey(firstKey));

    RestoredCluster restored = restoreCluster(new RestoredCluster(cluster));

    assertThat(restored.kafka.readAllValues(PARTITION, restored.kafka.readStartOffset(TOPIC)))
        .isEqualTo(expected);
  }

  @Test
  void shouldStopWritesAndDeletionsOfFencedCluster() throws IOException {
    createEvictedTopic();

    new RestorePlanner(new BlockingMapStore(store.getObjects()))
        .planRestore(false, RestorePlanner.Selection.CUT, 0);
    scenario.simulator.runFor(BACKUP_DELAY);
    Map<String, byte[]> expectedObjects = Map.copyOf(store.getObjects());
    appendRecords();
    kafka.deleteRecords(TOPIC, RECORD_COUNT);
    scenario.simulator.runFor(BACKUP_DELAY);

    assertThat(store.getObjects()).isEqualTo(expectedObjects);
    assertThat(kafka.readAllValues(PARTITION, RECORD_COUNT))
        .as("the records that were acknowledged after the fence")
        .hasSize(RECORD_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldServePositionInGapThatRetentionHasPassed(boolean hasBackup) {
    createTopic(Map.of());
    long restoredEndOffset = appendValue(kafka, PARTITION, "old") + 1;
    waitForBackups();
    RestoredCluster restored = new RestoredCluster(cluster);
    if (!hasBackup) {
      replaceObjects(restored, getBackupPrefix(), new TreeMap<>());
    }
    assertThat(restored.prepareVoters(false).shardsWithoutBackup())
        .isEqualTo(hasBackup ? List.of() : List.of(TOPIC + "/0"));
    restoreCluster(restored);

    long newOffset = appendValue(restored.kafka, PARTITION, "new");
    restored.kafka.deleteRecords(TOPIC, newOffset);

    assertThat(restored.kafka.readAllValues(PARTITION, restoredEndOffset + 5))
        .isEqualTo(Map.of(newOffset, "new"));
    if (hasBackup) {
      assertThatThrownBy(() -> restored.kafka.readAllValues(PARTITION, 0))
          .hasMessageContaining("OFFSET_OUT_OF_RANGE");
    }
    assertThat(restored.kafka.readStartOffset(TOPIC)).isEqualTo(newOffset);
    restored.kafka.commitOffset(TOPIC, restoredEndOffset);
    restored.simulator.runFor(Duration.ofSeconds(1));
    assertThat(restored.kafka.readStartOffset(TOPIC)).isEqualTo(restoredEndOffset);

    restored.kafka.deleteRecords(TOPIC, newOffset + 1);
    assertThat(restored.kafka.readStartOffset(TOPIC)).isEqualTo(newOffset + 1);
    assertThatThrownBy(() -> restored.kafka.readAllValues(PARTITION, restoredEndOffset + 5))
        .hasMessageContaining("OFFSET_OUT_OF_RANGE");
  }

  @Test
  void shouldNotReuseOffsetsOfStreamThatWasCreatedAfterBackup() {
    RestoredCluster restored = backUpAndRestore();
    createTopic(Map.of());
    long position = appendValue(kafka, PARTITION, "lost") + 1;

    restored.kafka.createTopic(TOPIC, 0, Map.of());
    restored.simulator.runFor(Duration.ofSeconds(1));
    appendValue(restored.kafka, PARTITION, "first");
    appendValue(restored.kafka, PARTITION, "second");

    assertThat(restored.kafka.readAllValues(PARTITION, position).values())
        .containsExactly("first", "second");
  }

  @Test
  void shouldRaiseGroupOffsetToStartOfNewerShardBackup() {
    createEvictedTopic();
    kafka.commitOffset(TOPIC, 7);
    NavigableMap<String, byte[]> earlierObjects = backUpAndCopyObjects();
    kafka.commitOffset(TOPIC, 150);
    kafka.deleteRecords(TOPIC, 100);
    waitForBackups();
    RestoredCluster restored = new RestoredCluster(cluster);
    replaceObjects(restored, BackupKeys.CONTROLLER_PREFIX, earlierObjects);

    restoreCluster(restored);

    assertThat(restored.kafka.readCommittedOffset(TOPIC)).isEqualTo(100);
  }

  @Test
  void shouldRecognizeRetriedBatchOfIdempotentProducer() {
    createTopic(Map.of());
    long producerId = kafka.initProducerId();
    SimpleRecord record = kafka.createRecord("key", "once");
    long offset =
        kafka.produceRecord(kafka.getLeaderId(TOPIC), TOPIC, producerId, record).baseOffset();

    RestoredCluster restored = backUpAndRestore();

    assertThat(
            restored
                .kafka
                .produceRecord(restored.kafka.getLeaderId(TOPIC), TOPIC, producerId, record)
                .baseOffset())
        .isNotNegative()
        .isEqualTo(offset);
    assertThat(restored.kafka.readAllValues(PARTITION, 0)).isEqualTo(Map.of(offset, "once"));
  }

  @Test
  void shouldKeepOutcomesOfTransactionsAndAbortOpenOne() {
    createTopic(Map.of());
    writeTransactions();

    RestoredCluster restored = backUpAndRestore();
    ScriptedTransactions transactions =
        new ScriptedTransactions(restored.cluster, restored.kafka, PARTITION, "other");
    transactions.appendRecord("key", "new");
    transactions.endTransaction(true);

    assertThat(transactions.readCommittedValues(0)).containsExactly("committed", "new");
  }

  @Test
  void shouldRestoreControllerThatExceedsOneEntryOntoOtherNodes() {
    createEvictedTopic();
    ShardId archiveId = cluster.getShardId(PARTITION);
    List<CommandResult> results = new ArrayList<>();
    for (int number = 0; number < 1_200; number++) {
      cluster
          .getNodes()
          .getFirst()
          .submitCommand(
              new Command.CommitOffsets(
                  "group-" + number,
                  -1,
                  Map.of(archiveId, new CommittedOffset(7, -1, "m".repeat(3_000)))),
              results::add);
      int submittedCount = number + 1;
      runUntil(() -> submittedCount - results.size() < 50);
    }
    runUntil(() -> results.size() == 1_200);
    assertThat(results).allMatch(CommandResult::isOk);
    waitForBackups();
    RestoredCluster restored =
        new RestoredCluster(
            cluster,
            addSessionShard(ClusterShape.createSeparatedShape(5))
                .withSiteCount(3)
                .withObjectStore(),
            5);

    assertThat(restored.prepareVoters(false).plan().snapshot()).hasSizeGreaterThan(3 << 20);
    restored.startNodesWithFaults();

    assertThat(
            requireNonNull(restored.cluster.getNodes().getFirst().getNode())
                .getMetadataService()
                .getClient()
                .getGroups()
                .getGroups())
        .hasSize(1_200);
    assertThat(restored.kafka.readAllValues(PARTITION, 0))
        .isEqualTo(kafka.readAllValues(PARTITION, 0));
  }

  @Test
  void shouldStartNoShardWithoutItsBackupWhileNodesSeeEmptyStore() {
    createEvictedTopic();
    NavigableMap<String, byte[]> objects = backUpAndCopyObjects();
    RestoredCluster restored = new RestoredCluster(cluster);
    restored.prepareVoters(true);
    restored.store.getObjects().clear();

    restored.cluster.getNodes().forEach(SimulatedNode::start);
    restored.simulator.runFor(Duration.ofSeconds(20));

    assertThat(restored.cluster.getMetadata().streamShards())
        .isNotEmpty()
        .allMatch(ShardInfo::awaitsBackup);
    restored.store.getObjects().putAll(objects);
    restored.startNodes();
    assertThat(restored.kafka.readAllValues(PARTITION, 0))
        .isEqualTo(kafka.readAllValues(PARTITION, 0));
  }

  @Test
  void shouldLoadBackupAgainAfterPowerLossOfEveryNodeDuringLoad() {
    createTopic(Map.of("cleanup.policy", "compact", "min.compaction.lag.ms", "3600000"));
    appendRecords();
    waitForBackups();
    NavigableMap<Long, String> expected = kafka.readAllValues(PARTITION, 0);

    for (int delayMillis = 20; delayMillis < 1_000; delayMillis *= 2) {
      RestoredCluster restored = new RestoredCluster(cluster);
      restored.prepareVoters(false);
      restored.cluster.getNodes().forEach(SimulatedNode::start);
      restored.simulator.runUntil(
          () -> restored.cluster.getMetadata().getSessionStream() != null, TIMEOUT);
      restored.simulator.runFor(Duration.ofMillis(delayMillis));
      restored.cluster.getNodes().forEach(node -> node.getHost().losePower());
      restored.startNodes();

      assertThat(restored.kafka.readAllValues(PARTITION, 0))
          .as("after %d ms", delayMillis)
          .isEqualTo(expected);
    }
  }

  @Test
  void shouldUseEarlierBackupIfLatestWriteWasCorrupt() {
    createEvictedTopic();
    waitForBackups();
    RestoredCluster restored = new RestoredCluster(cluster);
    restored
        .store
        .getObjects()
        .put(
            getBackupPrefix() + "9999999999-0-0/" + BackupKeys.formatHeadName(0),
            new byte[] {1, 2, 3});
    restored
        .store
        .getObjects()
        .put(
            BackupKeys.CONTROLLER_PREFIX + BackupKeys.formatSnapshotName(99, 0, 0, 0, 0),
            new byte[] {1, 2, 3});

    restoreCluster(restored);

    assertThat(restored.kafka.readAllValues(PARTITION, 0))
        .isEqualTo(kafka.readAllValues(PARTITION, 0));
  }

  @Test
  void shouldPlanAlikeWhenRequestsFailOrReturnCorruptBytes() throws IOException {
    createEvictedTopic();
    NavigableMap<String, byte[]> objects = backUpAndCopyObjects();
    byte[] expected =
        new RestorePlanner(new BlockingMapStore(new TreeMap<>(objects)))
            .planRestore(false, RestorePlanner.Selection.CUT, 0)
            .plan()
            .encode(ClusterVersion.NEWEST);

    for (int seed = 0; seed < 50; seed++) {
      BlockingMapStore target = new BlockingMapStore(new TreeMap<>(objects));
      RestorePlanner planner =
          new RestorePlanner(new FaultyStore(target, new SplittableRandom(seed)));

      assertThat(
              planner
                  .planRestore(false, RestorePlanner.Selection.CUT, 0)
                  .plan()
                  .encode(ClusterVersion.NEWEST))
          .as("seed %d", seed)
          .isEqualTo(expected);
      assertThat(target.objects()).hasSize(objects.size() + 1);
    }
  }

  @Test
  void shouldDecideNothingThatBackupWouldChange() {
    waitForBackups();
    RestoredCluster restored =
        new RestoredCluster(cluster, ClusterShape.createSeparatedShape(3).withObjectStore(), 1);
    restored.prepareVoters(false);
    List<SimulatedNode> voters = restored.cluster.getNodes(NodeRole.CONTROLLER);
    voters.forEach(SimulatedNode::start);
    restored.simulator.runFor(Duration.ofSeconds(10));
    SimulatedNode voter = voters.getFirst();
    MetadataClient client = requireNonNull(voter.getNode()).getMetadataService().getClient();
    User user =
        new User(
            "admin", List.of("admin"), new User.Login(List.of(), true), User.Quota.UNLIMITED, 0);
    List<Command> commands =
        List.of(
            new Command.ChangeAccess(new AccessChange.BootstrapAdministrator(user, true)),
            new Command.AllocateProducerIds(1),
            new Command.Barrier());
    List<CommandResult> results = new ArrayList<>();

    commands.forEach(command -> voter.submitCommand(command, results::add));
    restored.simulator.runUntil(() -> results.size() == commands.size(), TIMEOUT);

    assertThat(results)
        .extracting(CommandResult::status)
        .containsOnly(CommandResult.Status.OVERLOADED);
    assertThat(client.isControllerReachable()).isTrue();
    assertThat(client.isUpToDate()).as("whether a refusal of a login is final").isFalse();

    restored.startNodes();
    results.clear();
    commands.forEach(command -> voter.submitCommand(command, results::add));
    restored.simulator.runUntil(() -> results.size() == commands.size(), TIMEOUT);

    assertThat(results).allMatch(CommandResult::isOk);
    assertThat(client.isUpToDate()).isTrue();
  }

  @Test
  void shouldStopVoterThatWouldLeadRestoreWithoutPlan() {
    waitForBackups();
    RestoredCluster restored =
        new RestoredCluster(cluster, ClusterShape.createSeparatedShape(3).withObjectStore(), 1);
    restored.prepareVoters(false);
    List<SimulatedNode> voters = restored.cluster.getNodes(NodeRole.CONTROLLER);
    voters.forEach(SimulatedNode::start);
    restored.simulator.runUntil(
        () -> restored.cluster.getMetadata().getNodes().size() == voters.size(), TIMEOUT);

    for (SimulatedNode voter : voters) {
      voter.getHost().losePower();
      assertThatCode(
              () -> RestorePlanFile.deleteFile(voter.getHost().startProcess().getFileSystem()))
          .doesNotThrowAnyException();
    }

    assertThatThrownBy(restored::startNodes)
        .isInstanceOf(NodeRefusedException.class)
        .hasMessageContaining("`onelog restore` has not run on this voter");
  }

  private static void appendKeys(ScriptedKafkaClient client, Simulator simulator) {
    for (int number = 0; number < RECORD_COUNT; number++) {
      client.appendRecord(PARTITION, client.createRecord("key-" + number % 20, "value-" + number));
      simulator.runFor(Duration.ofMillis(20));
    }
  }

  /** One in ten requests fails after its effect, and one in ten reads has a wrong bit. */
  private record FaultyStore(BlockingStore store, RandomGenerator random) implements BlockingStore {
    @Override
    public void putObject(String key, List<byte[]> parts, boolean mayReplace) throws IOException {
      store.putObject(key, parts, mayReplace);
      failIfDrawn();
    }

    @Override
    public byte[] getObject(String key, long position, int length) throws IOException {
      failIfDrawn();
      byte[] bytes = store.getObject(key, position, length).clone();
      if (random.nextInt(10) == 0) {
        bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      }
      return bytes;
    }

    @Override
    public List<String> listKeys(String prefix, String afterKey, int maxKeyCount)
        throws IOException {
      failIfDrawn();
      return store.listKeys(prefix, afterKey, maxKeyCount);
    }

    @Override
    public void deleteObjects(List<String> keys) throws IOException {
      store.deleteObjects(keys);
    }

    private void failIfDrawn() throws IOException {
      if (random.nextInt(10) == 0) {
        throw new IOException("the simulated request timed out");
      }
    }
  }
}
