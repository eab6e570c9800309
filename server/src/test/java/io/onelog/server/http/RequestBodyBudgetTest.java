package io.onelog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RequestBodyBudgetTest {
  private final RequestBodyBudget budget = new RequestBodyBudget(16);

  @Test
  void shouldLeaveHalfOfCapacityToOtherCallers() {
    assertThat(budget.tryAcquireBytes("guest", 4)).isTrue();
    assertThat(budget.tryAcquireBytes("guest", 4)).isTrue();

    assertThat(budget.tryAcquireBytes("guest", 1)).isFalse();
    assertThat(budget.tryAcquireBytes("admin", 8)).isTrue();
  }

  @Test
  void shouldAdmitOnlyEmptyBodiesUntilFullBudgetIsReleased() {
    assertThat(budget.tryAcquireBytes("guest", 16)).isTrue();
    assertThat(budget.tryAcquireBytes("guest", 0)).isTrue();
    assertThat(budget.tryAcquireBytes("admin", 1)).isFalse();

    budget.releaseBytes("guest", 16);

    assertThat(budget.tryAcquireBytes("guest", 16)).isTrue();
  }
}
