package io.onelog.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.storage.LogStore;
import io.onelog.storage.segment.DataPaths;
import io.onelog.testkit.SimulatedDisk;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Random operations and faults against a model. {@code -Dstorage.seeds=N} runs more seeds. */
class DiskLogStorePropertyTest {
  private static final int SEED_COUNT = Integer.getInteger("storage.seeds", 40);
  private static final int ROUND_COUNT = 6;
  private static final int STEP_COUNT = 200;

  static Stream<Arguments> listSeeds() {
    return combineWithLoopCounts(SEED_COUNT);
  }

  static Stream<Arguments> listFewSeeds() {
    return combineWithLoopCounts(Math.max(1, SEED_COUNT / 20));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldMatchModelAndLeaveNoFileBehind(long seed, int maxLoopCount) {
    StoreWorkload workload = new StoreWorkload(seed, maxLoopCount);
    workload.boot();
    workload.runSteps(ROUND_COUNT * STEP_COUNT);
    workload.checkContents();

    workload.getStore().getShardIds().forEach(workload.getStore()::deleteLog);
    workload.getFixture().runUntilIdle();
    assertThat(workload.getFixture().getDisk().listFiles())
        .containsExactly(DataPaths.MANIFEST, DataPaths.WAL, ReserveFile.PATH);
  }

  @ParameterizedTest
  @MethodSource("listFewSeeds")
  void shouldSurvivePowerLossAtEveryDiskOperation(long seed, int maxLoopCount) {
    boolean interrupted = true;
    for (int operationCount = 0; interrupted; operationCount++) {
      StoreWorkload workload = new StoreWorkload(seed, maxLoopCount);
      workload.getFixture().getDisk().losePowerAfter(operationCount);
      workload.boot();
      workload.runSteps(STEP_COUNT);
      interrupted = !workload.isHealthy() || operationCount < STEP_COUNT;
      workload.getFixture().losePower();
      workload.boot();
      assertThat(workload.getStore().isDamaged()).isFalse();
      workload.checkContents();
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldSurviveRepeatedCrashesSyncFailuresAndResizes(long seed, int maxLoopCount) {
    StoreWorkload workload = new StoreWorkload(seed, maxLoopCount);
    StoreFixture fixture = workload.getFixture();
    SplittableRandom random = workload.getRandom();
    for (int round = 0; round < 3 * ROUND_COUNT; round++) {
      fixture.getDisk().losePowerAfter(random.nextInt(random.nextBoolean() ? 20 : 400));
      if (random.nextInt(4) == 0) {
        workload.changeConfig();
      }
      workload.boot();
      assertThat(workload.getStore().isDamaged()).isFalse();
      workload.runSteps(random.nextInt(STEP_COUNT));
      if (random.nextInt(4) == 0 && workload.isHealthy()) {
        fixture.getDisk().losePowerAfter(-1);
        fixture.getDisk().failNextSync();
        workload.runSteps(Integer.MAX_VALUE);
        assertThat(workload.getStore().isAcceptingWrites()).isFalse();
      }
      if (random.nextBoolean()) {
        fixture.getProcess().crash();
      } else {
        fixture.losePower();
      }
    }
    fixture.losePower();
    workload.boot();
    workload.checkContents();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldReportEveryFlippedBitAndMissingFileThatMatters(long seed, int maxLoopCount) {
    StoreWorkload workload = new StoreWorkload(seed, maxLoopCount);
    StoreFixture fixture = workload.getFixture();
    workload.boot();
    for (int round = 0; round < ROUND_COUNT; round++) {
      workload.runSteps(STEP_COUNT);
      fixture.runUntilIdle();
      fixture.losePower();
      for (int fault = workload.getRandom().nextInt(6); fault >= 0; fault--) {
        injectDamage(fixture, workload.getRandom());
      }
      workload.expectDamage();
      workload.boot();
      LogStore store = workload.getStore();
      store.getShardIds().forEach(shardId -> store.openLog(shardId).clearDamaged());
      store.clearDamaged();
      workload.checkContents();
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldLoseNothingAndRecoverWhenDiskFills(long seed, int maxLoopCount) {
    StoreWorkload workload = new StoreWorkload(seed, maxLoopCount);
    StoreFixture fixture = workload.getFixture();
    SimulatedDisk disk = fixture.getDisk();
    workload.boot();
    for (int round = 0; round < ROUND_COUNT; round++) {
      disk.setCapacityBytes(disk.getUsedBytes() + workload.getRandom().nextInt(30_000));
      workload.runSteps(STEP_COUNT);
      if (workload.getRandom().nextInt(3) == 0) {
        fixture.losePower();
        disk.setCapacityBytes(0);
        workload.boot();
        workload.runSteps(STEP_COUNT / 4);
      }
      assertThat(workload.isHealthy()).isTrue();
      disk.setCapacityBytes(Long.MAX_VALUE);
      fixture.runUntil(workload.getStore()::isAcceptingWrites);
      workload.checkContents();
    }
  }

  private static Stream<Arguments> combineWithLoopCounts(int seedCount) {
    return LongStream.range(0, seedCount)
        .boxed()
        .flatMap(seed -> Stream.of(Arguments.of(seed, 0), Arguments.of(seed, 4)));
  }

  private static void injectDamage(StoreFixture fixture, SplittableRandom random) {
    SimulatedDisk disk = fixture.getDisk();
    List<String> paths =
        disk.listFiles().stream().filter(path -> !path.equals(ReserveFile.PATH)).toList();
    if (paths.isEmpty()) {
      return;
    }
    // The write-ahead log sorts last, and deserves more than one file's share of the faults.
    String path = paths.get(Math.min(random.nextInt(paths.size() * 5 / 4), paths.size() - 1));
    if (random.nextInt(10) == 0 && paths.size() > 1) {
      fixture.deleteFile(path);
    } else if (disk.getFileSize(path) > 0) {
      disk.flipBit(path, random.nextLong(disk.getFileSize(path) * 8L));
    }
  }
}
