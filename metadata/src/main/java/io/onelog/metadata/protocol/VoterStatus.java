package io.onelog.metadata.protocol;

import org.jspecify.annotations.Nullable;

/**
 * What a node's voter can contribute to the controller's quorum.
 *
 * @param appliedIndex an index that its voter id has applied; 0 while its log is empty
 * @param logFailure why its consensus log is not running, or null
 * @param isControllerReachable whether the node has registered, and hears the controller's leader
 */
public record VoterStatus(
    long appliedIndex, @Nullable String logFailure, boolean isControllerReachable) {
  public static final VoterStatus UNKNOWN = new VoterStatus(0, null, false);

  public boolean hasUsableLog() {
    return appliedIndex > 0 && logFailure == null;
  }

  public boolean isFollowingLeader() {
    return hasUsableLog() && isControllerReachable;
  }
}
