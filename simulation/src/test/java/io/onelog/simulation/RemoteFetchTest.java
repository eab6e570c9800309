package io.onelog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.simulation.client.kafka.ReplayProbe;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.testkit.SimulatedObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Fetches of a partition whose records are in the object store, and of a local one beside it. */
class RemoteFetchTest extends TieringFixture {
  private static final String LOCAL_TOPIC = "local";
  private static final List<String> BOTH_TOPICS = List.of(ClusterShape.READINGS, LOCAL_TOPIC);
  private static final Duration MAX_WAIT = Duration.ofSeconds(2);

  RemoteFetchTest() {
    super(ClusterShape.createFixedShape());
  }

  @BeforeEach
  void createRecords() {
    int leaderId = kafka.getLeaderId(ClusterShape.READINGS);
    kafka.createTopic(LOCAL_TOPIC, leaderId, Map.of("remote.storage.enable", "false"));
    scenario.simulation.recover();
    kafka.produceRecord(leaderId, LOCAL_TOPIC, -1, kafka.createRecord("key", "value"));
    // It also pushes the local record out of the tail cache.
    evictRecords();
  }

  @Test
  void shouldAnswerAsSoonAsRecordsAreLoaded() {
    long startNanos = scenario.simulator.getNowNanos();

    PartitionData result =
        kafka.fetchFromStart(List.of(ClusterShape.READINGS), MAX_WAIT).getFirst();

    assertThat(result.records().sizeInBytes()).isPositive();
    assertThat(scenario.simulator.getNowNanos() - startNanos).isLessThan(MAX_WAIT.toNanos() / 4);
  }

  @Test
  void shouldServeLocalPartitionAndKeepLeaderWhileStoreHangs() {
    int leaderEpoch = getLeader().getLeaderEpoch();
    store.setMaxLatency(Duration.ofHours(10));

    for (int count = 0; count < 30; count++) {
      long startNanos = scenario.simulator.getNowNanos();
      List<PartitionData> results = kafka.fetchFromStart(BOTH_TOPICS, MAX_WAIT);
      assertThat(scenario.simulator.getNowNanos() - startNanos).isLessThan(MAX_WAIT.toNanos() / 10);
      assertThat(results.getFirst().records().sizeInBytes()).isZero();
      assertThat(results.getLast().records().sizeInBytes()).isPositive();
      scenario.runLoad(Duration.ofMillis(500));
    }

    assertThat(getLeader().getLeaderEpoch()).isEqualTo(leaderEpoch);
  }

  /** The simulation's checkers judge the probe's answers. */
  @Test
  void shouldNeverSkipRecordsWhileRequestsFail() {
    ReplayProbe probe = scenario.simulation.getWorkload().addClient("replay", ReplayProbe::new);
    store.setFaultProbability(SimulatedObjectStore.Fault.REFUSED, 0.3);
    store.setFaultProbability(SimulatedObjectStore.Fault.CORRUPT_READ, 0.3);

    for (int count = 0; count < 600; count++) {
      probe.generateLoad();
      scenario.simulator.runFor(Duration.ofMillis(50));
    }

    store.clearFaults();
    scenario.finishExactlyOnce();
    assertThat(scenario.getCount("onelog.tiering.read.failures")).isGreaterThan(20);
    assertThat(scenario.getCount("history.replays_checked")).isGreaterThan(20);
    assertThat(scenario.getCount("history.time_lookups_checked")).isGreaterThan(20);
  }

  @Test
  void shouldGiveRetriableErrorUntilStoreIsIntact() {
    for (var fault :
        List.of(SimulatedObjectStore.Fault.REFUSED, SimulatedObjectStore.Fault.CORRUPT_READ)) {
      store.clearFaults();
      store.setFaultProbability(fault, 1);
      PartitionData result =
          kafka.fetchFromStart(List.of(ClusterShape.READINGS), MAX_WAIT).getFirst();
      assertThat(Errors.forCode(result.errorCode())).isEqualTo(Errors.KAFKA_STORAGE_ERROR);
    }

    store.clearFaults();
    finishWithNewGroup();
  }
}
