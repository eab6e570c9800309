package io.onelog.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.onelog.bench.TestPlans;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WorkloadTest {
  private final RunPlan dense =
      TestPlans.createPlan(WorkloadKind.DENSE, "--warmup=0 --duration=10");
  private final Schedule schedule = dense.createReadingSchedule();

  @Test
  void shouldScheduleTheTotalRateUnevenly() {
    IntSummaryStatistics counts =
        IntStream.range(0, 36_000).map(schedule::getMessageCount).summaryStatistics();

    assertThat(counts.getSum()).isCloseTo(1_000_000, withinPercentage(0.1));
    assertThat(counts.getMax()).isGreaterThan(150 * counts.getMin());
  }

  @Test
  void shouldRaiseTheRateLinearlyDuringTheRampAndKeepTheMeasuredRate() {
    RunPlan plan =
        TestPlans.createPlan(
            WorkloadKind.DENSE, "--devices=100 --rate=10000 --ramp=2 --warmup=3 --duration=1");
    ArrivalQueue arrivals = new ArrivalQueue(plan.createReadingSchedule(), new DeviceRange(0, 100));
    int[] countsPerSecond = new int[4];
    for (; !arrivals.isEmpty(); arrivals.removeNext()) {
      countsPerSecond[(int) (arrivals.getNextDueNanos() / 1_000_000_000)]++;
    }

    int[] expectedCounts = {2_500, 7_500, 10_000, 10_000};
    for (int second = 0; second < expectedCounts.length; second++) {
      assertThat(countsPerSecond[second]).isCloseTo(expectedCounts[second], withinPercentage(2));
    }
  }

  @Test
  void shouldSplitReadingsByQosAndProtocolVersion() {
    Workload workload = dense.workload();

    assertThat(countReadings(device -> workload.getQos(device) == 2))
        .isCloseTo(200_000, withinPercentage(2));
    assertThat(countReadings(workload::usesMqtt5)).isCloseTo(500_000, withinPercentage(2));
    assertThat(countReadings(device -> workload.usesMqtt5(device) && workload.getQos(device) == 2))
        .isCloseTo(100_000, withinPercentage(5));
  }

  @Test
  void shouldScaleClassesOfGridAndSendCommandsOnlyToFastestClass() {
    RunPlan grid =
        TestPlans.createPlan(WorkloadKind.GRID, "--scale=0.002 --warmup=0 --duration=60");
    Schedule readings = grid.createReadingSchedule();
    Schedule commands = grid.createCommandSchedule();

    Map<List<Integer>, Long> deviceCounts =
        IntStream.range(0, grid.workload().deviceCount())
            .mapToObj(
                device ->
                    List.of(readings.getMessageCount(device), commands.getMessageCount(device)))
            .collect(Collectors.groupingBy(counts -> counts, Collectors.counting()));

    assertThat(deviceCounts)
        .isEqualTo(Map.of(List.of(60, 15), 1_000L, List.of(6, 0), 4_000L, List.of(1, 0), 15_000L));
    assertThat(
            IntStream.range(0, 20_000)
                .filter(device -> grid.workload().getQos(device) == 2)
                .map(commands::getMessageCount)
                .sum())
        .isEqualTo(3_000);
  }

  @Test
  void shouldSpreadBusyDevicesOverWorkers() {
    assertThat(countReadings(device -> device < 18_000)).isCloseTo(500_000, withinPercentage(2));
  }

  @Test
  void shouldAlignBurstAndReturnArrivalsInOrder() {
    RunPlan fleet =
        TestPlans.createPlan(
            WorkloadKind.FLEET, "--devices=1000 --warmup=0 --duration=30 --burst-window-ms=2000");
    ArrivalQueue arrivals =
        new ArrivalQueue(fleet.createReadingSchedule(), new DeviceRange(0, 1000));
    long[] dueNanos = new long[(int) arrivals.getMessageCount()];
    for (int index = 0; index < dueNanos.length; index++) {
      dueNanos[index] = arrivals.getNextDueNanos();
      arrivals.removeNext();
    }

    assertThat(arrivals.isEmpty()).isTrue();
    assertThat(dueNanos).hasSize(3_000).isSorted();
    assertThat(Arrays.stream(dueNanos)).allMatch(nanos -> nanos % 10_000_000_000L < 2_000_000_000L);
  }

  @Test
  void shouldCreateJsonReadingsWhoseEnergyOnlyRises() throws IOException {
    PayloadCodec codec = new JsonPayloadCodec(1);
    List<Long> energies = new ArrayList<>();
    for (int sequence = 0; sequence < 1000; sequence += 7) {
      byte[] payload = codec.encode(1_999_999, sequence);
      assertThat(payload).hasSizeBetween(370, 430);
      energies.add(new ObjectMapper().readTree(payload).get("import_wh").asLong());
    }

    assertThat(energies).isSorted().doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @EnumSource(PayloadFormat.class)
  void shouldDetectAnyChangedByteOfPayload(PayloadFormat format) {
    PayloadCodec codec =
        format == PayloadFormat.JSON ? new JsonPayloadCodec(1) : dense.createReadingCodec();
    byte[] payload = codec.encode(3, 7);

    assertThat(codec.getDevice(payload)).isEqualTo(3);
    assertThat(codec.getSequence(payload)).isEqualTo(7);
    assertThat(codec.isValid(payload)).isTrue();
    for (int index = 0; index < payload.length; index++) {
      byte[] changed = payload.clone();
      changed[index]++;
      assertThat(codec.isValid(changed)).as("index %d", index).isFalse();
    }
  }

  @Test
  void shouldCreateIncompressiblePayloads() {
    PayloadCodec codec = dense.createReadingCodec();
    ByteBuffer batch = ByteBuffer.allocate(40_000);
    IntStream.range(0, 100).forEach(index -> batch.put(codec.encode(index % 10, index / 10)));

    try (Deflater deflater = new Deflater()) {
      deflater.setInput(batch.array());
      deflater.finish();
      assertThat(deflater.deflate(new byte[50_000])).isGreaterThan(39_000);
    }
  }

  private int countReadings(IntPredicate filter) {
    return IntStream.range(0, 36_000).filter(filter).map(schedule::getMessageCount).sum();
  }
}
