package io.onelog.session;

import static io.onelog.session.testing.SessionCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.time.Calibration;
import io.onelog.core.time.ClusterClock;
import io.onelog.core.time.ElapsedTimeline;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.SessionCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The session leader has chosen the wrong one of two clocks, and has seen no agreement. */
class UnsynchronizedClockTest {
  private final SessionCluster cluster = new SessionCluster();
  private final Device device = new Device(cluster, "d1");
  private final ClusterClock clock = cluster.getClock(cluster.getSessionShard("d1").getLeaderId());
  private final long trueOffsetMillis = clock.getHostMillis() - clock.getMonotonicMillis();

  @ParameterizedTest
  @ValueSource(strings = {"P40D", "-P40D"})
  void shouldExpireSessionByTrueTimeOnceClocksAgree(Duration error) {
    chooseWrongClock(error.toMillis());
    device.expirySeconds = 60;
    device.connect(0).disconnect();
    cluster.runForSeconds(20);
    clock.setCalibration(
        new Calibration(trueOffsetMillis, 0, 0, 0, Long.MAX_VALUE, 0, true, false));
    cluster.runForSeconds(1);
    cluster.failOver(cluster.getSessionShard("d1"), 0);

    cluster.runForSeconds(37);
    assertThat(cluster.getCount("onelog.session.expired")).isZero();
    cluster.runForSeconds(4);
    assertThat(cluster.getCount("onelog.session.expired")).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"P40D", "-P40D"})
  void shouldPublishDelayedWillOnTime(Duration error) {
    chooseWrongClock(error.toMillis());
    device.will = new Will(createMessage("status/d1", 1, "offline"), 30);
    device.connect(0).dropConnection();

    cluster.runForSeconds(29);
    assertThat(cluster.getStreams().getPublishedWills()).isEmpty();
    cluster.runForSeconds(2);
    assertThat(cluster.getStreams().getPublishedWills()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"P40D", "-P40D"})
  void shouldEndNeitherWillDelayNorSessionEarlyIfLeaderChangesBeforeAgreement(Duration error) {
    chooseWrongClock(error.toMillis());
    device.expirySeconds = 120;
    device.will = new Will(createMessage("status/d1", 1, "offline"), 30);
    device.connect(0).dropConnection();
    cluster.runForSeconds(1);
    cluster.failOver(cluster.getSessionShard("d1"), 0);

    cluster.runForSeconds(28);
    assertThat(cluster.getCount("onelog.session.expired")).isZero();
    assertThat(cluster.getStreams().getPublishedWills()).isEmpty();
    cluster.runForSeconds(20);
    assertThat(cluster.getStreams().getPublishedWills()).hasSize(1);
    assertThat(device.connect(0).session.sessionPresent()).isTrue();
  }

  @Test
  void shouldNotExpireSessionWhenAgreedTimeStepsForward() {
    device.expirySeconds = 60;
    device.connect(0).disconnect();
    long stepMillis = Duration.ofDays(1).toMillis();

    clock.setCalibration(
        new Calibration(
            trueOffsetMillis + stepMillis,
            0,
            0,
            0,
            Long.MAX_VALUE,
            0,
            true,
            false,
            Long.MAX_VALUE,
            ElapsedTimeline.INITIAL.withStep(stepMillis),
            stepMillis,
            false));
    cluster.runForSeconds(10);

    assertThat(cluster.getCount("onelog.session.expired")).isZero();
    cluster.runForSeconds(52);
    assertThat(cluster.getCount("onelog.session.expired")).isOne();
  }

  private void chooseWrongClock(long errorMillis) {
    clock.setCalibration(
        new Calibration(
            trueOffsetMillis + errorMillis,
            0,
            Math.max(0, errorMillis),
            Math.max(0, -errorMillis),
            0,
            0,
            true,
            false));
  }
}
