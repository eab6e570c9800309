package io.onelog.core.time;

import java.util.function.LongSupplier;

/**
 * A process's view of cluster time, in milliseconds since the Unix epoch, and of elapsed time.
 * Cluster time advances with the monotonic clock, so a step of the host's wall clock does not move
 * it. Until the first {@link #setCalibration} it counts from the wall clock at its creation, which
 * suits a process outside a cluster. Any thread may read it.
 */
public final class ClusterClock {
  private static final long NANOS_PER_MILLI = 1_000_000;

  /** The {@link Calibration#agreedUntilMillis} of a process outside a cluster. */
  private static final long STANDALONE = Long.MAX_VALUE;

  private final LongSupplier monotonicNanos;
  private final LongSupplier hostMillis;
  private final String hostBootId;
  private final long startMillis;
  private volatile Calibration calibration;

  public ClusterClock(LongSupplier monotonicNanos, LongSupplier hostMillis, String hostBootId) {
    this.hostBootId = hostBootId;
    this.monotonicNanos = monotonicNanos;
    this.hostMillis = hostMillis;
    startMillis = getHostMillis();
    calibration =
        new Calibration(startMillis - getMonotonicMillis(), 0, 0, 0, STANDALONE, 0, true, false);
  }

  /** Returns a clock for a process outside a cluster, which needs no boot id. */
  public static ClusterClock createForHost() {
    return new ClusterClock(System::nanoTime, System::currentTimeMillis, "");
  }

  /**
   * Returns the best estimate, for timestamps. It decreases only when a majority of clocks shows it
   * to be ahead by more than the allowed skew.
   */
  public long getTimeMillis() {
    return computeTimeMillis(calibration);
  }

  /**
   * Returns a lower bound that keeps advancing without agreement. A credential has expired only if
   * its deadline is before this time.
   */
  public long getEarliestMillis() {
    Calibration current = calibration;
    return computeTimeMillis(current) - current.maxLeadMillis();
  }

  /** Returns an upper bound. A timestamp is in the future only if it is after this time. */
  public long getLatestMillis() {
    Calibration current = calibration;
    return computeTimeMillis(current) + current.maxLagMillis();
  }

  /**
   * Returns the time that a majority has confirmed. It stops while no majority of clocks agrees,
   * and is 0 before this process has seen an agreement.
   */
  public long getAgreedMillis() {
    Calibration current = calibration;
    return Math.min(computeTimeMillis(current), current.agreedUntilMillis());
  }

  /**
   * Returns the best estimate of elapsed time, which all nodes share and no clock step moves. It
   * counts outages and downtime. Every age is a difference of two such times.
   */
  public long getElapsedMillis() {
    return computeElapsedMillis(calibration);
  }

  /** Returns a lower bound of {@link #getElapsedMillis}, for the end of an age. */
  public long getEarliestElapsedMillis() {
    Calibration current = calibration;
    return computeElapsedMillis(current) - current.maxLeadMillis();
  }

  /** Returns an upper bound of {@link #getElapsedMillis}, for the start of an age. */
  public long getLatestElapsedMillis() {
    Calibration current = calibration;
    return computeElapsedMillis(current) + current.maxLagMillis();
  }

  /** Returns cluster time minus elapsed time, which is the sum of all steps of cluster time. */
  public long getStepOffsetMillis() {
    return calibration.timeline().stepOffsetMillis();
  }

  /** Returns the part of {@link #getStepOffsetMillis} that this process has seen happen. */
  public long getObservedStepMillis() {
    return calibration.observedStepMillis();
  }

  /**
   * Returns the time for an entry that is appended now. In holdover it is an upper bound, because
   * this host's monotonic clock may be slow.
   */
  public AppendTime getAppendTime() {
    Calibration current = calibration;
    long elapsedMillis =
        computeElapsedMillis(current) + (current.isInHoldover() ? current.maxLagMillis() : 0);
    return new AppendTime(
        elapsedMillis + current.timeline().stepOffsetMillis(), elapsedMillis, false);
  }

  /** Returns the reference for the age of a message that is about to be delivered. */
  public AgeReference getDeliveryReference() {
    Calibration current = calibration;
    return new AgeReference(
        computeElapsedMillis(current) - current.maxLeadMillis(),
        current.timeline().downtimes(),
        false);
  }

  /** Returns the reference for the removal of expired messages, which stops without agreement. */
  public AgeReference getMessageRemovalReference() {
    Calibration current = calibration;
    return createDeletionReference(current, current.agreedUntilMillis());
  }

  /** Returns the reference for retention and compaction, which stops without a majority. */
  public AgeReference getRetentionReference() {
    Calibration current = calibration;
    return createDeletionReference(current, current.reachedMillis());
  }

  /**
   * Returns how long this process has run with an agreed time, for durations that end in a
   * deletion. Neither a step of cluster time nor the rate of one monotonic clock affects it.
   */
  public long getAgreedUptimeMillis() {
    Calibration current = calibration;
    return current.agreedUntilMillis() == STANDALONE
        ? computeTimeMillis(current) - startMillis
        : current.agreedUptimeMillis();
  }

  /** Returns false while the estimate may rest on one wrong clock, as after a full restart. */
  public boolean hasSeenAgreement() {
    return calibration.agreedUntilMillis() != 0;
  }

  /** Returns false while a node has read no clock but its own, so that the bounds prove nothing. */
  public boolean hasBounds() {
    return calibration.hasBounds();
  }

  /** Returns whether the estimate rests on this host's monotonic clock since the last agreement. */
  public boolean isInHoldover() {
    return calibration.isInHoldover();
  }

  /**
   * Returns whether restarted clocks disagree, and only an absent source or a correction can show
   * which is right. No record may be stamped meanwhile.
   */
  public boolean isAmbiguous() {
    return calibration.isAmbiguous();
  }

  /** Returns the host's wall clock, which may be wrong by any amount and must decide nothing. */
  public long getHostMillis() {
    return hostMillis.getAsLong();
  }

  /** Returns the clock to which {@link Calibration#offsetMillis} is added. */
  public long getMonotonicMillis() {
    return monotonicNanos.getAsLong() / NANOS_PER_MILLI;
  }

  /** Identifies the origin of {@link #getMonotonicMillis}, which changes when the host reboots. */
  public String getHostBootId() {
    return hostBootId;
  }

  public void setCalibration(Calibration calibration) {
    this.calibration = calibration;
  }

  /** {@code maxMillis} is a cluster time, and 0 before the first agreement. */
  private AgeReference createDeletionReference(Calibration current, long maxMillis) {
    ElapsedTimeline timeline = current.timeline();
    long nowMillis = Math.min(computeTimeMillis(current), maxMillis) - timeline.stepOffsetMillis();
    return new AgeReference(
        maxMillis == 0 ? 0 : Math.max(0, nowMillis), timeline.downtimes(), true);
  }

  private long computeElapsedMillis(Calibration current) {
    return computeTimeMillis(current) - current.timeline().stepOffsetMillis();
  }

  private long computeTimeMillis(Calibration current) {
    return Math.max(current.floorMillis(), getMonotonicMillis() + current.offsetMillis());
  }
}
