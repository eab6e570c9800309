package io.onelog.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.bench.cluster.MetricValues;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BrokerActivityTest {
  @Test
  void shouldSumRatesOfNodesAndCountRestartedNodeFromZero() {
    MetricValues steady = createPage(1, 3).computeRates(createPage(1, 1), 2);
    MetricValues restarted = createPage(2, 4).computeRates(createPage(1, 9), 2);

    BrokerActivity activity = BrokerActivity.summarize(List.of(steady, restarted));

    assertThat(activity.rates()).isEqualTo(Map.of("remote_frames", 60.0, "cycles", 300.0));
    assertThat(activity.loops()).isEqualTo(Map.of("gateway", new BrokerActivity.Loops(2, 300, 50)));
    assertThat(activity.stages())
        .isEqualTo(Map.of("log_sync", new BrokerActivity.StageLatency(300, 2.5, 5, 5)));
  }

  private static MetricValues createPage(int startTime, int scale) {
    return MetricValues.parse(
        """
        # TYPE process_start_time_seconds gauge
        process_start_time_seconds %1$d.5E9
        onelog_budget_used_ratio NaN
        onelog_listener_unauthenticated{listener="mqtt",loop="main-1-1"} 0.0
        onelog_transport_frames_sent_total{owner="0",peer="remote"} %2$d
        onelog_transport_frames_sent_total{owner="1",peer="remote"} %2$d
        onelog_loop_cycle_seconds_count{loop="gateway-1"} %3$d
        onelog_loop_cycle_seconds_sum{loop="gateway-1"} %4$s
        onelog_stage_seconds_bucket{stage="log_sync",le="5.0E-4"} %2$d
        onelog_stage_seconds_bucket{stage="log_sync",le="0.005"} %3$d
        onelog_stage_seconds_bucket{stage="log_sync",le="+Inf"} %3$d
        onelog_stage_seconds_count{stage="log_sync"} %3$d
        onelog_stage_seconds_sum{stage="log_sync"} %4$s
        """
            .formatted(startTime, 10 * scale, 100 * scale, 0.25 * scale));
  }
}
