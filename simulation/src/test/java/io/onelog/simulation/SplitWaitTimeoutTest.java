package io.onelog.simulation;

import static io.onelog.simulation.SplitScenario.CHILD;
import static io.onelog.simulation.SplitScenario.PARENT;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The wait for a split's parent if an operator has limited it. */
class SplitWaitTimeoutTest extends SplitGroupsFixture {
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(30);

  SplitWaitTimeoutTest() {
    super(Map.of("kafka.fetch.parent_commit_timeout", COMMIT_TIMEOUT.toSeconds() + "s"));
  }

  @Test
  void shouldEndWaitOnlyAfterTimeoutWithoutCommitInParent() {
    kafka.commitOffset(PARENT, 0);
    splitStream();
    long waitingOffset = kafka.readCommittedOffset(CHILD);

    assertThat(canFetchChildWithin(waitingOffset, Duration.ofSeconds(25))).isFalse();
    kafka.commitOffset(PARENT, RECORD_COUNT - 1);
    assertThat(canFetchChildWithin(waitingOffset, Duration.ofSeconds(25))).isFalse();
    kafka.commitOffset(PARENT, RECORD_COUNT - 1);
    assertThat(canFetchChildWithin(waitingOffset, Duration.ofSeconds(10))).isTrue();
  }

  @Test
  void shouldNotCountTimeInWhichGroupDoesNotFetch() {
    kafka.commitOffset(PARENT, 0);
    splitStream();
    long waitingOffset = kafka.readCommittedOffset(CHILD);
    assertThat(canFetchChildWithin(waitingOffset, Duration.ofSeconds(5))).isFalse();

    scenario.simulator.runFor(COMMIT_TIMEOUT);

    assertThat(canFetchChildWithin(waitingOffset, Duration.ofSeconds(5))).isFalse();
  }

  @Test
  void shouldNotPassExpiredWaitToNextReset() {
    splitStream();

    assertSecondResetWaitsAgain();
  }
}
