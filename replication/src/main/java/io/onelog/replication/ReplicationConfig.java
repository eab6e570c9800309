package io.onelog.replication;

import java.time.Duration;

/**
 * The limits and timeouts of replication. No timeout affects safety.
 *
 * @param groupCommitInterval the time between the commit rounds of a busy node; a lightly loaded
 *     node commits at once
 * @param maxFlushDeferral the greatest time for which a busy node defers a flush
 * @param roundTokenInterval the time in which a node gains one token, of which each round and
 *     request takes one; a node without tokens is busy
 * @param limits the sizes of messages, windows and snapshot intervals
 * @param timeouts the durations of failure detection and maintenance
 * @param scrub the rate of the background verification of stored entries
 */
public record ReplicationConfig(
    Duration groupCommitInterval,
    Duration maxFlushDeferral,
    Duration roundTokenInterval,
    Limits limits,
    Timeouts timeouts,
    Scrub scrub) {
  private static final int KIB = 1024;
  private static final int MIB = 1024 * KIB;

  public static final ReplicationConfig DEFAULT =
      new ReplicationConfig(
          Duration.ofNanos(1_250_000),
          Duration.ofMillis(10),
          // One closed-loop client never needs more than these 2,500 tokens a second.
          Duration.ofNanos(400_000),
          new Limits(MIB, 32 * MIB, 8 * MIB, 256, 2 * MIB, 256 * KIB, 4, 16 * MIB),
          new Timeouts(
              Duration.ofMillis(100),
              Duration.ofMillis(20),
              Duration.ofSeconds(1),
              Duration.ofSeconds(10),
              Duration.ofSeconds(3),
              Duration.ofSeconds(2),
              Duration.ofSeconds(5),
              Duration.ofSeconds(5)),
          new Scrub(MIB, Duration.ofHours(1), Duration.ofDays(1)));

  /** Sizes for tests and simulation, which reach every limit quickly. */
  public static final ReplicationConfig SMALL =
      DEFAULT.withLimits(new Limits(8 * KIB, 64 * KIB, 32 * KIB, 8, 8 * KIB, 2 * KIB, 2, 8 * KIB));

  /**
   * Sizes. One entry may exceed each of the byte limits.
   *
   * @param frameBytes the size at which a frame is sent and the next one begins
   * @param peerWindowBytes the entries on the live lane that one node has yet to make durable
   * @param uncommittedBytes the uncommitted entries above which a shard is not writable
   * @param liveLagEntries the lag up to which a follower outside the ISR uses the live lane
   * @param chunkBytes the size of one read for catch-up, replay or repair, and of a snapshot chunk
   * @param bulkWriteBytes the chunk size from which a follower bypasses its write-ahead log
   * @param transfersPerPeer the chunks that may be in flight to one node
   * @param snapshotIntervalBytes the log growth that makes a snapshot due, which bounds replay
   */
  public record Limits(
      int frameBytes,
      int peerWindowBytes,
      int uncommittedBytes,
      int liveLagEntries,
      int chunkBytes,
      int bulkWriteBytes,
      int transfersPerPeer,
      int snapshotIntervalBytes) {}

  /**
   * Durations.
   *
   * @param tickInterval the resolution of the timeouts below, and the interval between probes
   * @param commitPropagationDelay a new commit index waits one to two times this long for an entry
   *     to carry it
   * @param responseTimeout how long a peer may take to answer; also the limit of a handover, and
   *     how long a leader that cannot commit waits before it resigns
   * @param transferTimeout how long a follower may take to store a chunk, which waits behind its
   *     live writes; also how long a disk read may take before the node's leaders resign
   * @param maxLag the lag at which a follower leaves the ISR, or a leader resigns
   * @param admissionDelay how long a follower tracks the log's end before it joins the ISR
   * @param preferredLeaderDelay how long the preferred replica tracks it before it leads again
   * @param retentionInterval the time between retention checks
   */
  public record Timeouts(
      Duration tickInterval,
      Duration commitPropagationDelay,
      Duration responseTimeout,
      Duration transferTimeout,
      Duration maxLag,
      Duration admissionDelay,
      Duration preferredLeaderDelay,
      Duration retentionInterval) {}

  /**
   * Background verification. The first pass begins when the node starts.
   *
   * @param readBytes the size of a read, of which there is one per tick
   * @param passDelay the time between the end of one pass over all replicas and the next pass
   * @param maxPassDuration a node that would need longer for a pass makes further reads in each
   *     tick
   */
  public record Scrub(int readBytes, Duration passDelay, Duration maxPassDuration) {}

  public ReplicationConfig withLimits(Limits newLimits) {
    return new ReplicationConfig(
        groupCommitInterval, maxFlushDeferral, roundTokenInterval, newLimits, timeouts, scrub);
  }
}
