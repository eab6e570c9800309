package io.onelog.metadata.clock;

import io.onelog.core.time.Calibration;
import io.onelog.core.time.ClusterClock;
import io.onelog.core.time.ElapsedTimeline;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Calibrates a {@link ClusterClock} from samples of other clocks. The offset from the monotonic
 * clock moves only as far as a sample proves it wrong, so a delayed response changes nothing.
 */
final class TimeEstimator {
  private static final long NO_STEP = Long.MAX_VALUE;
  private static final Comparator<ClockSample> BY_HOST_TIME =
      Comparator.comparingLong(sample -> sample.getHostOffset().min());

  private final ClusterClock clock;
  private final ClockConfig config;
  private final long maxSkewMillis;
  private final ElapsedTimeTracker elapsedTracker;
  private ClockState state = ClockState.UNSYNCHRONIZED;
  private ElapsedTimeline timeline = ElapsedTimeline.INITIAL;
  private long offsetMillis;
  private long agreedUntilMillis;
  private long reachedMillis;
  private long agreedUptimeMillis;
  private long lastUpdateMillis;
  private long stepDueMillis = NO_STEP;

  private boolean hasSampledPeer;
  private boolean hasSampledAllSources;
  private boolean isAmbiguous;

  /**
   * The earliest, the chosen and the latest clock of the unsynchronized state. They are kept,
   * because the right one may step or fall silent, which would leave a wrong one to decide.
   */
  private List<ClockSample> candidates = List.of();

  TimeEstimator(ClusterClock clock, ClockConfig config, ElapsedTimeTracker elapsedTracker) {
    this.clock = clock;
    this.config = config;
    maxSkewMillis = config.maxSkew().toMillis();
    this.elapsedTracker = elapsedTracker;
  }

  ClockState getState() {
    return state;
  }

  /** Recalibrates the clock. */
  void updateClock(ClockSamples samples) {
    ClockSample own = samples.own();
    List<ClockSample> peers = samples.references();
    TimeSources sources = samples.sources();
    List<ClockSample> votes = samples.votes();
    OffsetRange majority =
        sources.findMajorityOffset(
            votes.stream().map(ClockSample::getHostOffset).toList(), maxSkewMillis);
    hasSampledPeer |= !peers.isEmpty();
    ClockState previousState = state;
    long previousOffsetMillis = offsetMillis;
    if (state == ClockState.UNSYNCHRONIZED) {
      offsetMillis = own.response().hostMillis() - own.receivedAtMillis();
      followPeer(peers, ClockState.HOLDOVER);
    } else {
      state = ClockState.HOLDOVER;
    }
    if (majority == null) {
      stepDueMillis = NO_STEP;
      followPeer(peers, ClockState.AGREED);
    } else {
      followMajority(majority, peers, own.receivedAtMillis());
    }
    LongSummaryStatistics bounds =
        switch (state) {
          case AGREED -> new LongSummaryStatistics();
          case HOLDOVER ->
              summarizeOffsets(
                  peers.stream()
                      .filter(peer -> peer.getState() != ClockState.UNSYNCHRONIZED)
                      .map(ClockSample::getClusterOffset));
          case UNSYNCHRONIZED ->
              followPlausibleClock(
                  Stream.of(List.of(own), peers, candidates).flatMap(Collection::stream).toList());
        };
    bounds.accept(offsetMillis);
    sources
        .findReachedOffset(votes)
        .ifPresent(
            offset -> reachedMillis = own.receivedAtMillis() + Math.min(offset, bounds.getMin()));
    timeline =
        elapsedTracker.updateTimeline(
            samples, new ElapsedTimeTracker.Estimate(state, offsetMillis, bounds.getMin()));
    hasSampledAllSources |= sources.isComplete() && votes.size() == sources.nodeIds().size();
    isAmbiguous =
        state == ClockState.UNSYNCHRONIZED
            && !hasSampledAllSources
            && elapsedTracker.hasEverAgreed()
            && bounds.getMax() - bounds.getMin() > maxSkewMillis
            && candidates.stream().noneMatch(sample -> sample.response().isContinuous());
    boolean isStep = Math.abs(offsetMillis - previousOffsetMillis) > maxSkewMillis;
    publishCalibration(
        bounds,
        state != ClockState.UNSYNCHRONIZED || hasSampledPeer,
        isStep,
        !isStep && previousState == ClockState.AGREED && state == ClockState.AGREED);
  }

  /**
   * Takes the cluster time of the most confident peer, if its state is at least {@code minState}.
   */
  private void followPeer(Collection<ClockSample> peers, ClockState minState) {
    peers.stream()
        .filter(peer -> peer.getState().compareTo(minState) >= 0)
        .max(Comparator.comparing(ClockSample::getState))
        .ifPresent(
            peer -> {
              offsetMillis = chooseOffset(peer.getClusterOffset());
              state = ClockState.HOLDOVER;
            });
  }

  /** A step waits for the step delay, unless a peer has already agreed on the new time. */
  private void followMajority(OffsetRange majority, Collection<ClockSample> peers, long nowMillis) {
    long targetMillis = chooseOffset(majority);
    boolean isConfirmed =
        peers.stream()
            .anyMatch(
                peer ->
                    peer.getState() == ClockState.AGREED
                        && peer.getClusterOffset().computeDistance(targetMillis) <= maxSkewMillis);
    if (state == ClockState.UNSYNCHRONIZED
        || majority.computeDistance(offsetMillis) <= maxSkewMillis
        || isConfirmed
        || nowMillis >= stepDueMillis) {
      offsetMillis = targetMillis;
      state = ClockState.AGREED;
      stepDueMillis = NO_STEP;
    } else if (stepDueMillis == NO_STEP) {
      stepDueMillis = nowMillis + config.getStepDelayMillis();
    }
  }

  /**
   * Chooses among wall clocks that form no majority, and returns the offsets of those that may be
   * right. A clock before the saved time is wrong. Among the others, the continuous ones are
   * preferred, and of those the latest, because a late timestamp expires nothing early.
   */
  private LongSummaryStatistics followPlausibleClock(List<ClockSample> samples) {
    long savedMillis =
        samples.stream().mapToLong(sample -> sample.response().savedMillis()).max().orElseThrow();
    List<ClockSample> plausible =
        preferSamples(samples, response -> response.hostMillis() >= savedMillis - maxSkewMillis);
    ClockSample chosen =
        Collections.max(preferSamples(plausible, ClockResponse::isContinuous), BY_HOST_TIME);
    candidates =
        List.of(
            Collections.min(plausible, BY_HOST_TIME),
            chosen,
            Collections.max(plausible, BY_HOST_TIME));
    offsetMillis = chosen.getHostOffset().clampOffset(offsetMillis);
    return summarizeOffsets(candidates.stream().map(ClockSample::getHostOffset));
  }

  /** Returns the samples that meet {@code condition}, or all of them if none does. */
  private static List<ClockSample> preferSamples(
      List<ClockSample> samples, Predicate<ClockResponse> condition) {
    List<ClockSample> matching =
        samples.stream().filter(sample -> condition.test(sample.response())).toList();
    return matching.isEmpty() ? samples : matching;
  }

  /** A step goes to the lower bound, which is never ahead, however long the request waited. */
  private long chooseOffset(OffsetRange range) {
    return range.computeDistance(offsetMillis) > maxSkewMillis
        ? range.min()
        : range.clampOffset(offsetMillis);
  }

  private LongSummaryStatistics summarizeOffsets(Stream<OffsetRange> offsets) {
    return offsets.mapToLong(offset -> offset.clampOffset(offsetMillis)).summaryStatistics();
  }

  private void publishCalibration(
      LongSummaryStatistics bounds, boolean hasBounds, boolean isStep, boolean advancesUptime) {
    long floorMillis = isStep ? 0 : clock.getTimeMillis();
    long timeMillis = Math.max(floorMillis, clock.getMonotonicMillis() + offsetMillis);
    // The agreement expires by itself, in case this loop is paused before the next update.
    agreedUntilMillis =
        state == ClockState.AGREED
            ? timeMillis + 2 * config.pollInterval().toMillis()
            : Math.min(agreedUntilMillis, timeMillis);
    reachedMillis =
        state == ClockState.AGREED ? agreedUntilMillis : Math.min(reachedMillis, timeMillis);
    agreedUptimeMillis += advancesUptime ? timeMillis - lastUpdateMillis : 0;
    lastUpdateMillis = timeMillis;
    clock.setCalibration(
        new Calibration(
            offsetMillis,
            floorMillis,
            offsetMillis - bounds.getMin(),
            bounds.getMax() - offsetMillis,
            agreedUntilMillis,
            agreedUptimeMillis,
            hasBounds,
            state == ClockState.HOLDOVER,
            reachedMillis,
            timeline,
            elapsedTracker.getObservedStepMillis(),
            isAmbiguous));
  }
}
