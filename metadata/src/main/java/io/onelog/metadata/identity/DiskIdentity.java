package io.onelog.metadata.identity;

import io.onelog.core.HostPort;
import io.onelog.core.codec.AddedIn;
import io.onelog.metadata.VoterSet;
import io.onelog.metadata.protocol.DiskVersion;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * The contents of the identity file.
 *
 * @param clusterId 0 until the node has formed or joined a cluster
 * @param founders the voter ids, by node id, with which the cluster formed
 * @param diskId changes when the directory may have lost anything that the node acknowledged
 * @param consensusIndex an index that the voter id of {@code version} has applied
 */
public record DiskIdentity(
    int nodeId,
    long clusterId,
    Map<Integer, Long> founders,
    long diskId,
    DiskVersion version,
    long consensusIndex,
    Evidence evidence) {
  /**
   * How far a replaced disk moves past the greatest known generation. An unreachable voter may have
   * witnessed a later one, and the new disk must not look older than that.
   */
  private static final long REPLACEMENT_GENERATION_STEP = 1L << 32;

  /**
   * The generations of an incarnation start at its number times this, above any replacement steps.
   */
  private static final long INCARNATION_GENERATION_STEP = 1L << 40;

  /**
   * What the next boot needs to verify this directory and those of other nodes.
   *
   * @param minVouchingGeneration a node vouches for this directory if it has witnessed at least
   *     this generation
   * @param walPosition a position up to which the write-ahead log was durable
   * @param witnessedVersions the latest known version of each other node's directory, and of this
   *     node's while the directory is a known older copy
   * @param voters the newest voter set that the node knew
   * @param isrPeers the nodes with which this one shared an ISR, with their addresses
   * @param isStopPlanned whether the process was stopping gracefully
   * @param isDiverged whether the cluster has abandoned the history in this directory
   * @param walId the write-ahead log to which {@code walPosition} belongs, or 0
   * @param isLossAccepted whether this node continues after an accepted loss or a restore of the
   *     voters, and has not heard a leader since
   * @param stalledGenerations the last generation at which each other node was heard to run on
   *     without writing its identity
   */
  public record Evidence(
      long minVouchingGeneration,
      long walPosition,
      Map<Integer, DiskVersion> witnessedVersions,
      VoterSet voters,
      Map<Integer, HostPort> isrPeers,
      boolean isStopPlanned,
      boolean isDiverged,
      @AddedIn(formatVersion = 4) long walId,
      @AddedIn(formatVersion = 4) boolean isLossAccepted,
      @AddedIn(formatVersion = 4) Map<Integer, Long> stalledGenerations) {}

  static DiskIdentity createEmpty(int nodeId, RandomGenerator random) {
    return new DiskIdentity(
        nodeId,
        0,
        Map.of(),
        createId(random),
        new DiskVersion(createId(random), 0, List.of()),
        0,
        new Evidence(0, 0, Map.of(), VoterSet.EMPTY, Map.of(), false, false, 0, false, Map.of()));
  }

  /** Returns a positive random id. */
  public static long createId(RandomGenerator random) {
    return random.nextLong(1, Long.MAX_VALUE);
  }

  /** Returns this node's identity in the consensus group. */
  public long voterId() {
    return version.voterId();
  }

  long generation() {
    return version.generation();
  }

  boolean hasRegistered() {
    return generation() >= INCARNATION_GENERATION_STEP;
  }

  DiskIdentity withCluster(long newClusterId, Map<Integer, Long> newFounders) {
    return new DiskIdentity(
        nodeId,
        newClusterId,
        new TreeMap<>(newFounders),
        diskId,
        version,
        consensusIndex,
        evidence);
  }

  /** Returns the identity of a boot that continues from {@code baseGeneration}. */
  DiskIdentity withNewRun(long baseGeneration, boolean isConfirmed, RandomGenerator random) {
    return withVersion(version.withRun(random.nextInt(), baseGeneration, isConfirmed));
  }

  DiskIdentity withVersion(DiskVersion newVersion) {
    return withDisk(diskId, newVersion, consensusIndex);
  }

  /**
   * Returns the same generation, with the record that a witness knows the later {@code witnessed}.
   */
  DiskIdentity withRefutation(DiskVersion witnessed) {
    Map<Integer, DiskVersion> versions = new TreeMap<>(evidence.witnessedVersions());
    versions.put(nodeId, witnessed);
    Evidence newEvidence =
        new Evidence(
            evidence.minVouchingGeneration(),
            evidence.walPosition(),
            versions,
            evidence.voters(),
            evidence.isrPeers(),
            evidence.isStopPlanned(),
            evidence.isDiverged(),
            evidence.walId(),
            evidence.isLossAccepted(),
            evidence.stalledGenerations());
    return new DiskIdentity(
        nodeId, clusterId, founders, diskId, version, consensusIndex, newEvidence);
  }

  DiskIdentity withNewDisk(DiskVersion witnessed, RandomGenerator random) {
    long newGeneration = witnessed.generation() + REPLACEMENT_GENERATION_STEP;
    return withDisk(
        createId(random), new DiskVersion(createId(random), newGeneration, witnessed.runs()), 0);
  }

  /**
   * Returns the identity of an older copy that an operator has let keep its vote in the controller.
   * It continues from {@code witnessed}, so only nodes that know a later version conflict with it.
   */
  DiskIdentity withAcceptedRollback(DiskVersion witnessed, RandomGenerator random) {
    DiskVersion continued = new DiskVersion(voterId(), witnessed.generation(), witnessed.runs());
    return withDisk(createId(random), continued, consensusIndex)
        .withNewRun(witnessed.generation(), false, random);
  }

  DiskIdentity withNewVoter(RandomGenerator random) {
    return withDisk(diskId, new DiskVersion(createId(random), generation(), version.runs()), 0);
  }

  /**
   * Returns the next version of the file. A committed {@code incarnation} lifts the generation
   * above those of all earlier disks, including any that the voters who verified this one never
   * heard of.
   */
  DiskIdentity withNextGeneration(long incarnation, long appliedIndex, Evidence newEvidence) {
    long newGeneration = Math.max(generation() + 1, incarnation * INCARNATION_GENERATION_STEP);
    return new DiskIdentity(
        nodeId,
        clusterId,
        founders,
        diskId,
        new DiskVersion(voterId(), newGeneration, version.runs()),
        Math.max(consensusIndex, appliedIndex),
        newEvidence);
  }

  private DiskIdentity withDisk(long newDiskId, DiskVersion newVersion, long newConsensusIndex) {
    return new DiskIdentity(
        nodeId, clusterId, founders, newDiskId, newVersion, newConsensusIndex, evidence);
  }
}
