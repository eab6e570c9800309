package io.onelog.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.Command;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.StreamInfo;
import io.onelog.security.device.PasswordDigester;
import io.onelog.session.CredentialChange;
import io.onelog.session.CredentialOutcome;
import io.onelog.simulation.client.mqtt.ScriptedDevice;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.tiering.layout.BackupKeys;
import io.onelog.tiering.restore.RestorePlanner;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sessions and streams agree after a restore, whichever of their backups is the newer one. */
@Execution(ExecutionMode.CONCURRENT)
class SessionRestoreTest extends RestoreFixture {
  private static final int KEY_COUNT = 24;
  private static final String ORDERS = "$streams/" + TOPIC + "/meter/orders";
  private static final String SESSION_BACKUPS =
      BackupKeys.SHARDS_PREFIX + StreamInfo.SESSION_STREAM_ID + "-";

  @ParameterizedTest
  @CsvSource({"meter,true", "meter,false", "+,true", "+,false"})
  void shouldDeliverEveryRestoredAndNewMessageToOfflineSession(
      String keyLevel, boolean areSessionsOlder) {
    createTopic(Map.of());
    ScriptedDevice meter = connectDevice("meter");
    meter.subscribe("$streams/" + TOPIC + "/" + keyLevel + "/orders");
    meter.disconnect(false);
    ScriptedDevice dispatcher = connectDevice("dispatcher");
    dispatcher.publish(ORDERS, "first", false);
    NavigableMap<String, byte[]> earlierObjects = backUpAndCopyObjects();
    dispatcher.publish(ORDERS, "second", false);

    RestoredCluster restored = restoreWithOlderPart(earlierObjects, areSessionsOlder);
    connectDevice(restored, "dispatcher").publish(ORDERS, "new", false);
    ScriptedDevice resumed = connectDevice(restored, "meter");

    assertThat(resumed.isSessionPresent()).isTrue();
    restored.simulator.runUntil(() -> resumed.getPayloads().contains("new"), TIMEOUT);
    assertThat(resumed.getPayloads())
        .isEqualTo(areSessionsOlder ? List.of("first", "second", "new") : List.of("first", "new"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldStoreQos2PublishesOfSessionThatOnlyOneBackupKnowsAsOpen(boolean areSessionsOlder) {
    createTopic(Map.of());
    ScriptedDevice meter = connectDevice("meter");
    NavigableMap<String, byte[]> earlierObjects = backUpAndCopyObjects();
    meter.startExchange(ORDERS, "same", 1, false);

    RestoredCluster restored = restoreWithOlderPart(earlierObjects, areSessionsOlder);
    // The source may have released the packet id after its backup. A shard that lacks the session
    // closes its first connection.
    assertThat(connectDevice(restored, "meter").startExchange(ORDERS, "same", 1, false))
        .isEqualTo(areSessionsOlder ? 0 : ScriptedDevice.CLOSED);
    ScriptedDevice resumed = connectDevice(restored, "meter");

    assertThat(resumed.startExchange(ORDERS, "same", 1, true)).isZero();
    assertThat(resumed.finishExchange(1)).isZero();
    assertThat(restored.kafka.readAllValues(PARTITION, 0).values())
        .hasSize(areSessionsOlder ? 2 : 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldReleasePacketIdsOfLostDeliveriesBeforeTheirReuse(boolean isConnectedInBackup) {
    createTopic(Map.of());
    ScriptedDevice meter = connectDevice("meter");
    meter.subscribe(ORDERS);
    if (!isConnectedInBackup) {
      meter.disconnect(false);
    }
    RestoredCluster restored = backUpAndRestore();
    ScriptedDevice dispatcher = connectDevice(restored, "dispatcher");
    List<String> commands = List.of("queued", "live", "last");
    dispatcher.startExchange(ORDERS, commands.getFirst(), 1, false);

    ScriptedDevice resumed = restored.openDevice(ClusterShape.MQTT_PORT);
    resumed.holdPacketId(1);
    resumed.holdPacketId(2);
    assertThat(resumed.connect("meter", false, null)).isZero();
    dispatcher.startExchange(ORDERS, commands.get(1), 2, false);
    dispatcher.startExchange(ORDERS, commands.getLast(), 3, false);

    restored.simulator.runUntil(() -> resumed.getPayloads().contains(commands.getLast()), TIMEOUT);
    assertThat(resumed.getPayloads()).isEqualTo(commands);
  }

  @Test
  void shouldRestoreRetainedMessagesFromEvictedRecords() {
    createTopic(Map.of("local.retention.ms", "0"));
    ScriptedDevice dispatcher = connectDevice("dispatcher");
    dispatcher.publish(ORDERS, "large ".repeat(2_000), true);
    dispatcher.publish("unmatched/topic", "small", true);
    appendRecords();

    RestoredCluster restored = backUpAndRestore();
    ScriptedDevice reader = connectDevice(restored, "reader");
    reader.subscribe(ORDERS);
    reader.subscribe("unmatched/#");

    restored.simulator.runUntil(() -> reader.getPayloads().size() == 2, TIMEOUT);
    assertThat(reader.getPayloads()).containsExactlyInAnyOrder("large ".repeat(2_000), "small");
  }

  @ParameterizedTest
  @ValueSource(strings = {"controller", "parent", "child"})
  void shouldKeepRetainedMessagesOfSplitThatOneBackupPredates(String olderPart) {
    createTopic(Map.of());
    ScriptedDevice dispatcher = connectDevice("dispatcher");
    List<String> keys = IntStream.range(0, 12).mapToObj(number -> "meter" + number).toList();
    keys.forEach(key -> dispatcher.publish("$streams/" + TOPIC + "/" + key, key, true));
    NavigableMap<String, byte[]> earlierObjects = backUpAndCopyObjects();
    splitTopic(cluster, 2);
    waitForBackups();
    RestoredCluster restored = new RestoredCluster(cluster);
    replaceObjects(
        restored,
        switch (olderPart) {
          case "controller" -> BackupKeys.CONTROLLER_PREFIX;
          case "parent" -> getBackupPrefix();
          default -> getChildBackupPrefix(1);
        },
        earlierObjects);

    restoreCluster(restored).simulator.runFor(BACKUP_DELAY);
    ScriptedDevice reader = connectDevice(restored, "reader");
    reader.subscribe("$streams/" + TOPIC + "/#");
    restored.simulator.runFor(BACKUP_DELAY);

    assertThat(reader.getPayloads()).containsExactlyInAnyOrderElementsOf(keys);
  }

  @Test
  void shouldKeepNewerRetainedMessagesOfSiblingsInRepeatedHandoff() {
    createTopic(Map.of());
    ScriptedDevice dispatcher = connectDevice("dispatcher");
    publishRetained(dispatcher, "old");
    NavigableMap<String, byte[]> earlierObjects = backUpAndCopyObjects();
    splitTopic(cluster, 4);
    List<String> expected = new ArrayList<>();
    for (int number = 0; number < KEY_COUNT; number++) {
      boolean isCleared = number % 3 == 0;
      dispatcher.publish(formatTopic(number), isCleared ? "" : "new" + number, true);
      if (selectShard(number) == 1) {
        expected.add("old" + number);
      } else if (!isCleared) {
        expected.add("new" + number);
      }
    }

    RestoredCluster restored = restoreWithOlderChild(earlierObjects);

    assertThat(readRetained(restored)).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void shouldKeepRetainedMessagesThatArePublishedBeforeRepeatedHandoff() {
    createTopic(Map.of());
    publishRetained(connectDevice("dispatcher"), "old");
    splitTopic(cluster, 4);
    waitForBackups();
    RestoredCluster restored = new RestoredCluster(cluster);
    replaceObjects(restored, getChildBackupPrefix(1), new TreeMap<>());
    restored.prepareVoters(false);
    restored.store.refuseDownloads(getChildBackupPrefix(2));
    restored.cluster.getNodes().forEach(SimulatedNode::start);
    restored.simulator.runUntil(
        () -> restored.cluster.getMetadata().getSessionStream() != null, TIMEOUT);
    ScriptedDevice dispatcher = connectDevice(restored, "dispatcher");
    List<String> expected = new ArrayList<>();
    for (int number = 0; number < KEY_COUNT; number++) {
      expected.add("new" + number);
      dispatcher.sendRetained(formatTopic(number), expected.getLast());
    }
    restored.simulator.runFor(Duration.ofSeconds(2));
    assertThat(
            requireNonNull(restored.cluster.getMetadata().getStreamByName(TOPIC))
                .getRouting()
                .isSplitting())
        .isTrue();

    restored.store.clearFaults();
    restored.waitForPreferredLeaders();

    assertThat(readRetained(restored)).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void shouldKeepRetainedMessagesOfTwoSplitsThatBackupOfChildPredates() {
    createTopic(Map.of());
    List<String> expected = publishRetained(connectDevice("dispatcher"), "old");
    NavigableMap<String, byte[]> earlierObjects = backUpAndCopyObjects();
    splitTopic(cluster, 2);
    splitTopic(cluster, 4);

    List<String> payloads = readRetained(restoreWithOlderChild(earlierObjects));

    assertThat(payloads).containsExactlyInAnyOrderElementsOf(expected);
  }

  /** Bit {@code i} of {@code olderShardMask} takes the backup of shard {@code i} of 8 away. */
  @ParameterizedTest
  @ValueSource(ints = {0x02, 0x04, 0x0a, 0x82, 0x8a, 0x46, 0x28, 0xfe})
  void shouldRepeatHandoffsOfThreeSplitsInTheirOrder(int olderShardMask) {
    createTopic(Map.of());
    ScriptedDevice dispatcher = connectDevice("dispatcher");
    publishRetained(dispatcher, "old");
    ScriptedDevice meter = connectDevice("meter");
    meter.subscribe("$streams/" + TOPIC + "/#");
    meter.disconnect(false);
    List.of(2, 4, 8).forEach(shardCount -> splitTopic(cluster, shardCount));
    List<String> expected = new ArrayList<>();
    for (int number = 0; number < KEY_COUNT; number++) {
      boolean isKept = (olderShardMask >> selectShard(number) & 1) == 0;
      if (isKept) {
        dispatcher.publish(formatTopic(number), "new" + number, true);
      }
      expected.add((isKept ? "new" : "old") + number);
    }
    waitForBackups();
    RestoredCluster restored = new RestoredCluster(cluster);
    IntStream.range(1, 8)
        .filter(index -> (olderShardMask >> index & 1) != 0)
        .forEach(index -> replaceObjects(restored, getChildBackupPrefix(index), new TreeMap<>()));

    assertThat(readRetained(restoreCluster(restored)))
        .containsExactlyInAnyOrderElementsOf(expected);

    List<String> later = publishRetained(connectDevice(restored, "dispatcher"), "later");
    ScriptedDevice resumed = connectDevice(restored, "meter");
    restored.simulator.runUntil(() -> resumed.getPayloads().containsAll(later), TIMEOUT);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 100})
  void shouldResumeSessionWithMessagesInShardThatRestoredControllerLacks(int messageCount) {
    createTopic(Map.of());
    ScriptedDevice meter = connectDevice("meter");
    meter.subscribe("$streams/" + TOPIC + "/#");
    meter.disconnect(false);
    NavigableMap<String, byte[]> earlierObjects = backUpAndCopyObjects();
    splitTopic(cluster, 2);
    ScriptedDevice dispatcher = connectDevice("dispatcher");
    IntStream.range(0, messageCount)
        .forEach(number -> dispatcher.publish("$streams/" + TOPIC + "/key" + number, "old", false));
    waitForBackups();
    RestoredCluster restored = new RestoredCluster(cluster);
    replaceObjects(restored, BackupKeys.CONTROLLER_PREFIX, earlierObjects);
    restoreCluster(restored);
    int restoredCount = restored.kafka.readAllValues(PARTITION, 0).size();
    assertThat(restoredCount).isLessThan(messageCount);

    ScriptedDevice publisher = connectDevice(restored, "publisher");
    publisher.publish(ORDERS, "new", false);
    ScriptedDevice resumed = connectDevice(restored, "meter");

    restored.simulator.runUntil(() -> resumed.getPayloads().contains("new"), TIMEOUT);
    assertThat(resumed.getPayloads()).hasSize(restoredCount + 1);
    splitTopic(restored.cluster, 2);
    IntStream.range(0, 8)
        .forEach(
            number -> publisher.publish("$streams/" + TOPIC + "/key" + number, "later", false));
    restored.simulator.runUntil(() -> resumed.getPayloads().size() == restoredCount + 9, TIMEOUT);
  }

  @Test
  void shouldStoreQos2PublishOfSessionWithOpenShardThatRestoredControllerLacks() {
    createTopic(Map.of());
    NavigableMap<String, byte[]> earlierObjects = backUpAndCopyObjects();
    splitTopic(cluster, 2);
    ScriptedDevice meter = connectDevice("meter");
    for (int packetId = 1; packetId <= 8; packetId++) {
      meter.startExchange("$streams/" + TOPIC + "/key" + packetId, "old", packetId, false);
      meter.finishExchange(packetId);
    }
    waitForBackups();
    RestoredCluster restored = new RestoredCluster(cluster);
    replaceObjects(restored, BackupKeys.CONTROLLER_PREFIX, earlierObjects);
    restoreCluster(restored).openDevice(ClusterShape.MQTT_PORT).connect("meter", false, null);
    restored.simulator.runFor(Duration.ofSeconds(1));

    assertThat(connectDevice(restored, "meter").startExchange(ORDERS, "new", 9, false)).isZero();
  }

  @ParameterizedTest
  @EnumSource(RestorePlanner.Selection.class)
  void shouldNotReplayStreamThatWasDeletedAfterRestoredTime(RestorePlanner.Selection selection) {
    createTopic(Map.of());
    ScriptedDevice dispatcher = connectDevice("dispatcher");
    dispatcher.publish(ORDERS, "before the subscription", false);
    ScriptedDevice meter = connectDevice("meter");
    meter.subscribe(ORDERS);
    meter.disconnect(false);
    dispatcher.publish(ORDERS, "queued", false);
    NavigableMap<String, byte[]> earlierObjects = backUpAndCopyObjects();
    kafka.deleteTopic(TOPIC);
    scenario.simulator.runFor(BACKUP_DELAY);
    RestoredCluster restored = new RestoredCluster(cluster);
    NavigableMap<String, byte[]> objects = restored.store.getObjects();
    objects.keySet().removeIf(key -> !key.startsWith(SESSION_BACKUPS));
    objects.putAll(earlierObjects);
    restored.selection = selection;

    connectDevice(restoreCluster(restored), "dispatcher").publish(ORDERS, "new", false);

    ScriptedDevice resumed = connectDevice(restored, "meter");
    restored.simulator.runUntil(() -> resumed.getPayloads().contains("new"), TIMEOUT);
    assertThat(resumed.getPayloads()).containsExactly("queued", "new");
  }

  @Test
  void shouldRestorePasswordsAndRevocations() {
    applyChange(
        CredentialChange.ofPassword(
            "meter",
            PasswordDigester.WITHOUT_PEPPER.digestPassword("meter", "meter".getBytes(UTF_8))));
    applyChange(
        CredentialChange.ofPassword(
            "stolen",
            PasswordDigester.WITHOUT_PEPPER.digestPassword("stolen", "stolen".getBytes(UTF_8))));
    applyChange(CredentialChange.of(CredentialChange.Kind.REVOKE, "stolen"));
    waitForBackups();
    RestoredCluster restored = new RestoredCluster(cluster);
    restored.cluster.enableAuthenticatingListeners();

    restoreCluster(restored);

    assertThat(
            restored
                .openDevice(SimulatedNode.AUTHENTICATING_MQTT_PORT)
                .connect("meter", false, null))
        .isZero();
    for (String clientId : List.of("stolen", "unknown")) {
      assertThat(
              restored
                  .openDevice(SimulatedNode.AUTHENTICATING_MQTT_PORT)
                  .connect(clientId, false, null))
          .isGreaterThanOrEqualTo(0x80);
    }
  }

  private static void splitTopic(SimulatedCluster target, int shardCount) {
    target
        .getNodes()
        .getFirst()
        .submitCommand(new Command.AddShards(TOPIC, shardCount, false, List.of()), _ -> {});
    target
        .getSimulator()
        .runUntil(
            () ->
                requireNonNull(target.getMetadata().getStreamByName(TOPIC))
                        .getRouting()
                        .getSettledShardCount()
                    == shardCount,
            TIMEOUT);
  }

  private String getChildBackupPrefix(int shardIndex) {
    return getBackupPrefix().replace("/0-0/", "/" + shardIndex + "-0/");
  }

  private static String formatTopic(int keyNumber) {
    return "$streams/" + TOPIC + "/meter" + keyNumber;
  }

  private int selectShard(int keyNumber) {
    return Utils.toPositive(Utils.murmur2(("meter" + keyNumber).getBytes(UTF_8)))
        % requireNonNull(cluster.getMetadata().getStreamByName(TOPIC)).getShardCount();
  }

  /** Returns the payloads, which are {@code prefix} and the number of each key. */
  private static List<String> publishRetained(ScriptedDevice publisher, String prefix) {
    List<String> payloads = new ArrayList<>();
    for (int number = 0; number < KEY_COUNT; number++) {
      payloads.add(prefix + number);
      assertThat(publisher.publish(formatTopic(number), payloads.getLast(), true)).isLessThan(0x80);
    }
    return payloads;
  }

  private static List<String> readRetained(RestoredCluster restored) {
    restored.simulator.runFor(BACKUP_DELAY);
    ScriptedDevice reader = connectDevice(restored, "reader");
    reader.subscribe("$streams/" + TOPIC + "/#");
    restored.simulator.runFor(BACKUP_DELAY);
    return reader.getPayloads();
  }

  private RestoredCluster restoreWithOlderChild(NavigableMap<String, byte[]> earlierObjects) {
    waitForBackups();
    RestoredCluster restored = new RestoredCluster(cluster);
    replaceObjects(restored, getChildBackupPrefix(1), earlierObjects);
    return restoreCluster(restored);
  }

  private RestoredCluster restoreWithOlderPart(
      NavigableMap<String, byte[]> earlierObjects, boolean areSessionsOlder) {
    waitForBackups();
    RestoredCluster restored = new RestoredCluster(cluster);
    replaceObjects(
        restored, areSessionsOlder ? SESSION_BACKUPS : getBackupPrefix(), earlierObjects);
    return restoreCluster(restored);
  }

  private void applyChange(CredentialChange change) {
    List<@Nullable CredentialOutcome> outcomes = new ArrayList<>();
    SimulatedNode node = cluster.getNodes().getFirst();
    node.getProcess()
        .execute(
            () ->
                requireNonNull(node.getNode())
                    .getCredentialClient()
                    .applyChanges(List.of(change), TIMEOUT, outcomes::add));
    runUntil(() -> !outcomes.isEmpty());
    assertThat(outcomes).doesNotContainNull();
  }

  private ScriptedDevice connectDevice(String clientId) {
    ScriptedDevice device =
        new ScriptedDevice(
            scenario.simulator,
            cluster
                .getNodes(NodeRole.GATEWAY)
                .getFirst()
                .getHost()
                .getAddress(ClusterShape.MQTT_PORT));
    assertThat(device.connect(clientId, false, null)).isZero();
    return device;
  }

  private static ScriptedDevice connectDevice(RestoredCluster restored, String clientId) {
    ScriptedDevice device = restored.openDevice(ClusterShape.MQTT_PORT);
    assertThat(device.connect(clientId, false, null)).isZero();
    return device;
  }
}
