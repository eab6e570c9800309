package io.onelog.metadata;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.core.time.ElapsedTimeline;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's voters, and what operators and the controller have decided about its nodes.
 *
 * @param drainingIds the nodes that give up their replicas and devices, and get no new ones
 * @param releasedIds the draining nodes that have reported that they hold no device
 * @param removedIds the nodes that have been removed. Their ids are never accepted again.
 * @param isBalancing whether the controller evens out replicas and leaders by itself
 * @param demotions by the id of each slow node
 * @param replacements by the id of each node whose replicas are being rebuilt on others
 * @param loadProfile null while all streams are balanced by counts
 * @param timeline a copy for nodes that have all lost theirs; null before the first step or
 *     downtime
 * @param isRestoring whether the cluster still awaits the users, streams and groups of a backup
 */
public record ClusterMembership(
    VoterSet voters,
    List<Integer> drainingIds,
    List<Integer> releasedIds,
    List<Integer> removedIds,
    boolean isBalancing,
    UpgradeState upgrade,
    ReplicationFactor replicationFactor,
    @Since(ClusterVersion.V2) Map<Integer, StopLease> stopLeases,
    @Since(ClusterVersion.V3) Map<Integer, Demotion> demotions,
    @Since(ClusterVersion.V3) Map<Integer, NodeReplacement> replacements,
    @Since(ClusterVersion.V3) @Nullable LoadProfile loadProfile,
    @Since(ClusterVersion.V3) @Nullable ElapsedTimeline timeline,
    @Since(ClusterVersion.V4) boolean isRestoring) {
  public static final ClusterMembership EMPTY =
      new ClusterMembership(
          VoterSet.EMPTY,
          List.of(),
          List.of(),
          List.of(),
          true,
          UpgradeState.ofActiveVersion(ClusterVersion.OLDEST.getNumber()),
          ReplicationFactor.UNKNOWN,
          Map.of(),
          Map.of(),
          Map.of(),
          null,
          null,
          false);

  public ClusterMembership {
    drainingIds = List.copyOf(drainingIds);
    releasedIds = List.copyOf(releasedIds);
    removedIds = List.copyOf(removedIds);
    stopLeases = Collections.unmodifiableMap(new TreeMap<>(stopLeases));
    demotions = Collections.unmodifiableMap(new TreeMap<>(demotions));
    replacements = Collections.unmodifiableMap(new TreeMap<>(replacements));
  }

  public boolean isDraining(int nodeId) {
    return drainingIds.contains(nodeId);
  }

  public boolean hasReleasedDevices(int nodeId) {
    return releasedIds.contains(nodeId);
  }

  public boolean hasStopLease(int nodeId) {
    return stopLeases.containsKey(nodeId);
  }

  public boolean isRemoved(int nodeId) {
    return removedIds.contains(nodeId);
  }

  public boolean isDemoted(int nodeId) {
    return demotions.containsKey(nodeId);
  }

  /** Returns whether all replicas of {@code nodeId} are due to be rebuilt on other nodes. */
  public boolean isReplacing(int nodeId) {
    NodeReplacement replacement = replacements.get(nodeId);
    return replacement != null && replacement.isOverdue();
  }

  public ClusterMembership withVoters(VoterSet newVoters) {
    return createCopy(copy -> copy.voters = newVoters);
  }

  public ClusterMembership withReplicationFactor(ReplicationFactor factor) {
    return createCopy(copy -> copy.replicationFactor = factor);
  }

  public ClusterMembership withDraining(int nodeId, boolean isDraining) {
    return createCopy(
        copy -> {
          copy.drainingIds =
              isDraining ? addId(drainingIds, nodeId) : removeId(drainingIds, nodeId);
          copy.releasedIds = isDraining ? releasedIds : removeId(releasedIds, nodeId);
        });
  }

  public ClusterMembership withDevicesReleased(int nodeId) {
    return createCopy(copy -> copy.releasedIds = addId(releasedIds, nodeId));
  }

  public ClusterMembership withRemoved(int nodeId) {
    return withDraining(nodeId, false)
        .withDemotion(nodeId, null)
        .withReplacement(nodeId, null)
        .createCopy(copy -> copy.removedIds = addId(removedIds, nodeId));
  }

  public ClusterMembership withBalancing(boolean isEnabled) {
    return createCopy(copy -> copy.isBalancing = isEnabled);
  }

  /** Keeps a timeline of a later generation than {@code newTimeline}. */
  public ClusterMembership withTimeline(ElapsedTimeline newTimeline) {
    return timeline != null && timeline.generation() > newTimeline.generation()
        ? this
        : createCopy(copy -> copy.timeline = newTimeline);
  }

  public ClusterMembership withUpgrade(UpgradeState newUpgrade) {
    return createCopy(copy -> copy.upgrade = newUpgrade);
  }

  /** A null {@code lease} ends that of {@code nodeId}. */
  public ClusterMembership withStopLease(int nodeId, @Nullable StopLease lease) {
    return createCopy(copy -> copy.stopLeases = replaceValue(stopLeases, nodeId, lease));
  }

  /** A null {@code demotion} ends that of {@code nodeId}. */
  public ClusterMembership withDemotion(int nodeId, @Nullable Demotion demotion) {
    return createCopy(copy -> copy.demotions = replaceValue(demotions, nodeId, demotion));
  }

  /** A null {@code replacement} ends that of {@code nodeId}. */
  public ClusterMembership withReplacement(int nodeId, @Nullable NodeReplacement replacement) {
    return createCopy(copy -> copy.replacements = replaceValue(replacements, nodeId, replacement));
  }

  public ClusterMembership withLoadProfile(@Nullable LoadProfile profile) {
    return createCopy(copy -> copy.loadProfile = profile);
  }

  public ClusterMembership withRestoring(boolean isAwaitingBackup) {
    return createCopy(copy -> copy.isRestoring = isAwaitingBackup);
  }

  private ClusterMembership createCopy(Consumer<MutableCopy> change) {
    MutableCopy copy = new MutableCopy(this);
    change.accept(copy);
    return new ClusterMembership(
        copy.voters,
        copy.drainingIds,
        copy.releasedIds,
        copy.removedIds,
        copy.isBalancing,
        copy.upgrade,
        copy.replicationFactor,
        copy.stopLeases,
        copy.demotions,
        copy.replacements,
        copy.loadProfile,
        copy.timeline,
        copy.isRestoring);
  }

  private static final class MutableCopy {
    VoterSet voters;
    List<Integer> drainingIds;
    List<Integer> releasedIds;
    List<Integer> removedIds;
    boolean isBalancing;
    UpgradeState upgrade;
    ReplicationFactor replicationFactor;
    Map<Integer, StopLease> stopLeases;
    Map<Integer, Demotion> demotions;
    Map<Integer, NodeReplacement> replacements;
    @Nullable LoadProfile loadProfile;
    @Nullable ElapsedTimeline timeline;
    boolean isRestoring;

    MutableCopy(ClusterMembership original) {
      voters = original.voters;
      drainingIds = original.drainingIds;
      releasedIds = original.releasedIds;
      removedIds = original.removedIds;
      isBalancing = original.isBalancing;
      upgrade = original.upgrade;
      replicationFactor = original.replicationFactor;
      stopLeases = original.stopLeases;
      demotions = original.demotions;
      replacements = original.replacements;
      loadProfile = original.loadProfile;
      timeline = original.timeline;
      isRestoring = original.isRestoring;
    }
  }

  private static <T> Map<Integer, T> replaceValue(
      Map<Integer, T> values, int nodeId, @Nullable T value) {
    Map<Integer, T> changed = new TreeMap<>(values);
    changed.compute(nodeId, (_, _) -> value);
    return changed;
  }

  private static List<Integer> addId(List<Integer> nodeIds, int nodeId) {
    return Stream.concat(nodeIds.stream(), Stream.of(nodeId)).distinct().sorted().toList();
  }

  private static List<Integer> removeId(List<Integer> nodeIds, int nodeId) {
    return nodeIds.stream().filter(id -> id != nodeId).toList();
  }
}
