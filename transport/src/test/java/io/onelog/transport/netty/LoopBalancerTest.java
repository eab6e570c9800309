package io.onelog.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class LoopBalancerTest {

  private final LoopBalancer balancer = new LoopBalancer(4);
  private int[] assignment = new int[4];

  private long countThreadsAfter(double... loads) {
    assignment = balancer.computeAssignment(loads, assignment);
    return Arrays.stream(assignment).distinct().count();
  }

  @Test
  void shouldKeepLightLoopsOnOneThread() {
    assertThat(countThreadsAfter(0.2, 0.2, 0.2, 0.1)).isEqualTo(1);
  }

  @Test
  void shouldDoubleSaturatedThreads() {
    assertThat(countThreadsAfter(0.25, 0.25, 0.25, 0.25)).isEqualTo(2);
    assertThat(countThreadsAfter(0.5, 0.5, 0.5, 0.5)).isEqualTo(4);
  }

  @Test
  void shouldSkipAThreadCountThatDoesNotLowerThePeak() {
    assertThat(countThreadsAfter(0.22, 0.22, 0.22, 0.22)).isEqualTo(2);
    assertThat(countThreadsAfter(0.42, 0.42, 0.42, 0.42)).isEqualTo(4);
  }

  @Test
  void shouldMoveLightLoopsAwayFromASaturatedOne() {
    assertThat(countThreadsAfter(0.01, 0.96, 0.01, 0.01)).isEqualTo(2);
    assertThat(assignment).containsExactly(1, 0, 1, 1);
    assertThat(countThreadsAfter(0.01, 0.99, 0.01, 0.01)).isEqualTo(2);
  }

  @Test
  void shouldRemoveAThreadOnlyAfterALastingDecline() {
    assertThat(countThreadsAfter(0.25, 0.25, 0.25, 0.25)).isEqualTo(2);
    for (int sample = 0; sample < 9; sample++) {
      assertThat(countThreadsAfter(0.1, 0.1, 0.1, 0.1)).isEqualTo(2);
    }
    assertThat(countThreadsAfter(0.1, 0.1, 0.1, 0.1)).isEqualTo(1);
  }

  @Test
  void shouldUseEveryThreadForBurstAndGiveFirstLoopItsOwnIfPossible() {
    assertThat(new LoopBalancer(8).computeWidestAssignment(3)).containsExactly(0, 2, 1);
    assertThat(new LoopBalancer(2).computeWidestAssignment(4)).containsExactly(0, 1, 0, 1);
  }
}
