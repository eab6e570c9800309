package io.onelog.metadata.identity;

import static java.util.Objects.requireNonNull;

import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.MetadataConfig;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.VoterSet;
import io.onelog.metadata.protocol.DiskAnnouncement;
import io.onelog.metadata.protocol.DiskState;
import io.onelog.metadata.protocol.DiskVersion;
import io.onelog.metadata.protocol.IdentityRequest;
import io.onelog.metadata.protocol.VoterStatus;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What this node has heard of the other nodes' data directories, directly or through others. */
final class DiskWitness {
  static final Set<DiskState> UNVERIFIED_STATES =
      Set.of(DiskState.UNVERIFIED, DiskState.REFUTED, DiskState.VOUCHED, DiskState.RESTORED);

  private record Contact(
      DiskState state,
      VoterStatus voter,
      List<Integer> awaitedNodeIds,
      @Nullable NodeDescriptor logHolder,
      long receivedNanos) {}

  private final EventLoop loop;
  private final long timeoutNanos;
  private final Supplier<DiskIdentity> durableIdentity;
  private final Map<Integer, DiskVersion> versions;
  private final Map<Integer, Contact> contacts = new TreeMap<>();
  private final Set<Integer> excludedNodeIds = new TreeSet<>();

  /** The last generation at which each node was heard to run on without writing its identity. */
  private final Map<Integer, Long> stalledGenerations;

  /** This node's generation as each other node last announced it. */
  private final Map<Integer, Long> echoedGenerations = new TreeMap<>();

  /** This node's generation at the latest pause or delay that may have hidden each other node. */
  private final Map<Integer, Long> interruptionGenerations = new TreeMap<>();

  private final long bootGeneration;
  private long lastActiveNanos;

  DiskWitness(EventLoop loop, MetadataConfig config, Supplier<DiskIdentity> durableIdentity) {
    this.loop = loop;
    this.timeoutNanos = config.failureTimeout().toNanos();
    this.durableIdentity = durableIdentity;
    this.versions = new TreeMap<>(durableIdentity.get().evidence().witnessedVersions());
    this.versions.remove(durableIdentity.get().nodeId());
    this.stalledGenerations = new TreeMap<>(durableIdentity.get().evidence().stalledGenerations());
    this.bootGeneration = durableIdentity.get().generation();
    this.lastActiveNanos = loop.getMonotonicNanos();
    loop.schedulePeriodic(config.heartbeatInterval(), this::detectOwnPause);
  }

  /** Returns a new map with the latest version of each other node. */
  Map<Integer, DiskVersion> copyVersions() {
    return new TreeMap<>(versions);
  }

  Map<Integer, Long> copyStalledGenerations() {
    return new TreeMap<>(stalledGenerations);
  }

  /** Records that the unverified node {@code senderId} is running. */
  void recordRequest(int senderId, IdentityRequest request) {
    recordContact(
        senderId,
        request.state(),
        VoterStatus.UNKNOWN,
        request.awaitedNodeIds(),
        request.clusterId() == durableIdentity.get().clusterId() ? request.logHolder() : null);
  }

  /**
   * Excludes {@code senderId} if its history conflicts with this node's, and otherwise readmits it.
   */
  void compareHistories(int senderId, DiskAnnouncement announcement) {
    recordContact(
        senderId,
        announcement.state(),
        announcement.voter(),
        getAwaitedNodeIds(senderId),
        announcement.logHolder());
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
  void mergeVersions(int senderId, DiskAnnouncement announcement) {
    Map<Integer, DiskVersion> announced = announcement.versions();
    if (announcement.isStalled()) {
      stalledGenerations.put(senderId, requireNonNull(announced.get(senderId)).generation());
    }
    DiskIdentity identity = durableIdentity.get();
    announced.forEach(
        (nodeId, version) -> {
          if (nodeId != identity.nodeId()) {
            adoptVersion(nodeId, version);
            return;
          }
          echoedGenerations.merge(senderId, version.generation(), Math::max);
          if (version.generation() < identity.evidence().minVouchingGeneration()) {
            // The announcement is delayed, so those that followed it may never arrive.
            interruptionGenerations.put(senderId, identity.generation());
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

  /**
   * Returns the nodes with which {@code subjectId} may have committed unnoticed: a pause or a delay
   * has hidden one of the two, and neither has been heard since, or the subject's latest generation
   * has stalled.
   */
  List<Integer> listInterruptedNodeIds(int subjectId) {
    DiskVersion version = versions.get(subjectId);
    boolean isStalled =
        version != null && version.generation() == stalledGenerations.getOrDefault(subjectId, -1L);
    return versions.keySet().stream()
        .filter(
            id ->
                isStalled
                    || isUnheardSinceInterruption(id, subjectId)
                    || isUnheardSinceInterruption(subjectId, id))
        .toList();
  }

  List<Integer> listResponsiveNodeIds() {
    return contacts.keySet().stream().filter(id -> isResponsive(id) && !isExcluded(id)).toList();
  }

  List<NodeDescriptor> listLogHolders() {
    return listResponsiveNodeIds().stream()
        .flatMap(id -> Stream.ofNullable(requireNonNull(contacts.get(id)).logHolder()))
        .toList();
  }

  boolean isResponsive(int nodeId) {
    return wasResponsiveAt(nodeId, loop.getMonotonicNanos());
  }

  /** Returns whether a process of {@code nodeId} runs, and may still register with its votes. */
  boolean isStarting(int nodeId) {
    Contact contact = contacts.get(nodeId);
    return contact != null
        && isResponsive(nodeId)
        && switch (contact.state()) {
          case UNVERIFIED, RESTORED, VOUCHED, VERIFIED -> true;
          case REFUTED, REPLACED, REGISTERED, DIVERGED -> false;
        };
  }

  /** Returns whether the other nodes that follow a leader with their logs are a majority. */
  boolean hasQuorumWithoutSelf(VoterSet voters) {
    Map<Integer, VoterStatus> statuses = collectVoterStatuses();
    statuses.values().removeIf(voter -> !voter.isFollowingLeader());
    return VouchingRule.isMajority(voters, statuses::containsKey);
  }

  /** Returns a new map with an entry for each of {@link #listResponsiveNodeIds}. */
  Map<Integer, DiskState> collectStates() {
    return collectContacts(Contact::state);
  }

  /** Returns a new map with an entry for each of {@link #listResponsiveNodeIds}. */
  Map<Integer, VoterStatus> collectVoterStatuses() {
    return collectContacts(Contact::voter);
  }

  /** Returns the state of each responsive node, including the excluded ones. */
  List<DiskState> listAnnouncedStates() {
    return contacts.entrySet().stream()
        .filter(entry -> isResponsive(entry.getKey()))
        .map(entry -> entry.getValue().state())
        .toList();
  }

  private <T> Map<Integer, T> collectContacts(Function<Contact, T> getValue) {
    Map<Integer, T> values = new TreeMap<>();
    listResponsiveNodeIds()
        .forEach(id -> values.put(id, getValue.apply(requireNonNull(contacts.get(id)))));
    return values;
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
    return contact != null && isResponsive(nodeId) && UNVERIFIED_STATES.contains(contact.state())
        ? contact.awaitedNodeIds()
        : List.of();
  }

  /**
   * A relayed version may stem from an interrupted witness. It counts as an interruption, which any
   * announcement of {@code nodeId} within the vouching window has already ended.
   */
  private void adoptVersion(int nodeId, DiskVersion version) {
    DiskVersion known = versions.get(nodeId);
    if (known == null || version.generation() > known.generation()) {
      versions.put(nodeId, version);
      interruptionGenerations.merge(
          nodeId, durableIdentity.get().evidence().minVouchingGeneration() - 1, Math::max);
    }
  }

  private boolean wasResponsiveAt(int nodeId, long timeNanos) {
    Contact contact = contacts.get(nodeId);
    return contact != null && timeNanos - contact.receivedNanos() < timeoutNanos;
  }

  private boolean isUnheardSinceInterruption(int interruptedId, int relayId) {
    Long generation = interruptionGenerations.get(interruptedId);
    return generation != null
        && echoedGenerations.getOrDefault(interruptedId, generation) <= generation
        && echoedGenerations.getOrDefault(relayId, generation) <= generation;
  }

  private void recordContact(
      int nodeId,
      DiskState state,
      VoterStatus voter,
      List<Integer> awaitedNodeIds,
      @Nullable NodeDescriptor logHolder) {
    detectOwnPause();
    contacts.put(nodeId, new Contact(state, voter, awaitedNodeIds, logHolder, lastActiveNanos));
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

  /**
   * A pause hides the nodes that were responsive, and a long one also those that had stopped, since
   * they may have restarted together. A pause before verification equals a later boot.
   */
  private void detectOwnPause() {
    long nowNanos = loop.getMonotonicNanos();
    long pauseNanos = nowNanos - lastActiveNanos;
    long generation = durableIdentity.get().generation();
    boolean coversColdStart = pauseNanos > IdentityVerifier.MIN_COLD_START_DELAY.toNanos();
    if ((pauseNanos > timeoutNanos || coversColdStart) && generation > bootGeneration) {
      for (int nodeId : versions.keySet()) {
        if (coversColdStart || wasResponsiveAt(nodeId, lastActiveNanos)) {
          interruptionGenerations.put(nodeId, generation);
        }
      }
    }
    lastActiveNanos = nowNanos;
  }
}
