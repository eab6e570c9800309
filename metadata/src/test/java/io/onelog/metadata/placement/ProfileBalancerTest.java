package io.onelog.metadata.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.LoadProfile;
import io.onelog.metadata.ShardLoad;
import io.onelog.metadata.state.ControllerRecord.StartMove;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProfileBalancerTest {
  private static final int SHARD_COUNT = 48;

  private final ClusterMetadataBuilder builder =
      new ClusterMetadataBuilder().addNodes(3).addInitialStreams(SHARD_COUNT);
  private final Map<ShardId, ShardLoad> loads = new HashMap<>();

  @Test
  void shouldMoveNothingForNoise() {
    Random random = new Random(1);
    setProfile(_ -> new ShardLoad(random.nextInt(900, 1100), random.nextInt(900, 1100)), Map.of());

    assertThat(completeAllMoves()).isZero();
  }

  @Test
  void shouldEvenOutLeadersByTraffic() {
    setProfile(index -> new ShardLoad(0, 1_000_000 / (index + 1)), Map.of());
    assertThat(computeImbalance(3, ShardLoad::bytesPerSecond, 1)).isGreaterThan(1.6);

    completeAllMoves();

    assertThat(computeImbalance(3, ShardLoad::bytesPerSecond, 1)).isLessThan(1.1);
  }

  @Test
  void shouldGiveAddedNodesEqualTraffic() {
    setProfile(index -> new ShardLoad(1_000_000 / (index + 5), 1_000_000 / (index + 5)), Map.of());
    builder.addNodes(6);

    completeAllMoves();

    assertThat(computeImbalance(6, ShardLoad::bytesPerSecond, 3)).isLessThan(1.1);
  }

  @Test
  void shouldFillDisksInProportion() {
    setProfile(_ -> new ShardLoad(1000, 0), Map.of(0, 10L, 1, 10L, 2, 10L, 3, 10L, 4, 5L, 5, 5L));
    builder.addNodes(6);

    completeAllMoves();

    assertThat(sumLoad(0, ShardLoad::sizeBytes, 3) / (double) sumLoad(5, ShardLoad::sizeBytes, 3))
        .isBetween(1.7, 2.3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void shouldEndWithConflictingLoads(int seed) {
    Random random = new Random(seed);
    int nodeCount = random.nextInt(4, 9);
    Map<Integer, Long> diskBytes = new HashMap<>();
    IntStream.range(0, nodeCount).forEach(id -> diskBytes.put(id, random.nextLong(1, 10)));
    setProfile(_ -> new ShardLoad(1L << random.nextInt(12), 1L << random.nextInt(12)), diskBytes);
    builder.addNodes(nodeCount);

    assertThat(completeAllMoves()).isBetween(1, 4 * 4 * SHARD_COUNT);
  }

  private void setProfile(IntFunction<ShardLoad> getLoad, Map<Integer, Long> diskBytes) {
    IntStream.range(0, SHARD_COUNT)
        .forEach(index -> loads.put(new ShardId(1, index), getLoad.apply(index)));
    builder.updateMembership(
        membership -> membership.withLoadProfile(new LoadProfile(loads, diskBytes)));
  }

  /** Returns the greatest load over the least. */
  private double computeImbalance(
      int nodeCount, ToLongFunction<ShardLoad> getAmount, int holderCount) {
    LongSummaryStatistics sums =
        IntStream.range(0, nodeCount)
            .mapToLong(id -> sumLoad(id, getAmount, holderCount))
            .summaryStatistics();
    return (double) sums.getMax() / (double) sums.getMin();
  }

  /** Sums the shards that have {@code nodeId} among their first {@code holderCount} replicas. */
  private long sumLoad(int nodeId, ToLongFunction<ShardLoad> getAmount, int holderCount) {
    ClusterMetadata metadata = builder.build();
    return loads.entrySet().stream()
        .filter(
            entry ->
                metadata
                    .getShard(entry.getKey())
                    .replicas()
                    .subList(0, holderCount)
                    .contains(nodeId))
        .mapToLong(entry -> getAmount.applyAsLong(entry.getValue()))
        .sum();
  }

  /** Completes each plan at once, and returns the number of moves. */
  private int completeAllMoves() {
    int moveCount = 0;
    for (int round = 0; round < 1000; round++) {
      List<StartMove> moves = MovePlanner.planMoves(builder.build(), 8);
      if (moves.isEmpty()) {
        return moveCount;
      }
      moveCount += moves.size();
      for (StartMove move : moves) {
        builder.updateShard(
            move.shardId(),
            shard -> shard.withTarget(move.target()).withIsr(move.target(), List.of()));
      }
    }
    throw new AssertionError("balancing does not end");
  }
}
