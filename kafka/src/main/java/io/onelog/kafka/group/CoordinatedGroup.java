package io.onelog.kafka.group;

import io.onelog.metadata.GroupMembership;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** A group in its coordinator's memory, under either membership protocol. */
sealed interface CoordinatedGroup permits ClassicGroup, ConsumerGroup {
  GroupState getState();

  GroupMembership getMembership();

  /**
   * Returns the subscribed topics that the members may read, or null if their subscriptions are
   * opaque.
   */
  @Nullable Set<String> listSubscribedTopics();

  /** Returns whether this object must be replaced by one loaded from the controller's state. */
  boolean isStale();

  /** Returns whether this object holds nothing that the controller does not. */
  boolean isUnused();

  boolean isSaving();

  /** Returns the estimated heap of the members beyond what the controller has saved. */
  long measureUnsavedBytes();

  /** Checks that the sender of {@code body} may commit offsets. */
  Errors checkCommit(OffsetCommitRequestData body);

  /** Returns the generation with which the controller fences a commit that has been checked. */
  int getCommitGeneration(OffsetCommitRequestData body);

  /** Removes a member. An administrator names a static member by {@code instanceId} alone. */
  Errors leave(String memberId, @Nullable String instanceId);

  /** Must follow the calls of {@link #leave} for one request, in the same task. */
  void completeLeaves();

  /** Gives {@code callback} the outcome of the saves that have been requested, possibly at once. */
  void awaitSaves(Consumer<Errors> callback);

  void checkTimeouts();

  /** Restarts every session timeout, after a period in which heartbeats could not arrive here. */
  void extendSessions();

  /** Answers every request that awaits a response with {@code error}. */
  void failRequests(Errors error);
}
