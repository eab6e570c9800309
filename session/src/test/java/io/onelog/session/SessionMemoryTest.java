package io.onelog.session;

import static io.onelog.session.testing.SessionCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.capacity.HeapShare;
import io.onelog.security.Principal;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.SessionCluster;
import io.onelog.testkit.ExpectedFailure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SessionMemoryTest {
  private static final int SHARE_BYTES = 20_000;
  private static final int BROADCAST_STREAM_COUNT = 300;
  private static final int BROADCAST_MESSAGE_COUNT = 8 * BROADCAST_STREAM_COUNT;

  private final SessionCluster cluster = new SessionCluster();

  /** Creates offline sessions until one is refused, and returns the others. */
  private List<Device> fillBudget() {
    List<Device> devices = new ArrayList<>();
    while (true) {
      Device device = new Device(cluster, "filler-" + (100 + devices.size())).connect(0);
      if (device.closeReason != null) {
        assertThat(device.closeReason).isEqualTo(CloseReason.MEMORY_LIMIT);
        return devices;
      }
      device.disconnect();
      devices.add(device);
      assertThat(devices).hasSizeLessThan(SHARE_BYTES / 400);
    }
  }

  private static void endSession(Device device) {
    device.expirySeconds = 0;
    device.connect(0).disconnect();
  }

  private static SessionCluster createClusterWithStreams(int streamCount) {
    SessionCluster tiny = new SessionCluster(1, SessionCluster.TINY_CONFIG);
    for (int index = 0; index < streamCount; index++) {
      tiny.createStream(100 + index, "s" + index, "wide/" + index + "/{key}");
    }
    return tiny;
  }

  private static List<String> listClientIdsInShardOf(SessionCluster target, String clientId) {
    return IntStream.range(0, 200)
        .mapToObj(index -> "c" + index)
        .filter(id -> target.getSessionShard(id).equals(target.getSessionShard(clientId)))
        .toList();
  }

  /** Returns devices of one session shard. The last one also subscribes to its own commands. */
  private static List<Device> broadcastToOfflineDevices(SessionCluster target, int deviceCount) {
    List<Device> devices =
        listClientIdsInShardOf(target, "d0").stream()
            .limit(deviceCount)
            .map(id -> new Device(target, id).connect(0).subscribe("wide/#", 1))
            .toList();
    devices.getLast().subscribe("devices/c/commands", 1);
    devices.forEach(Device::disconnect);
    for (int index = 0; index < BROADCAST_MESSAGE_COUNT; index++) {
      target.publish("wide/" + index % BROADCAST_STREAM_COUNT + "/a", 1, "m" + index);
    }
    target.runForSeconds(2);
    return devices;
  }

  private static Will createWill(int payloadBytes) {
    return new Will(createMessage("status", 1, "x".repeat(payloadBytes)), 0);
  }

  @Test
  void shouldRefuseNewSessionsAndServeExistingOnesAboveTheBudget() {
    cluster.setShareBytes(HeapShare.SESSIONS, SHARE_BYTES);
    Device device = new Device(cluster, "d1");
    device.will = createWill(2000);
    device.connect(0).subscribe("devices/d1/commands", 1).disconnect();
    fillBudget();
    cluster.setShareBytes(HeapShare.SESSIONS, SHARE_BYTES / 10);
    for (int nodeId = 0; nodeId < SessionCluster.STORAGE_NODE_COUNT; nodeId++) {
      cluster.restartNode(nodeId);
      cluster.runForSeconds(1);
    }

    assertThat(new Device(cluster, "new").connect(0).closeReason)
        .isEqualTo(CloseReason.MEMORY_LIMIT);
    assertThat(device.connect(1).session.sessionPresent()).isTrue();
    assertThat(device.subscribe(Subscription.of("devices/d1/commands", 1), Subscription.of("a", 1)))
        .containsExactly(SubscribeResult.GRANTED, SubscribeResult.QUOTA_EXCEEDED);
    cluster.publish("devices/d1/commands", 1, "stop");
    cluster.runUntil(() -> device.payloads.contains("stop"));
  }

  @Test
  void shouldFreeEverythingThatAnEndedSessionHeld() {
    cluster.setShareBytes(HeapShare.SESSIONS, SHARE_BYTES);
    List<Device> fillers = fillBudget();
    fillers.forEach(SessionMemoryTest::endSession);
    cluster.publishRetained("devices/d2/readings", 1, "retained");
    for (int round = 0; round < 10; round++) {
      Device device = new Device(cluster, "d1");
      device.will = createWill(500);
      device.connect(0).subscribe("devices/+/readings", 1).subscribe("$share/g/a", 1);
      device.handle.useShard(new ShardId(SessionCluster.READINGS, 0), () -> {});
      device.handle.useShard(new ShardId(SessionCluster.READINGS, 1), () -> {});
      cluster.settle();
      device.dropConnection();
      endSession(device);
    }
    cluster.runForSeconds(3);

    assertThat(fillBudget()).hasSameSizeAs(fillers);
  }

  @Test
  void shouldLeaveRoomForTheSnapshotOfOneLargeShard() {
    int shareBytes = 64 << 20;
    int filterCount = 60;
    String prefix = "x".repeat(4000);
    cluster.setShareBytes(HeapShare.SESSIONS, shareBytes);

    long grantedCount = 0;
    for (int index = 0; index < 1200; index++) {
      String clientId = "c" + index;
      if (cluster.getSessionShard(clientId).equals(cluster.getSessionShard("c0"))) {
        Subscription[] subscriptions =
            IntStream.range(0, filterCount)
                .mapToObj(number -> Subscription.of(prefix + clientId + "/" + number, 1))
                .toArray(Subscription[]::new);
        Device device = new Device(cluster, clientId).connect(0);
        if (device.closeReason == null) {
          grantedCount +=
              Collections.frequency(device.subscribe(subscriptions), SubscribeResult.GRANTED);
        }
      }
    }

    assertThat(grantedCount * prefix.length()).isBetween(shareBytes / 4L, shareBytes / 2L);
  }

  @Test
  void shouldRefuseTheGrowthOfExistingSessions() {
    cluster.setShareBytes(HeapShare.SESSIONS, SHARE_BYTES);
    Device device = fillBudget().getFirst();

    device.will = createWill(SHARE_BYTES);
    assertThat(device.connect(0).closeReason).isEqualTo(CloseReason.MEMORY_LIMIT);
    device.will = createWill(10);
    assertThat(device.connect(0).session.sessionPresent()).isTrue();
    assertThat(
            device.subscribe(
                Subscription.of("$share/g/" + "x".repeat(1000), 1), Subscription.of("a", 1)))
        .containsExactly(SubscribeResult.QUOTA_EXCEEDED, SubscribeResult.GRANTED);

    cluster.setShareBytes(HeapShare.SESSIONS, 1);
    device.handle.useShard(new ShardId(SessionCluster.READINGS, 0), () -> {});
    cluster.settle();
    assertThat(device.closeReason).isNull();
    device.handle.useShard(new ShardId(SessionCluster.READINGS, 1), () -> {});
    cluster.settle();
    assertThat(device.closeReason).isEqualTo(CloseReason.MEMORY_LIMIT);
  }

  @Test
  void shouldChargeTheRetainedScansOfARepeatedWideSubscription() {
    Subscription wide = Subscription.of("devices/+/readings", 1);
    Subscription own = Subscription.of("devices/d1/readings", 1);
    Device device = new Device(cluster, "d1").connect(0);
    assertThat(device.subscribe(wide, own)).containsOnly(SubscribeResult.GRANTED);
    for (int index = 0; index < 20; index++) {
      cluster.publishRetained("devices/d" + index + "/readings", 1, "retained");
    }
    cluster.setShareBytes(HeapShare.SESSIONS, 1);

    assertThat(device.subscribe(wide, own))
        .containsExactly(SubscribeResult.QUOTA_EXCEEDED, SubscribeResult.GRANTED);
    cluster.publish("devices/d2/readings", 1, "live");
    cluster.runUntil(() -> device.payloads.contains("live"));
  }

  @Test
  void shouldRouteCommandsWhileBacklogCursorsExceedTheBudgetAndLoseNothing() {
    int streamCount = 200;
    SessionCluster tiny = createClusterWithStreams(streamCount);
    Device device = new Device(tiny, "d1").connect(0).subscribe("wide/#", 1);
    device.disconnect();
    Device other = new Device(tiny, listClientIdsInShardOf(tiny, "d1").getFirst());
    other.connect(0).subscribe("devices/c/commands", 1);
    tiny.setShareBytes(HeapShare.SESSIONS, 1);

    for (int index = 0; index < streamCount; index++) {
      tiny.publish("wide/" + index + "/a", 1, "m" + index);
      tiny.settle();
    }

    tiny.publish("devices/c/commands", 1, "stop");
    tiny.settle();

    assertThat(other.payloads).containsExactly("stop");
    device.connect(0);
    tiny.runUntil(() -> device.payloads.size() == streamCount);
    assertThat(device.payloads).doesNotHaveDuplicates();
  }

  @Test
  void shouldDelayABroadcastBacklogButNoCommandWhileCursorsExceedTheBudget() {
    SessionCluster tiny = createClusterWithStreams(BROADCAST_STREAM_COUNT);
    List<Device> devices = broadcastToOfflineDevices(tiny, 12);
    Device stalled = devices.getFirst();
    Device waiting = devices.getLast();
    tiny.setShareBytes(HeapShare.SESSIONS, 52_000);

    stalled.acknowledging = false;
    // A new subscription gives the session a cursor in each source that has queued records.
    assertThat(stalled.connect(0).subscribe(Subscription.of("other", 1)))
        .containsExactly(SubscribeResult.QUOTA_EXCEEDED);
    tiny.setShareBytes(HeapShare.SESSIONS, 1 << 20);
    stalled.subscribe("other", 1);
    tiny.setShareBytes(HeapShare.SESSIONS, 52_000);
    List<Device> stalledDevices = devices.subList(0, devices.size() - 1);
    for (Device device : stalledDevices.subList(1, stalledDevices.size())) {
      device.acknowledging = false;
      device.connect(0);
    }
    waiting.connect(0);
    tiny.publish("devices/c/commands", 1, "stop");
    tiny.runForSeconds(1);
    assertThat(waiting.payloads).containsExactly("stop");

    stalledDevices.forEach(Device::dropConnection);
    stalledDevices.forEach(SessionMemoryTest::endSession);
    tiny.runUntil(() -> waiting.payloads.size() == BROADCAST_MESSAGE_COUNT + 1);
  }

  @Test
  void shouldServeResumingBroadcastReadersWhileAnOfflineSessionKeepsCursorsAboveTheBudget() {
    SessionCluster tiny = createClusterWithStreams(BROADCAST_STREAM_COUNT);
    List<Device> devices = broadcastToOfflineDevices(tiny, 8);
    // The readers that are admitted first never free their cursors either.
    devices.subList(0, 6).forEach(device -> device.acknowledging = false);
    devices.getFirst().connect(0).subscribe("other", 1).dropConnection();
    tiny.setShareBytes(HeapShare.SESSIONS, 1);

    devices.subList(1, 8).forEach(device -> device.connect(0));
    tiny.runForSeconds(30);

    assertThat(devices.subList(6, 8))
        .allSatisfy(
            device ->
                assertThat(device.payloads)
                    .hasSize(BROADCAST_MESSAGE_COUNT)
                    .doesNotHaveDuplicates());
  }

  @Test
  void shouldRefuseOnlyNewWideFiltersWhenTheCursorReserveIsFull() {
    SessionCluster tiny = createClusterWithStreams(30);
    tiny.setShareBytes(HeapShare.SESSIONS, SHARE_BYTES);
    Subscription first = Subscription.of("wide/#", 1);
    Subscription second = Subscription.of("wide/+/+", 1);
    Device device = new Device(tiny, "d1").connect(0);
    assertThat(device.subscribe(first, second))
        .containsExactly(SubscribeResult.GRANTED, SubscribeResult.QUOTA_EXCEEDED);
    for (int nodeId = 0; nodeId < SessionCluster.STORAGE_NODE_COUNT; nodeId++) {
      tiny.restartNode(nodeId);
      tiny.runForSeconds(1);
    }

    Device other = new Device(tiny, listClientIdsInShardOf(tiny, "d1").getFirst()).connect(0);
    assertThat(other.subscribe(first, Subscription.of("devices/c/commands", 1)))
        .containsOnly(SubscribeResult.GRANTED);
    endSession(device);
    assertThat(other.subscribe(second, Subscription.of("$share/g/wide/+/+", 1)))
        .containsOnly(SubscribeResult.QUOTA_EXCEEDED);
    other.handle.unsubscribe(List.of(first.filter()), _ -> {});
    assertThat(other.subscribe(second)).containsExactly(SubscribeResult.GRANTED);
  }

  @Test
  void shouldReserveCursorsInStreamsCreatedAfterTheSubscription() {
    cluster.setShareBytes(HeapShare.SESSIONS, SHARE_BYTES);
    Device device = new Device(cluster, "d1").connect(0).subscribe("wide/#", 1);
    for (int index = 0; index < 60; index++) {
      cluster.createStream(100 + index, "s" + index, "wide/" + index + "/{key}");
    }
    cluster.settle();

    assertThat(device.subscribe(Subscription.of("a/#", 1), Subscription.of("a", 1)))
        .containsExactly(SubscribeResult.QUOTA_EXCEEDED, SubscribeResult.GRANTED);
  }

  @Test
  void shouldDeliverBacklogOfStreamsThatExceedTheCursorReserveAfterRestarts() {
    SessionCluster tiny = createClusterWithStreams(0);
    tiny.setShareBytes(HeapShare.SESSIONS, SHARE_BYTES);
    Device device = new Device(tiny, "d1").connect(0).subscribe("wide/+/a", 2);
    device.disconnect();
    List<String> expected = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      tiny.createStream(100 + index, "s" + index, "wide/" + index + "/{key}");
      // A Kafka producer may write one key to every shard, of which the reserve counts one.
      for (int shardIndex = 0; shardIndex < SessionCluster.SHARD_COUNT; shardIndex++) {
        expected.add("m" + expected.size());
        tiny.produce(
            new ShardId(100 + index, shardIndex),
            List.of(createMessage("wide/" + index + "/a", 2, expected.getLast())));
      }
    }
    for (int nodeId = 0; nodeId < SessionCluster.STORAGE_NODE_COUNT; nodeId++) {
      tiny.runForSeconds(1);
      tiny.restartNode(nodeId);
    }

    device.connect(0);
    tiny.runForSeconds(30);

    assertThat(device.payloads).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void shouldChargeSubscriptionIdentifiersOfInboxEntries() {
    int shareBytes = 600_000;
    int identifierBytes = 20;
    cluster.setShareBytes(HeapShare.INBOXES, shareBytes);
    Device device = new Device(cluster, "d1").connect(0);
    for (int mask = 0; mask < 32; mask++) {
      StringBuilder filter = new StringBuilder("t");
      for (int level = 0; level < 5; level++) {
        filter.append((mask >> level & 1) == 0 ? "/a" : "/+");
      }
      device.subscribe(new Subscription(filter.toString(), 1, false, false, 2, 1000 + mask));
    }
    device.acknowledging = false;

    IntStream.range(0, 600).forEach(_ -> cluster.publish("t/a/a/a/a/a", 1, "m"));
    cluster.runForSeconds(2);

    assertThat(device.deliveries)
        .isNotEmpty()
        .allMatch(each -> each.subscriptionIds().size() == 32);
    assertThat(device.deliveries.size() * 32 * identifierBytes)
        .isLessThan(shareBytes / SessionCluster.SHARD_COUNT);
  }

  @Test
  void shouldPauseRoutingAndLoseNothingWhileCursorsExceedTheBudgetAndTheReserve() {
    SessionCluster tiny = createClusterWithStreams(BROADCAST_STREAM_COUNT);
    List<String> clientIds = listClientIdsInShardOf(tiny, "d1").subList(0, 20);
    List<Device> devices =
        clientIds.stream()
            .map(id -> new Device(tiny, id).connect(0).subscribe("wide/+/" + id, 1))
            .toList();
    devices.forEach(Device::disconnect);
    Device other = new Device(tiny, "d1").connect(0).subscribe("devices/d1/commands", 1);
    tiny.setShareBytes(HeapShare.SESSIONS, SHARE_BYTES);
    for (int index = 0; index < BROADCAST_STREAM_COUNT; index++) {
      for (String clientId : clientIds) {
        tiny.publish("wide/" + index + "/" + clientId, 1, "m" + index);
      }
    }
    tiny.runForSeconds(2);

    tiny.publish("devices/d1/commands", 1, "stop");
    tiny.runForSeconds(2);
    ExpectedFailure.expectFailure(
        "cursors-pause-routing", () -> assertThat(other.payloads).containsExactly("stop"));

    devices.forEach(device -> device.connect(0));
    tiny.runForSeconds(20);
    assertThat(other.payloads).containsExactly("stop");
    assertThat(devices)
        .allSatisfy(
            device ->
                assertThat(device.payloads)
                    .hasSize(BROADCAST_STREAM_COUNT)
                    .doesNotHaveDuplicates());
  }

  @Test
  void shouldChargeADueWillOnce() {
    cluster.setShareBytes(HeapShare.SESSIONS, SHARE_BYTES);
    cluster.getStreams().setWillsBlocked(true);
    Device device = new Device(cluster, "d1");
    device.will = createWill(SHARE_BYTES / 2);
    device.connect(0).dropConnection();
    cluster.settle();

    assertThat(new Device(cluster, "new").connect(0).closeReason).isNull();
  }

  @Test
  void shouldResumeSessionsWhileDueWillsExceedTheBudgetAndFreeThemOncePublished() {
    cluster.setShareBytes(HeapShare.SESSIONS, SHARE_BYTES);
    Device device = new Device(cluster, "d1");
    device.will = createWill(SHARE_BYTES / 2);
    device.connect(0);
    List<Device> fillers = fillBudget();
    cluster.getStreams().setWillsBlocked(true);
    device.dropConnection();
    cluster.settle();
    device.startConnect(0);
    cluster.runForSeconds(1);

    assertThat(fillers).allMatch(filler -> filler.connect(0).session.sessionPresent());
    cluster.getStreams().setWillsBlocked(false);
    cluster.runUntil(() -> device.session != null);
    assertThat(device.session.sessionPresent()).isTrue();
    fillers.forEach(SessionMemoryTest::endSession);
    cluster.runForSeconds(3);
    assertThat(fillBudget()).hasSameSizeAs(fillers);
  }

  @Test
  void shouldAdmitNewSessionWhileAnotherClientAccumulatesLargeDueWills() {
    cluster.setShareBytes(HeapShare.SESSIONS, 400_000);
    Device largeSession = new Device(cluster, "large");
    largeSession.will = createWill(345_000);
    largeSession.connect(0);
    Device device = new Device(cluster, "d1");
    device.will = createWill(2_000);
    device.connect(0);
    fillBudget().stream().limit(2).forEach(SessionMemoryTest::endSession);
    cluster.runForSeconds(3);
    cluster.getStreams().setWillsBlocked(true);

    for (int count = 0; count < 20; count++) {
      Device successor = new Device(cluster, "d1");
      successor.will = device.will;
      successor.startConnect(0);
      cluster.runForSeconds(1);
    }

    assertThat(new Device(cluster, "new").connect(0).closeReason).isNull();
    cluster.getStreams().setWillsBlocked(false);
    cluster.runForSeconds(10);
    assertThat(device.connect(0).session.sessionPresent()).isTrue();
  }

  @Test
  void shouldRevokeAKnownDeviceAboveTheBudget() {
    Device device = new Device(cluster, "d1").connect(0);
    cluster.setShareBytes(HeapShare.SESSIONS, 1);

    CredentialOutcome outcome =
        cluster.changeCredentials(
            CredentialChange.of(CredentialChange.Kind.REVOKE, "d1"),
            CredentialChange.of(CredentialChange.Kind.REVOKE, "unknown"));

    assertThat(outcome.refusedCount()).isOne();
    assertThat(device.closeReason).isEqualTo(CloseReason.REVOKED);
  }

  @Test
  void shouldAdmitNewDeviceAfterAnotherPrincipalHasFilledTheBudget() {
    cluster.setShareBytes(HeapShare.SESSIONS, SHARE_BYTES);
    fillBudget();
    Device device = new Device(cluster, "meter-1000");
    device.login = new Login(new Principal.Device("meter-1000"), null);

    device.connect(0);

    assertThat(device.closeReason).isNull();
  }
}
