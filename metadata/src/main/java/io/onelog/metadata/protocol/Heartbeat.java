package io.onelog.metadata.protocol;

import io.onelog.core.codec.TypeId;
import io.onelog.transport.GatewayMessage;

/**
 * Sent by every node to every voter, so that a new leader already knows who is alive. The leader
 * answers with a {@link MetadataUpdate}.
 *
 * @param clusterId 0 if the node has no disk and has not yet heard from the controller
 * @param bootId the random id of the sending process
 * @param needsGroups whether updates must include consumer groups
 * @param needsSnapshot whether the node lacks the base of the deltas that it is being sent
 * @param voterId the node's identity in the consensus group; 0 if it lacks the controller role
 * @param votersVersion the version of the newest voter set that the node knows
 * @param sentAtNanos the sender's monotonic time
 * @param isLossAccepted whether the node votes after an accepted loss, so the log may have gone
 *     back
 */
@TypeId(100)
public record Heartbeat(
    long clusterId,
    long bootId,
    boolean needsGroups,
    boolean needsSnapshot,
    long voterId,
    long votersVersion,
    long sentAtNanos,
    boolean isLossAccepted)
    implements GatewayMessage {
  /** Returns whether the sender has neither the storage nor the controller role. */
  public boolean isGatewayOnly() {
    return !needsGroups && voterId == 0;
  }

  @Override
  public boolean isAllowedFromGateway(int senderId) {
    return isGatewayOnly() && !isLossAccepted;
  }

  @Override
  public boolean isForwardable() {
    return isGatewayOnly() && !needsSnapshot;
  }
}
