package io.onelog.metadata.identity;

import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.MetadataConfig;
import io.onelog.metadata.protocol.DiskAnnouncement;
import io.onelog.metadata.protocol.DiskState;
import io.onelog.metadata.protocol.DiskVersion;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;

/** What this node has heard of the other nodes' data directories, directly or through others. */
final class DiskWitness {
  private record Contact(DiskState state, List<Integer> awaitedNodeIds, long receivedNanos) {}

  private final EventLoop loop;
  private final long timeoutNanos;
  private final Supplier<DiskIdentity> durableIdentity;
  private final Map<Integer, DiskVersion> versions;
  private final Map<Integer, Contact> contacts = new TreeMap<>();
  private final Set<Integer> excludedNodeIds = new TreeSet<>();
  private final Set<Integer> interruptedNodeIds = new TreeSet<>();
  private long lastActiveNanos;

  /** A node that has witnessed a later generation of this one was running after the last pause. */
  private long pausedGeneration;

  DiskWitness(EventLoop loop, MetadataConfig config, Supplier<DiskIdentity> durableIdentity) {
    this.loop = loop;
    this.timeoutNanos = config.failureTimeout().toNanos();
    this.durableIdentity = durableIdentity;
    this.versions = new TreeMap<>(durableIdentity.get().evidence().witnessedVersions());
    this.lastActiveNanos = loop.getMonotonicNanos();
    loop.schedulePeriodic(config.heartbeatInterval(), this::detectOwnPause);
  }

  /** Returns a new map with the latest version of each other node. */
  Map<Integer, DiskVersion> copyVersions() {
    return new TreeMap<>(versions);
  }

  /** Records that the unverified node {@code senderId} is running. */
  void recordRequest(int senderId, List<Integer> awaitedNodeIds) {
    recordContact(senderId, DiskState.UNVERIFIED, awaitedNodeIds);
  }

  /**
   * Excludes {@code senderId} if its history conflicts with this node's, and otherwise readmits it.
   */
  void compareHistories(int senderId, DiskAnnouncement announcement) {
    recordContact(senderId, announcement.state(), getAwaitedNodeIds(senderId));
    if (announcement.state() == DiskState.DIVERGED || hasConflict(announcement.versions())) {
      excludedNodeIds.add(senderId);
    } else {
      excludedNodeIds.remove(senderId);
    }
  }

  /**
   * Adopts the later versions of a verified node that is not excluded. Those of an unverified node
   * must not be adopted, or it would vouch for itself through this one.
   */
  void mergeVersions(int senderId, Map<Integer, DiskVersion> announced) {
    int localNodeId = durableIdentity.get().nodeId();
    long minRecentGeneration = durableIdentity.get().evidence().minVouchingGeneration();
    announced.forEach(
        (nodeId, version) -> {
          if (nodeId != localNodeId) {
            versions.merge(
                nodeId,
                version,
                (known, other) -> other.generation() > known.generation() ? other : known);
          } else if (version.generation() < minRecentGeneration) {
            // The announcement is delayed, so those that followed it may never arrive.
            interruptedNodeIds.add(senderId);
          } else if (version.generation() > pausedGeneration) {
            interruptedNodeIds.remove(senderId);
          }
        });
  }

  boolean isExcluded(int nodeId) {
    return !excludedNodeIds.isEmpty() && excludedNodeIds.contains(nodeId);
  }

  /** Returns whether {@code nodeId} has another history, and has not given that history up. */
  boolean isInConflictWith(int nodeId) {
    Contact contact = contacts.get(nodeId);
    return isExcluded(nodeId) && contact != null && contact.state() != DiskState.DIVERGED;
  }

  List<Integer> listExcludedNodeIds() {
    return List.copyOf(excludedNodeIds);
  }

  /** Returns the nodes that may have committed unnoticed, during a pause or a delay. */
  List<Integer> listInterruptedNodeIds() {
    return List.copyOf(interruptedNodeIds);
  }

  List<Integer> listResponsiveNodeIds() {
    return contacts.keySet().stream().filter(id -> isResponsive(id) && !isExcluded(id)).toList();
  }

  boolean isResponsive(int nodeId) {
    Contact contact = contacts.get(nodeId);
    return contact != null && loop.getMonotonicNanos() - contact.receivedNanos() < timeoutNanos;
  }

  /** Returns whether a process of {@code nodeId} runs, and may still register with its votes. */
  boolean isStarting(int nodeId) {
    Contact contact = contacts.get(nodeId);
    return contact != null
        && isResponsive(nodeId)
        && switch (contact.state()) {
          case UNVERIFIED, VOUCHED, VERIFIED -> true;
          case REPLACED, REGISTERED, DIVERGED -> false;
        };
  }

  /** Returns a new map from each waiting node to the nodes for which it waits. */
  Map<Integer, List<Integer>> collectAwaitedNodeIds() {
    Map<Integer, List<Integer>> awaited = new TreeMap<>();
    contacts.keySet().forEach(nodeId -> awaited.put(nodeId, getAwaitedNodeIds(nodeId)));
    awaited.values().removeIf(List::isEmpty);
    return awaited;
  }

  private List<Integer> getAwaitedNodeIds(int nodeId) {
    Contact contact = contacts.get(nodeId);
    return contact != null
            && isResponsive(nodeId)
            && (contact.state() == DiskState.UNVERIFIED || contact.state() == DiskState.VOUCHED)
        ? contact.awaitedNodeIds()
        : List.of();
  }

  private void recordContact(int nodeId, DiskState state, List<Integer> awaitedNodeIds) {
    detectOwnPause();
    contacts.put(nodeId, new Contact(state, awaitedNodeIds, lastActiveNanos));
  }

  private boolean hasConflict(Map<Integer, DiskVersion> announced) {
    DiskIdentity identity = durableIdentity.get();
    for (Map.Entry<Integer, DiskVersion> entry : announced.entrySet()) {
      DiskVersion known =
          entry.getKey() == identity.nodeId() ? identity.version() : versions.get(entry.getKey());
      if (known != null && known.conflictsWith(entry.getValue())) {
        return true;
      }
    }
    return false;
  }

  private void detectOwnPause() {
    long nowNanos = loop.getMonotonicNanos();
    if (nowNanos - lastActiveNanos > timeoutNanos) {
      pausedGeneration = durableIdentity.get().generation();
      contacts.forEach(
          (nodeId, contact) -> {
            if (lastActiveNanos - contact.receivedNanos() < timeoutNanos) {
              interruptedNodeIds.add(nodeId);
            }
          });
    }
    lastActiveNanos = nowNanos;
  }
}
