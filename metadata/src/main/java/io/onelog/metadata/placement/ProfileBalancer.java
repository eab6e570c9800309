package io.onelog.metadata.placement;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.LoadProfile;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.ShardLoad;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Balances the shards of the {@link LoadProfile}: replicas by traffic and by bytes in proportion to
 * each disk, and preferred leaders by traffic. Each move lowers the sum of the squared loads, so
 * balancing ends, and none starts for a difference below {@link #TOLERANCE}.
 */
final class ProfileBalancer {
  /** The least difference, beyond the shard's own load, as a fraction of a node's fair share. */
  private static final double TOLERANCE = 0.05;

  /** One quantity on every node. A load of 1 is a node's fair share. */
  private final class Dimension {
    private final ToLongFunction<ShardLoad> getAmount;
    private final Map<Integer, Double> fractions = new HashMap<>();
    private final Map<Integer, Double> amounts = new HashMap<>();
    private double totalAmount = Double.MIN_NORMAL;

    Dimension(
        ToLongFunction<ShardLoad> getAmount,
        ToDoubleFunction<Integer> getCapacity,
        Function<ShardInfo, List<Integer>> getHolders) {
      this.getAmount = getAmount;
      double totalCapacity = plan.getDestinationIds().stream().mapToDouble(getCapacity).sum();
      plan.getDestinationIds()
          .forEach(id -> fractions.put(id, getCapacity.applyAsDouble(id) / totalCapacity));
      for (ShardId shardId : shardIds) {
        for (int nodeId : getHolders.apply(plan.getShard(shardId))) {
          amounts.merge(nodeId, getAmount(shardId), Double::sum);
          totalAmount += getAmount(shardId);
        }
      }
    }

    /** Returns the shard's part of the total. */
    double getWeight(ShardId shardId) {
      return getAmount(shardId) / totalAmount;
    }

    /** Returns the difference of the two loads with half of the shard moved, times its weight. */
    double computeGain(ShardId shardId, int sourceId, int destinationId) {
      double halfAmount = getAmount(shardId) / 2;
      return getWeight(shardId)
          * (computeLoad(sourceId, -halfAmount) - computeLoad(destinationId, halfAmount));
    }

    void transferShard(ShardId shardId, int sourceId, int destinationId) {
      amounts.merge(sourceId, -getAmount(shardId), Double::sum);
      amounts.merge(destinationId, getAmount(shardId), Double::sum);
    }

    private double computeLoad(int nodeId, double addedAmount) {
      return (amounts.getOrDefault(nodeId, 0.0) + addedAmount)
          / totalAmount
          / requireNonNull(fractions.get(nodeId));
    }

    private double getAmount(ShardId shardId) {
      return (double) getAmount.applyAsLong(requireNonNull(profile.shards().get(shardId)));
    }
  }

  private record Candidate(int sourceId, int destinationId, double gain) {}

  private final ClusterMetadata metadata;
  private final MovePlan plan;
  private final LoadProfile profile;
  private final List<ShardId> shardIds;
  private final Set<Integer> streamIds;

  ProfileBalancer(ClusterMetadata metadata, MovePlan plan) {
    this.metadata = metadata;
    this.plan = plan;
    profile = requireNonNullElse(metadata.getMembership().loadProfile(), LoadProfile.EMPTY);
    shardIds =
        profile.shards().keySet().stream()
            .filter(id -> metadata.getStream(id.streamId()) != null)
            .toList();
    streamIds = shardIds.stream().map(ShardId::streamId).collect(Collectors.toSet());
  }

  boolean isMeasured(int streamId) {
    return streamIds.contains(streamId);
  }

  /** Requires that every node with a replica is among the plan's destinations. */
  void planReplicaMoves() {
    // A node that is newer than the profile counts as an average one.
    long meanDiskBytes =
        (long) profile.diskBytes().values().stream().mapToLong(bytes -> bytes).average().orElse(1);
    List<Dimension> dimensions =
        List.of(
            new Dimension(ShardLoad::bytesPerSecond, _ -> 1, ShardInfo::getTargetReplicas),
            new Dimension(
                ShardLoad::sizeBytes,
                id -> (double) profile.diskBytes().getOrDefault(id, meanDiskBytes),
                ShardInfo::getTargetReplicas));
    for (ShardId shardId : sortHeaviestFirst(dimensions)) {
      Stream<Candidate> candidates =
          MovePlan.listMovableReplicas(plan.getShard(shardId)).stream()
              .flatMap(
                  sourceId ->
                      plan.streamDestinations(shardId)
                          .filter(id -> plan.computeRackGain(shardId, sourceId, id) >= 0)
                          .map(id -> rateMove(dimensions, shardId, sourceId, id)));
      applyBestMove(
          dimensions,
          shardId,
          candidates,
          move -> plan.replaceReplica(shardId, move.sourceId(), move.destinationId()));
    }
  }

  void planLeaderMoves() {
    List<Dimension> dimensions =
        List.of(
            new Dimension(
                ShardLoad::bytesPerSecond, _ -> 1, shard -> List.of(shard.getPreferredLeaderId())));
    for (ShardId shardId : sortHeaviestFirst(dimensions)) {
      ShardInfo shard = plan.getShard(shardId);
      if (MovePlan.isSettled(shard)) {
        Stream<Candidate> candidates =
            shard.replicas().stream()
                .map(id -> rateMove(dimensions, shardId, shard.getPreferredLeaderId(), id));
        applyBestMove(
            dimensions,
            shardId,
            candidates,
            move -> plan.setPreferredLeader(shardId, move.destinationId()));
      }
    }
  }

  private List<ShardId> sortHeaviestFirst(List<Dimension> dimensions) {
    return shardIds.stream()
        .filter(id -> MovePlanner.isMovable(requireNonNull(metadata.getStream(id.streamId()))))
        .sorted(Comparator.comparingDouble(id -> -sumWeights(dimensions, id)))
        .toList();
  }

  private static Candidate rateMove(
      List<Dimension> dimensions, ShardId shardId, int sourceId, int destinationId) {
    return new Candidate(
        sourceId,
        destinationId,
        dimensions.stream()
            .mapToDouble(each -> each.computeGain(shardId, sourceId, destinationId))
            .sum());
  }

  private static void applyBestMove(
      List<Dimension> dimensions,
      ShardId shardId,
      Stream<Candidate> candidates,
      Predicate<Candidate> planMove) {
    candidates
        .max(Comparator.comparingDouble(Candidate::gain))
        .filter(
            move ->
                move.gain() > TOLERANCE * sumWeights(dimensions, shardId) && planMove.test(move))
        .ifPresent(
            move ->
                dimensions.forEach(
                    each -> each.transferShard(shardId, move.sourceId(), move.destinationId())));
  }

  private static double sumWeights(List<Dimension> dimensions, ShardId shardId) {
    return dimensions.stream().mapToDouble(dimension -> dimension.getWeight(shardId)).sum();
  }
}
