package io.onelog.metadata.state;

import io.onelog.metadata.CommandResult;
import java.util.List;

/**
 * What the controller remembers of a node's registered process, to apply each batch once.
 *
 * @param diskId the disk with which the process registered; 0 if it has none
 */
record NodeSession(long bootId, long diskId, AppliedBatch clusterBatch, AppliedBatch groupBatch) {

  /** The last batch of one lane. */
  record AppliedBatch(long sequence, List<CommandResult> results) {
    static final AppliedBatch NONE = new AppliedBatch(0, List.of());
  }

  AppliedBatch getLastBatch(CommandLane lane) {
    return lane == CommandLane.CLUSTER ? clusterBatch : groupBatch;
  }

  NodeSession withLastBatch(CommandLane lane, AppliedBatch batch) {
    return lane == CommandLane.CLUSTER
        ? new NodeSession(bootId, diskId, batch, groupBatch)
        : new NodeSession(bootId, diskId, clusterBatch, batch);
  }
}
