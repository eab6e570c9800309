package io.onelog.metadata.clock;

import io.onelog.core.time.ClusterClock;
import io.onelog.core.time.ElapsedTimeline;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Maintains a node's {@link ElapsedTimeline}. Elapsed time advances with cluster time. When that
 * jumps, or after a start, the node takes the timeline of a peer that already shows the new time.
 * Only if there is none does it ask the hosts' monotonic clocks how much time has passed.
 *
 * <p>An offset in this class is a time minus this host's monotonic clock.
 */
final class ElapsedTimeTracker {
  private static final long NO_OFFSET = Long.MIN_VALUE;

  private static final Comparator<ElapsedReport> BY_RECENCY =
      Comparator.comparing(ElapsedReport::timeline, ElapsedTimeline.ORDER)
          .thenComparingLong(ElapsedReport::agreedMillis);

  /** A node's choice of cluster time, of which {@code minOffsetMillis} is a lower bound. */
  record Estimate(ClockState state, long offsetMillis, long minOffsetMillis) {}

  private final long maxSkewMillis;
  private final long startMonotonicMillis;
  private Estimate previous = new Estimate(ClockState.UNSYNCHRONIZED, 0, 0);

  /** While the node is unsynchronized, this is the latest timeline that any node has saved. */
  private ElapsedTimeline timeline;

  private long agreedMillis;
  private long observedStepMillis;
  private boolean isRegistered;

  /**
   * The offset of {@link ElapsedReport#continuedMillis}. It stays while this host is outvoted, so
   * that it can later show that a majority's hosts were suspended.
   */
  private long continuedOffsetMillis;

  ElapsedTimeTracker(ClusterClock clock, ClockConfig config, AgreedTimeFile.Contents saved) {
    maxSkewMillis = config.maxSkew().toMillis();
    startMonotonicMillis = clock.getMonotonicMillis();
    ElapsedReport report = saved.elapsed();
    timeline = report.timeline();
    agreedMillis = report.agreedMillis();
    continuedOffsetMillis =
        report.continuedMillis() != ElapsedReport.REBOOTED
                && saved.hostBootId().equals(clock.getHostBootId())
            ? report.continuedMillis() - saved.monotonicMillis()
            : NO_OFFSET;
  }

  ElapsedReport createReport(long monotonicMillis) {
    return new ElapsedReport(
        timeline,
        agreedMillis,
        continuedOffsetMillis == NO_OFFSET
            ? ElapsedReport.REBOOTED
            : monotonicMillis + continuedOffsetMillis);
  }

  /** Returns whether the cluster is known to have agreed on a time, even before a restart. */
  boolean hasEverAgreed() {
    return agreedMillis != 0;
  }

  /**
   * Takes the controller's copy of the timeline, unless this node knows one from its file or a
   * peer. Until then such a node offers no evidence, because it cannot tell a new cluster from a
   * lost file.
   */
  void onRegistered(@Nullable ElapsedTimeline stored) {
    if (!isRegistered && !hasEverAgreed() && stored != null) {
      timeline = stored;
    }
    isRegistered = true;
  }

  long getGeneration() {
    return timeline.generation();
  }

  long getObservedStepMillis() {
    return observedStepMillis;
  }

  /**
   * Returns the timeline for {@code estimate}, which is provisional while that is unsynchronized.
   */
  ElapsedTimeline updateTimeline(ClockSamples samples, Estimate estimate) {
    if (estimate.state() == ClockState.UNSYNCHRONIZED) {
      return computeTimeline(samples, estimate);
    }
    boolean isStart = previous.state() == ClockState.UNSYNCHRONIZED;
    long previousStepOffsetMillis = timeline.stepOffsetMillis();
    Optional<ElapsedReport> peerReport =
        findLatestReport(
            samples.peers().stream()
                .filter(peer -> peer.getState() != ClockState.UNSYNCHRONIZED)
                .filter(peer -> isWithinSkew(peer.getClusterOffset(), estimate.offsetMillis())));
    if (isStart || Math.abs(estimate.offsetMillis() - previous.offsetMillis()) > maxSkewMillis) {
      followJump(samples, estimate, peerReport);
    } else {
      peerReport.ifPresent(this::adoptIfLater);
    }
    observedStepMillis += isStart ? 0 : timeline.stepOffsetMillis() - previousStepOffsetMillis;
    previous = estimate;
    if (estimate.state() == ClockState.AGREED && (isRegistered || hasEverAgreed())) {
      recordAgreement(samples.own(), estimate.offsetMillis());
    } else if (continuedOffsetMillis == NO_OFFSET) {
      continueCountOfPeers(samples, estimate.offsetMillis() - timeline.stepOffsetMillis());
    }
    return timeline;
  }

  /**
   * A host that boots while no majority agrees takes over the count of two others, of which at most
   * one is wrong. Otherwise a reboot of one source after another would leave no monotonic clock.
   */
  private void continueCountOfPeers(ClockSamples samples, long elapsedOffsetMillis) {
    long confirmingCount =
        listContinuedOffsets(samples.peers().stream())
            .filter(range -> isWithinSkew(range, elapsedOffsetMillis))
            .count();
    if (confirmingCount > 1) {
      continuedOffsetMillis = elapsedOffsetMillis;
    }
  }

  private void followJump(
      ClockSamples samples, Estimate estimate, Optional<ElapsedReport> peerReport) {
    long knownDowntimeEndMillis = timeline.getLastDowntimeEndMillis();
    // A peer with an earlier generation has missed a step, or has lost its saved timeline.
    if (peerReport.isPresent()
        && peerReport.get().timeline().generation() >= timeline.generation()) {
      adoptReport(peerReport.get());
    } else {
      timeline = computeTimeline(samples, estimate);
    }
    if (continuedOffsetMillis != NO_OFFSET
        && timeline.getLastDowntimeEndMillis() > knownDowntimeEndMillis) {
      // This host has run through the downtime that the sources could only estimate.
      long errorMillis =
          estimate.offsetMillis() - timeline.stepOffsetMillis() - continuedOffsetMillis;
      if (errorMillis > maxSkewMillis) {
        timeline = timeline.withRefutedDowntime(errorMillis).withNextGeneration();
      }
    }
  }

  /** Divides the cluster time since the last agreement into elapsed time and a step. */
  private ElapsedTimeline computeTimeline(ClockSamples samples, Estimate estimate) {
    findLatestReport(samples.peers().stream()).ifPresent(this::adoptIfLater);
    if (!hasEverAgreed()) {
      return timeline;
    }
    long wallOffsetMillis = estimate.offsetMillis() - timeline.stepOffsetMillis();
    List<ClockSample> allSamples =
        Stream.concat(Stream.of(samples.own()), samples.peers().stream()).toList();
    if (listContinuedOffsets(allSamples.stream())
        .anyMatch(range -> isWithinSkew(range, wallOffsetMillis))) {
      // A monotonic clock and the wall clocks are independent, and both show that the time passed.
      return timeline;
    }
    ElapsedTimeline next = timeline.withNextGeneration();
    // Sources that have lost their files cannot say whether their hosts have rebooted.
    boolean isKnownBySource =
        samples.votes().stream().anyMatch(vote -> vote.getElapsed().isKnown());
    long[] offsets =
        listContinuedOffsets((isKnownBySource ? samples.votes() : allSamples).stream())
            .mapToLong(range -> range.clampOffset(continuedOffsetMillis))
            .sorted()
            .toArray();
    long elapsedOffsetMillis =
        offsets.length == 0 ? wallOffsetMillis : offsets[(offsets.length - 1) / 2];
    long minOffsetMillis = agreedMillis - samples.own().receivedAtMillis();
    if (offsets.length == 0) {
      next =
          next.withDowntime(
              agreedMillis,
              startMonotonicMillis + estimate.minOffsetMillis() - timeline.stepOffsetMillis());
    } else if (offsets.length == 1
        && samples.sources().nodeIds().size() > 1
        && wallOffsetMillis >= minOffsetMillis - maxSkewMillis) {
      // One monotonic clock may be fast, so the wall clocks limit it unless they have provably
      // stepped.
      elapsedOffsetMillis = Math.min(elapsedOffsetMillis, wallOffsetMillis);
    }
    long stepMillis = wallOffsetMillis - Math.max(elapsedOffsetMillis, minOffsetMillis);
    return Math.abs(stepMillis) > maxSkewMillis ? next.withStep(stepMillis) : next;
  }

  /**
   * A step moves no elapsed time, so only a downtime that a node has missed invalidates its count.
   */
  private Stream<OffsetRange> listContinuedOffsets(Stream<ClockSample> samples) {
    return samples
        .filter(sample -> sample.getElapsed().continuedMillis() != ElapsedReport.REBOOTED)
        .filter(
            sample ->
                sample.getElapsed().timeline().getLastDowntimeEndMillis()
                    == timeline.getLastDowntimeEndMillis())
        .map(ClockSample::getContinuedOffset);
  }

  private void recordAgreement(ClockSample own, long offsetMillis) {
    long elapsedOffsetMillis = offsetMillis - timeline.stepOffsetMillis();
    agreedMillis = own.receivedAtMillis() + elapsedOffsetMillis;
    if (continuedOffsetMillis == NO_OFFSET || isWithinSkew(own.getHostOffset(), offsetMillis)) {
      continuedOffsetMillis = elapsedOffsetMillis;
    }
  }

  private static Optional<ElapsedReport> findLatestReport(Stream<ClockSample> samples) {
    return samples.map(ClockSample::getElapsed).filter(ElapsedReport::isKnown).max(BY_RECENCY);
  }

  private void adoptIfLater(ElapsedReport report) {
    if (BY_RECENCY.compare(report, createReport(0)) > 0) {
      adoptReport(report);
    }
  }

  private void adoptReport(ElapsedReport report) {
    timeline = report.timeline();
    agreedMillis = report.agreedMillis();
  }

  private boolean isWithinSkew(OffsetRange range, long offsetMillis) {
    return range.computeDistance(offsetMillis) <= maxSkewMillis;
  }
}
