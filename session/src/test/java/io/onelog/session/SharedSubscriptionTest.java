package io.onelog.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.InMemoryShard;
import io.onelog.session.testing.SessionCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SharedSubscriptionTest {
  private static final String FILTER = "$share/workers/jobs/#";

  private SessionCluster cluster = new SessionCluster();
  private final List<String> published = new ArrayList<>();

  private Device joinGroup(String clientId, int qos) {
    return new Device(cluster, clientId).connect(0).subscribe(FILTER, qos);
  }

  private void publishJob() {
    published.add("job" + published.size());
    cluster.publish("jobs/" + published.size(), 2, published.getLast());
  }

  private void publishJobs(int count) {
    IntStream.range(0, count).forEach(_ -> publishJob());
    cluster.runForSeconds(3);
  }

  private static List<String> listPayloads(List<Device> devices) {
    return devices.stream().flatMap(device -> device.payloads.stream()).toList();
  }

  @Test
  void shouldGiveEachMessageToOneMemberOfEachGroupAtItsQos() {
    Device first = joinGroup("a", 0);
    Device second = joinGroup("b", 2);
    Device otherGroup = new Device(cluster, "c").connect(1).subscribe("$share/audit/jobs/#", 1);

    publishJobs(20);

    assertThat(listPayloads(List.of(first, second))).containsExactlyInAnyOrderElementsOf(published);
    assertThat(first.deliveries).hasSize(10).allMatch(delivery -> delivery.qos() == 0);
    assertThat(second.deliveries).allMatch(delivery -> delivery.qos() == 2);
    assertThat(otherGroup.payloads).containsExactlyInAnyOrderElementsOf(published);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void shouldEndGroupWhileItsUnsubscribedMemberHoldsALease(int qos) {
    Device former = joinGroup("a", qos);
    former.acknowledging = false;
    publishJobs(1);
    former.handle.unsubscribe(List.of(FILTER), _ -> {});
    cluster.settle();
    publishJobs(5);
    for (int count = 0; count < SessionCluster.STORAGE_NODE_COUNT; count++) {
      cluster.failOver(cluster.getSessionShard(SharedFilter.getGroupId(FILTER)), 0);
      cluster.settle();
    }

    Device next = joinGroup("b", qos);
    former.disconnect();
    publishJobs(1);

    assertThat(next.payloads).containsExactly(published.getLast());
    former.acknowledging = true;
    former.connect(0);
    cluster.settle();
    assertThat(former.releases).hasSize(qos == 2 ? 1 : 0);
  }

  @Test
  void shouldSendNoRetainedMessage() {
    cluster.publishRetained("jobs/old", 1, "old");
    cluster.settle();
    Device member = joinGroup("a", 1);

    publishJobs(1);

    assertThat(member.payloads).isEqualTo(published);
  }

  @Test
  void shouldPassUnacknowledgedQos1MessagesOfLostMemberOn() {
    Device lost = joinGroup("a", 1);
    Device survivor = joinGroup("b", 1);
    lost.acknowledging = false;
    publishJobs(10);
    assertThat(lost.payloads).hasSize(5);

    lost.dropConnection();
    cluster.settle();

    assertThat(survivor.payloads).containsExactlyInAnyOrderElementsOf(published);
  }

  @Test
  void shouldKeepStartedQos2MessageWithItsMemberEvenIfSessionEnds() {
    Device lost = joinGroup("a", 2);
    lost.acknowledging = false;
    publishJobs(1);
    Device survivor = joinGroup("b", 2);

    lost.dropConnection();
    cluster.settle();
    lost.connect(1);
    cluster.settle();
    assertThat(lost.deliveries).extracting(Delivery::duplicate).containsExactly(false, true);
    lost.cleanStart = true;
    lost.connect(1);
    cluster.runForSeconds(3);

    assertThat(survivor.payloads).isEmpty();
  }

  @Test
  void shouldReturnUnsentQos2MessagesOfReleasedMemberAfterFailover() {
    Device released = new Device(cluster, "a");
    released.expirySeconds = 0;
    released.will = new Will(SessionCluster.createMessage("status/a", 1, "offline"), 0);
    released.connect(0).subscribe(FILTER, 2).handle.setWritable(false);
    publishJobs(3);
    Device survivor = joinGroup("b", 2);

    released.handle.release();
    cluster.settle();
    cluster.failOver(cluster.getSessionShard("a"), 0);
    cluster.runForSeconds(20);

    assertThat(survivor.payloads).containsExactlyInAnyOrderElementsOf(published);
  }

  /** An outage of 25 s exceeds the grace period. */
  @ParameterizedTest
  @CsvSource({"0, 1", "3600, 25"})
  void shouldReturnQos2MessagesThatFollowUnreportedDisconnect(
      long expirySeconds, int outageSeconds) {
    Device former = new Device(cluster, "a");
    former.expirySeconds = expirySeconds;
    former.connect(1).subscribe(FILTER, 2);
    Device survivor = joinGroup("b", 2);

    cluster.getGateway(1).getProcess().pause();
    former.handle.disconnect(false, SessionHandle.KEEP_EXPIRY);
    IntStream.range(0, 4).forEach(_ -> publishJob());
    cluster.runForSeconds(outageSeconds);
    cluster.getGateway(1).getProcess().resume();
    cluster.runForSeconds(5);

    assertThat(survivor.payloads).containsExactlyInAnyOrderElementsOf(published);
  }

  @Test
  void shouldDiscardMessageThatMemberRefuses() {
    Device refusing = joinGroup("a", 2);
    refusing.acknowledging = false;
    publishJobs(1);
    Device other = joinGroup("b", 2);

    refusing.handle.reject(refusing.deliveries.getFirst().packetId(), 2, 0x80);
    refusing.disconnect();

    assertThat(other.payloads).isEmpty();
  }

  @Test
  void shouldQueueBeyondInboxCapacityWhileEveryMemberIsOffline() {
    cluster = new SessionCluster(1, SessionCluster.TINY_CONFIG);
    Device member = joinGroup("a", 1);
    member.disconnect();
    publishJobs(40);

    member.connect(1);
    cluster.runForSeconds(3);

    assertThat(member.payloads).containsExactlyInAnyOrderElementsOf(published);
  }

  @Test
  void shouldNotBlockGroupBehindStalledMember() {
    cluster = new SessionCluster(1, SessionCluster.TINY_CONFIG);
    Device stalled = joinGroup("a", 1);
    stalled.acknowledging = false;
    Device working = joinGroup("b", 1);

    publishJobs(40);

    assertThat(working.payloads).hasSize(40 - SessionCluster.TINY_CONFIG.limits().inboxCapacity());
  }

  @Test
  void shouldEndGroupWithItsLastMember() {
    List<Boolean> existed = new ArrayList<>();
    Device member = joinGroup("a", 1);
    member.handle.unsubscribe(List.of(FILTER, "jobs/#"), existed::addAll);
    cluster.settle();
    publishJobs(1);

    member.subscribe(FILTER, 1);
    publishJobs(1);

    assertThat(existed).containsExactly(true, false);
    assertThat(member.payloads).containsExactly("job1");
  }

  /**
   * The answer to a heartbeat crosses the report of the disconnect. The group's leader then fails
   * with a lease that it has logged but not sent.
   */
  @Test
  void shouldReclaimUnsentLeaseOfDisconnectedMemberAtEveryHeartbeatPhase() {
    for (int phaseMs = 0; phaseMs < 1200; phaseMs += 40) {
      cluster = new SessionCluster();
      published.clear();
      InMemoryShard groupShard = cluster.getSessionShard(SharedFilter.getGroupId(FILTER));
      String remoteClientId =
          Stream.of("a", "b", "c", "d", "e")
              .filter(id -> cluster.getSessionShard(id).getLeaderId() != groupShard.getLeaderId())
              .findFirst()
              .orElseThrow();
      Device lost = joinGroup(remoteClientId, 1);
      cluster.getSimulator().getNetwork().setDelay(Duration.ofMillis(50), Duration.ofMillis(51));
      cluster.getSimulator().runFor(Duration.ofMillis(1000 + phaseMs));

      groupShard.setCommitsHeld(true);
      publishJob();
      lost.dropConnection();
      cluster.settle();
      cluster.failOver(groupShard, groupShard.getUncommittedCount());
      groupShard.setCommitsHeld(false);
      Device survivor = joinGroup("survivor", 1);
      cluster.runForSeconds(5);

      assertThat(survivor.payloads).as("phaseMs=%d", phaseMs).isEqualTo(published);
    }
  }

  @ParameterizedTest
  @MethodSource("io.onelog.session.RandomFaultTest#listSeeds")
  void shouldDeliverEachQos2MessageOnceUnderFaults(long seed) {
    cluster =
        new SessionCluster(
            seed, seed % 2 == 0 ? SessionConfig.DEFAULT : SessionCluster.TINY_CONFIG);
    SplittableRandom random = new SplittableRandom(seed);
    List<Device> members = List.of(joinGroup("a", 2), joinGroup("b", 2), joinGroup("c", 2));
    for (int step = 0; step < 300; step++) {
      publishJob();
      injectFault(random, members);
      cluster.getSimulator().runFor(Duration.ofNanos(random.nextLong(12_000_000)));
    }
    cluster.runForSeconds(6);
    members.forEach(member -> member.connect(0));
    cluster.runForSeconds(30);

    assertThat(listPayloads(members)).containsExactlyInAnyOrderElementsOf(published);
  }

  private void injectFault(SplittableRandom random, List<Device> members) {
    Device member = members.get(random.nextInt(members.size()));
    boolean canLeave = !member.equals(members.getFirst()) && member.session != null;
    switch (random.nextInt(50)) {
      case 0, 1 ->
          cluster.failOver(
              cluster.getShard(new ShardId(0, random.nextInt(SessionCluster.SHARD_COUNT))),
              random.nextInt(3));
      case 2 -> cluster.restartNode(random.nextInt(SessionCluster.STORAGE_NODE_COUNT));
      case 3 -> member.dropConnection();
      case 4, 5 -> member.startConnect(random.nextInt(2));
      case 6 -> {
        if (canLeave) {
          member.handle.unsubscribe(List.of(FILTER), _ -> {});
        }
      }
      case 7, 8 -> {
        if (canLeave) {
          member.handle.subscribe(List.of(Subscription.of(FILTER, 2)), _ -> {});
        }
      }
      default -> {}
    }
  }
}
