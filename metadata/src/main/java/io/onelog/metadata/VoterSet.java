package io.onelog.metadata;

import io.onelog.core.HostPort;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * The nodes that vote in the controller. While one node joins or leaves, the two lists differ in
 * that node, and the consensus group's configuration may be either.
 *
 * @param version 0 for a configured list, which need not name the actual voters. A cluster forms
 *     with version 1, and each change increases it.
 * @param addresses the cluster address of every node in either list, by ascending id
 */
public record VoterSet(
    long version,
    List<Integer> voterIds,
    List<Integer> targetIds,
    Map<Integer, HostPort> addresses) {
  public static final VoterSet EMPTY = createConfigured(Map.of());

  private static final long FOUNDING_VERSION = 1;

  public VoterSet {
    voterIds = voterIds.stream().sorted().toList();
    targetIds = targetIds.stream().sorted().toList();
    addresses = Collections.unmodifiableMap(new TreeMap<>(addresses));
  }

  public static VoterSet createConfigured(Map<Integer, HostPort> addresses) {
    List<Integer> nodeIds = List.copyOf(addresses.keySet());
    return new VoterSet(0, nodeIds, nodeIds, addresses);
  }

  /** Returns whether more than half of {@code nodeIds} satisfy {@code condition}. */
  public static boolean isMajority(List<Integer> nodeIds, IntPredicate condition) {
    return nodeIds.stream().filter(condition::test).count() > nodeIds.size() / 2;
  }

  /** Returns whether a majority of each list satisfies {@code condition}. */
  public boolean isQuorum(IntPredicate condition) {
    return isMajority(voterIds, condition) && isMajority(targetIds, condition);
  }

  /** Returns these configured voters as those with which a cluster forms. */
  public VoterSet toFounders() {
    return new VoterSet(FOUNDING_VERSION, voterIds, targetIds, addresses);
  }

  /** Returns whether the voters have changed since the cluster formed. */
  public boolean hasChanged() {
    return version > FOUNDING_VERSION;
  }

  /** Returns the nodes in either list, by ascending id. */
  public Set<Integer> getNodeIds() {
    return addresses.keySet();
  }

  /** Returns whether {@code nodeId} is in either list. */
  public boolean contains(int nodeId) {
    return addresses.containsKey(nodeId);
  }

  /** Returns the node that is joining or leaving, or {@link ShardInfo#NO_NODE}. */
  public int getChangingId() {
    return getNodeIds().stream()
        .filter(id -> voterIds.contains(id) != targetIds.contains(id))
        .findFirst()
        .orElse(ShardInfo.NO_NODE);
  }

  /**
   * Returns the next version, in which {@code nodeId} joins or leaves. No other may be changing.
   */
  public VoterSet withChange(int nodeId, HostPort address, boolean isJoining) {
    Map<Integer, HostPort> newAddresses = new TreeMap<>(addresses);
    newAddresses.put(nodeId, address);
    List<Integer> with = List.copyOf(newAddresses.keySet());
    List<Integer> without = with.stream().filter(id -> id != nodeId).toList();
    return new VoterSet(
        version + 1, isJoining ? without : with, isJoining ? with : without, newAddresses);
  }

  /** Returns the next version, in which the target is reached. */
  public VoterSet withChangeCompleted() {
    Map<Integer, HostPort> newAddresses = new TreeMap<>(addresses);
    newAddresses.keySet().retainAll(targetIds);
    return new VoterSet(version + 1, targetIds, targetIds, newAddresses);
  }

  /** Returns the next version, with another address for the member {@code nodeId}. */
  public VoterSet withAddress(int nodeId, HostPort address) {
    Map<Integer, HostPort> newAddresses = new TreeMap<>(addresses);
    newAddresses.put(nodeId, address);
    return new VoterSet(version + 1, voterIds, targetIds, newAddresses);
  }
}
