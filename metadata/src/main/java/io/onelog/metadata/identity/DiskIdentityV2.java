package io.onelog.metadata.identity;

import io.onelog.metadata.VoterSet;
import io.onelog.metadata.protocol.DiskVersion;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The identity file of release 0.1.0, which is only read. */
record DiskIdentityV2(
    int nodeId,
    long clusterId,
    long diskId,
    long voterId,
    long generation,
    long consensusIndex,
    Map<Integer, Long> founders,
    Map<Integer, Long> witnessedGenerations,
    VoterSet voters) {
  static final int FORMAT_VERSION = 2;

  /** The most by which a voter's file lagged a node that stopped at the same time. */
  private static final int MAX_WITNESS_LAG_GENERATIONS = 2;

  static final long UNKNOWN_VOTER_ID = 0;

  DiskIdentity toCurrentFormat() {
    Map<Integer, DiskVersion> versions = new TreeMap<>();
    witnessedGenerations.forEach(
        (id, witnessed) ->
            versions.put(id, new DiskVersion(UNKNOWN_VOTER_ID, witnessed, List.of())));
    versions.remove(nodeId);
    return new DiskIdentity(
        nodeId,
        clusterId,
        founders,
        diskId,
        new DiskVersion(voterId, generation, List.of()),
        consensusIndex,
        new DiskIdentity.Evidence(
            generation - MAX_WITNESS_LAG_GENERATIONS,
            0,
            versions,
            voters,
            Map.of(),
            false,
            false,
            0,
            false,
            Map.of()));
  }
}
