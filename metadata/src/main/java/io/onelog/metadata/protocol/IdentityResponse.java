package io.onelog.metadata.protocol;

import io.onelog.core.HostPort;
import io.onelog.core.codec.TypeId;
import io.onelog.metadata.VoterSet;
import io.onelog.transport.Message;
import java.util.List;
import java.util.Map;

/**
 * The answer to {@link IdentityRequest}. It needs no consensus leader.
 *
 * @param founders the voter ids, by node id, with which the cluster formed
 * @param voters the newest set that the answering node knows; it may itself have left it
 * @param interruptedNodeIds the nodes with which the asking node may have committed while the
 *     answering process was paused or received only delayed announcements
 * @param acceptedLossNodeIds the nodes of a recent {@link LossAcceptance}
 * @param isrPeers the nodes that share an ISR with the asking node, with their addresses, in the
 *     latest image that the answering node has
 * @param removedNodeIds the removed nodes in that image
 * @param isNodeUnknown whether the controller has no record of the asking node, and the shards have
 *     continued without it
 */
@TypeId(106)
public record IdentityResponse(
    long requestId,
    DiskAnnouncement disks,
    Map<Integer, Long> founders,
    VoterSet voters,
    List<Integer> interruptedNodeIds,
    List<Integer> acceptedLossNodeIds,
    Map<Integer, HostPort> isrPeers,
    List<Integer> removedNodeIds,
    boolean isNodeUnknown)
    implements Message {
  /** Returns 0 if the answering node belongs to no cluster yet. */
  public long getClusterId() {
    return disks.clusterId();
  }
}
