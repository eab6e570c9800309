package io.onelog.metadata.consensus;

import io.onelog.core.codec.ProtocolConstant;
import java.io.IOException;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One voter's handle on the controller's replicated log. All methods and callbacks run on the main
 * loop, and no callback runs inside a method.
 */
public interface ConsensusLog {
  /** The largest entry that {@link #append} accepts. */
  @ProtocolConstant int MAX_ENTRY_BYTES = 3 << 20;

  /**
   * Who this voter is.
   *
   * @param voterId names this voter's stored votes and log. A node that may have lost any of them
   *     takes a new id, which has no vote until {@link #ensureVoter} has admitted it.
   * @param founders the voter ids, by node id, with which the cluster formed
   * @param minimumIndex an index that this voter has applied before; a stored log that ends earlier
   *     is damaged
   * @param minimumTerm the least term in which a voter with a stored log resumes
   * @param isNew whether the node has joined the cluster in this boot, and so has lost no entry
   */
  record Membership(
      long clusterId,
      long voterId,
      Map<Integer, Long> founders,
      long minimumIndex,
      long minimumTerm,
      boolean isNew) {}

  /** The replicated state machine. */
  interface Listener {
    /**
     * {@link #open} has found no damage. If the disk is not writable, the voter starts once it is.
     * May be repeated.
     */
    void onOpened();

    /** Delivers committed entries in order. Indexes are positive and may have gaps. */
    void onCommitted(long index, byte[] entry);

    /** Delivers the state up to {@code index}, in place of its entries. */
    void onSnapshot(long index, byte[] snapshot);

    /**
     * Does the costly part of {@link #onSnapshot} on any thread, and returns the rest for the main
     * loop.
     */
    default Runnable decodeSnapshot(long index, byte[] snapshot) {
      return () -> onSnapshot(index, snapshot);
    }

    /** Returns an encoder of the current state that any thread may run later. */
    Supplier<byte[]> captureSnapshot();

    /** This voter leads, and every entry of earlier terms has been delivered. */
    void onLeadershipAcquired(long term);

    /** This voter no longer leads. Its undelivered entries may or may not commit. */
    void onLeadershipLost();

    /** The voter has stopped or failed to start because of {@code failure}; null once it runs. */
    void onFailureChanged(@Nullable String failure);

    /**
     * The voter fails to start although the disk is writable. The log retries and repeats this call
     * until it succeeds, or until {@link #retireVoter}.
     */
    void onStorageDamaged();

    /**
     * The leader lacks an entry that this voter knows to be committed, and keeps. May be repeated.
     */
    void onLogDiverged(String reason);
  }

  /** Starts this voter. It delivers the latest snapshot, if any, and then the later entries. */
  void open(Membership membership, Listener listener);

  /** Tries to commit {@code entry}. A failure is silent, so callers repeat what they do not see. */
  void append(byte[] entry);

  /**
   * On the leader, makes {@code voterId} the voter of {@code nodeId}: it first catches up without a
   * vote, then replaces the node's previous id, if any. Does nothing if that is done or under way.
   *
   * @return whether {@code voterId} has its vote
   */
  boolean ensureVoter(int nodeId, long voterId);

  /** On the leader, asks the voter of {@code nodeId} to take over. A failure is silent. */
  void transferLeadership(int nodeId);

  /** On the leader, returns whether its flushes keep lagging behind a majority of followers. */
  boolean isDiskSlow();

  /**
   * On the leader, takes the vote from {@code nodeId}, or transfers the leadership if that is the
   * leader's own node. Does nothing if that is done or under way.
   *
   * @return whether every entry that is appended from now on follows a configuration without it
   */
  boolean ensureNonVoter(int nodeId);

  /**
   * Makes this voter the only one, without a quorum, so that it can admit the others. Entries that
   * it lacks are lost. Does nothing if that is done, and a failure is silent.
   */
  void forceSoleVoter();

  /**
   * Passes the latest snapshot that {@code voterId} has stored, if any, and each later entry with
   * its index. Unlike the other methods, it blocks and may run on any thread.
   */
  void replayStoredLog(
      long voterId, Consumer<byte[]> snapshotHandler, ObjLongConsumer<byte[]> entryHandler)
      throws IOException;

  /** Stops this voter, which has lost its vote, until {@link #open} with a new id. */
  void retireVoter();

  /** Stops this voter. */
  void close();
}
