package io.onelog.bench.interference;

import io.onelog.bench.kafka.KafkaClients;
import io.onelog.bench.workload.RunPlan;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;

/**
 * Gives each shard of the readings topic as many children as the scale, 5 s into the measurement.
 */
final class GrowthInterference implements Interference {
  private static final Duration DELAY = Duration.ofSeconds(5);

  private volatile int parentCount;

  @Override
  public void run(InterferenceContext context) throws Exception {
    try (Admin admin = KafkaClients.createAdmin(context.getPlan(), "growth")) {
      parentCount = KafkaClients.fetchEndOffsets(context.getPlan(), DELAY).length;
      int addedCount = context.scaleSize(parentCount);
      Thread.sleep(DELAY);
      admin
          .createPartitions(
              Map.of(RunPlan.READINGS_TOPIC, NewPartitions.increaseTo(parentCount + addedCount)))
          .all()
          .get();
      context.recordServed("shards added", addedCount);
    }
  }

  /** A split starts a new leader epoch in each parent. */
  @Override
  public int getPlannedElectionCount() {
    return parentCount;
  }
}
