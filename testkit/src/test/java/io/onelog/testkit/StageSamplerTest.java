package io.onelog.testkit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Timer;
import io.onelog.core.Environment;
import io.onelog.core.Stage;
import io.onelog.core.StageSampler;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Tests a class of {@code core}, which cannot depend on the simulated clock. */
class StageSamplerTest {
  private final Simulator simulator = new Simulator(1);
  private final Environment environment = simulator.getHost("node").startProcess().getEnvironment();
  private final StageSampler append = new StageSampler(environment, Stage.PUBLISH_APPEND);
  private final StageSampler commit = new StageSampler(environment, Stage.PUBLISH_COMMIT);

  @Test
  void shouldFinishOnlyEventsOfTheQueueUpToThePosition() {
    append.startStage("first", 1);
    append.startStage("second", 1);
    simulator.runFor(Duration.ofMillis(2));
    append.startStage("first", 2);
    append.startStage("first", 3);
    simulator.runFor(Duration.ofMillis(3));

    append.finishStage("first", 2);
    append.finishStage("first", 2);

    assertSamples(Stage.PUBLISH_APPEND, 2, 5 + 3);
  }

  @Test
  void shouldPassSampleToTheNextStage() {
    append.startStage("log", 7);
    simulator.runFor(Duration.ofMillis(2));
    append.finishStage("log", 7, commit);
    commit.finishStage("log", 6);
    simulator.runFor(Duration.ofMillis(3));
    commit.finishStage("log", 7);

    assertSamples(Stage.PUBLISH_APPEND, 1, 2);
    assertSamples(Stage.PUBLISH_COMMIT, 1, 3);
  }

  @Test
  void shouldRecoverFromSamplesThatNeverFinish() {
    for (int position = 0; position < 100; position++) {
      append.startStage("closed", position);
    }
    simulator.runFor(Duration.ofSeconds(5));

    append.startStage("open", 0);
    simulator.runFor(Duration.ofMillis(1));
    append.finishStage("open", 0);

    assertSamples(Stage.PUBLISH_APPEND, 1, 1);
  }

  private void assertSamples(Stage stage, long expectedCount, double expectedTotalMs) {
    Timer timer = environment.metrics().get("onelog.stage").tag("stage", stage.getLabel()).timer();
    assertThat(timer.count()).isEqualTo(expectedCount);
    assertThat(timer.totalTime(MILLISECONDS)).isEqualTo(expectedTotalMs);
  }
}
