package io.onelog.metadata.ratis;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.TimeDuration;

/**
 * A voter's election timeouts, which double with each further term that commits nothing. A vote
 * takes three syncs, so no election on slow disks would end within a fixed timeout. Raised timeouts
 * then follow the duration of writes, which delay heartbeats too. Thread-safe.
 */
final class ElectionBackoff implements DivisionProperties {
  /** One split vote does not raise the timeouts. */
  private static final int TERMS_WITHOUT_BACKOFF = 2;

  private static final int MAX_EXPONENT = 4;

  private static final int WRITE_SAMPLE_COUNT = 8;

  private final RaftServer.Division division;
  private final DivisionProperties configured;
  private final long initialTerm;
  private final long[] writeDurationsNanos = new long[WRITE_SAMPLE_COUNT];
  private int nextSampleIndex;
  private volatile int writeMultiplier = 1;

  /**
   * The multiplier of a thread's last minimum. Ratis reads the minimum and then the maximum, and
   * its election thread dies if a commit in between makes the maximum the smaller one.
   */
  @SuppressWarnings("ThreadLocalUsage") // The threads end with the server.
  private final ThreadLocal<Integer> minimumMultiplier = ThreadLocal.withInitial(() -> 1);

  private ElectionBackoff(RaftServer.Division division) {
    this.division = division;
    this.configured = division.properties();
    this.initialTerm = division.getInfo().getCurrentTerm();
  }

  /** Replaces the timeouts of {@code division}, for which Ratis 3.2.2 has no method. */
  static ElectionBackoff installInto(RaftServer.Division division) {
    ElectionBackoff backoff = new ElectionBackoff(division);
    new RatisInternals(division).setProperties(backoff);
    return backoff;
  }

  /** Returns the factor by which the configured timeouts are multiplied. */
  int getMultiplier() {
    TermIndex applied = division.getStateMachine().getLastAppliedTermIndex();
    long progressTerm = Math.max(initialTerm, applied == null ? 0 : applied.getTerm());
    long exponent = division.getInfo().getCurrentTerm() - progressTerm - TERMS_WITHOUT_BACKOFF;
    return Math.max(writeMultiplier, 1 << Math.clamp(exponent, 0, MAX_EXPONENT));
  }

  /**
   * Records the duration of a vote or an append, sent or served. Raised timeouts stay at twice the
   * longest recent one. A slow write alone raises nothing, so that it delays no later failover.
   */
  synchronized void recordWriteDuration(long durationNanos) {
    writeDurationsNanos[nextSampleIndex] = getMultiplier() > 1 ? durationNanos : 0;
    nextSampleIndex = (nextSampleIndex + 1) % WRITE_SAMPLE_COUNT;
    long requiredNanos = 2 * Arrays.stream(writeDurationsNanos).max().orElseThrow();
    long configuredNanos = configured.minRpcTimeout().toLong(TimeUnit.NANOSECONDS);
    writeMultiplier =
        Math.clamp(Math.ceilDiv(requiredNanos, configuredNanos), 1, 1 << MAX_EXPONENT);
  }

  /**
   * A candidate that has followed nobody since its start reads its timeouts from the properties,
   * the minimum first and without a lock. So they only rise, the maximum first.
   */
  synchronized void updateFirstElectionTimeouts() {
    int multiplier = getMultiplier();
    if (multiplier > 1) {
      raiseFirstElectionTimeouts(
          division.getRaftServer().getProperties(),
          configured.minRpcTimeout().multiply(multiplier),
          configured.maxRpcTimeout().multiply(multiplier));
    }
  }

  static void raiseFirstElectionTimeouts(
      RaftProperties properties, TimeDuration minimum, TimeDuration maximum) {
    if (minimum.compareTo(RaftServerConfigKeys.Rpc.firstElectionTimeoutMin(properties)) > 0) {
      RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(properties, maximum);
      RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(properties, minimum);
    }
  }

  @Override
  public TimeDuration minRpcTimeout() {
    int multiplier = getMultiplier();
    minimumMultiplier.set(multiplier);
    return configured.minRpcTimeout().multiply(multiplier);
  }

  @Override
  public TimeDuration maxRpcTimeout() {
    int multiplier = Math.max(getMultiplier(), minimumMultiplier.get());
    minimumMultiplier.remove();
    return configured.maxRpcTimeout().multiply(multiplier);
  }

  @Override
  public TimeDuration rpcSleepTime() {
    return configured.rpcSleepTime();
  }

  @Override
  public TimeDuration rpcSlownessTimeout() {
    return configured.rpcSlownessTimeout();
  }
}
