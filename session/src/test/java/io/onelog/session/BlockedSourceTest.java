package io.onelog.session;

import static io.onelog.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.session.testing.InMemoryShard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A stalled stream shard delays only its own messages. */
class BlockedSourceTest extends ReservationTestBase {
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void shouldDeliverFromOtherShardsBehindInheritedReservation(
      boolean isTruncated, boolean hasSecondFailover) {
    reserveEntry(createCommand("a", 2, NO_EXPIRY), true);
    commands.setAvailable(false, false);
    cluster.produce(otherSource, List.of(createCommand("b", 2, NO_EXPIRY)));
    assertDelivered("b");
    if (hasSecondFailover) {
      cluster.failOver(sessions, 0);
      cluster.produce(otherSource, List.of(createCommand("c", 2, NO_EXPIRY)));
      assertDelivered("b", "c");
    }

    if (isTruncated) {
      cluster.failOverWithTruncation(commands, 0);
    }
    commands.setAvailable(true, true);
    commands.setCommitsHeld(false);
    cluster.publish(createCommand("d", 2, NO_EXPIRY));

    assertDelivered(
        Stream.of("b", hasSecondFailover ? "c" : "", isTruncated ? "" : "a", "d")
            .filter(name -> !name.isEmpty())
            .toArray(String[]::new));
  }

  @Test
  void shouldNotOvertakeQos2ExchangeThatMayHaveStarted() {
    device.acknowledging = false;
    cluster.publish(createCommand("a", 2, NO_EXPIRY));
    cluster.settle();
    device.dropConnection();
    commands.setAvailable(false, false);
    cluster.startElection(commands);
    cluster.produce(otherSource, List.of(createCommand("b", 2, NO_EXPIRY)));
    device.connect(1);
    cluster.runForSeconds(3);

    assertThat(device.payloads).containsExactly("a");
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 1", "2, 1, 1", "1, 4, 1", "2, 4, 1", "2, 4, 3", "2, 4, 6"})
  void shouldKeepQos2WindowAfterReconnectBehindBlockedSource(int qos, int window, int count) {
    device.qos2Maximum = window;
    device.dropConnection();
    cluster.settle();
    for (int index = 0; index < count; index++) {
      cluster.publish(createCommand("a" + index, qos, NO_EXPIRY));
    }
    cluster.settle();
    commands.setAvailable(false, false);
    cluster.startElection(commands);
    for (int index = 0; index < window; index++) {
      cluster.produce(otherSource, List.of(createCommand("b" + index, 2, NO_EXPIRY)));
    }
    device.acknowledging = false;
    device.connect(1);
    cluster.runForSeconds(3);
    int overtakingCount = device.payloads.size();
    device.dropConnection();
    commands.setAvailable(true, true);
    cluster.failOver(commands, 0);

    device.acknowledging = true;
    device.connect(0);
    cluster.runForSeconds(6);

    assertThat(device.maxOpenExchangeCount).isLessThanOrEqualTo(window);
    assertThat(device.payloads).hasSize(count + window).doesNotHaveDuplicates();
    assertThat(overtakingCount).isEqualTo(Math.max(0, window - count));
  }

  @Test
  void shouldNotReportUnsentQos0MessageAsSent() {
    publishUnreadableCommand(0);
    cluster.produce(otherSource, List.of(createCommand("b", 1, NO_EXPIRY)));
    cluster.runForSeconds(3);

    device.dropConnection();
    commands.setAvailable(true, true);
    cluster.failOver(commands, 0);
    cluster.runForSeconds(10);

    assertThat(device.payloads).doesNotContain("a");
    assertThat(events.formatOutcomes()).contains("d1 a dropped offline");
  }

  @Test
  void shouldDeliverFromOtherShardsBehindUnreadableQos0Message() {
    publishUnreadableCommand(0);

    cluster.produce(otherSource, List.of(createCommand("b", 1, NO_EXPIRY)));
    cluster.runForSeconds(5);

    expectFailure(
        "open-transaction-blocks-device", () -> assertThat(device.payloads).containsExactly("b"));
  }

  /** Leaves the command "a" in the inbox of the connected device, and in no cache. */
  private void publishUnreadableCommand(int qos) {
    device.handle.setWritable(false);
    cluster.settle();
    cluster.publish(createCommand("a", qos, NO_EXPIRY));
    cluster.runForSeconds(1);
    commands.setAvailable(false, false);
    cluster.startElection(commands);
    cluster.failOver(sessions, 0);
    cluster.settle();
    device.handle.setWritable(true);
  }

  /** Two stream shards stall and fail, so that each one's entries overtake those of the other. */
  @ParameterizedTest
  @MethodSource("streamSeeds")
  void shouldKeepOrderOfEachShardWhileOthersOvertakeIt(long seed) {
    assertOrderUnderFaults(seed, device.qos2Maximum);
  }

  @ParameterizedTest
  @MethodSource("streamSeeds")
  void shouldKeepSmallQos2WindowWhileShardsOvertakeEachOther(long seed) {
    assertOrderUnderFaults(seed, 1 + (int) seed % 4);
  }

  private void assertOrderUnderFaults(long seed, int window) {
    startCluster(seed);
    if (window != device.qos2Maximum) {
      device.qos2Maximum = window;
      device.connect(0);
    }
    Random random = new Random(seed);
    List<ShardId> sources = List.of(source, otherSource);
    List<List<String>> expected = List.of(new ArrayList<>(), new ArrayList<>());
    for (int step = 0; step < 200; step++) {
      int index = random.nextInt(2);
      InMemoryShard shard = cluster.getShard(sources.get(index));
      List<String> names = expected.get(index);
      switch (random.nextInt(14)) {
        case 0, 1 -> cluster.failOver(sessions, random.nextInt(sessions.getUncommittedCount() + 1));
        case 2 -> {
          int lostCount = random.nextInt(shard.getUncommittedCount() + 1);
          cluster.failOverWithTruncation(shard, shard.getUncommittedCount() - lostCount);
          names.subList(names.size() - lostCount, names.size()).clear();
        }
        case 3 -> sessions.commitDelay = Duration.ofMillis(1 << random.nextInt(10));
        case 4, 5 -> shard.setCommitsHeld(random.nextBoolean());
        case 6 -> shard.setAvailable(random.nextBoolean(), random.nextBoolean());
        case 7 -> {
          if (device.session != null && device.closeReason == null && random.nextInt(3) == 0) {
            device.dropConnection();
            device.startConnect(random.nextInt(2));
          }
        }
        default -> {
          names.add(index + "-" + step);
          cluster.produce(
              sources.get(index), List.of(createCommand(names.getLast(), 2, NO_EXPIRY)));
        }
      }
      runForMillis(1 << random.nextInt(11));
    }
    for (ShardId each : sources) {
      cluster.getShard(each).setAvailable(true, true);
      cluster.getShard(each).setCommitsHeld(false);
    }
    cluster.runForSeconds(30);

    assertThat(device.maxOpenExchangeCount).isLessThanOrEqualTo(window);
    for (int index = 0; index < sources.size(); index++) {
      String prefix = index + "-";
      assertThat(device.payloads)
          .filteredOn(name -> name.startsWith(prefix))
          .isEqualTo(expected.get(index));
    }
    assertThat(events.formatOutcomes())
        .containsExactlyInAnyOrderElementsOf(
            device.payloads.stream().map(name -> "d1 " + name + " delivered").toList());
  }
}
