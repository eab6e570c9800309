package io.onelog.metadata.clock;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.time.ElapsedTimeline;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandSubmitter;
import io.onelog.metadata.MetadataView;
import java.util.List;
import java.util.Objects;

/** Keeps the controller's copy of the timeline current. It runs on the time sources. */
final class TimelineRecorder {
  private final VersionGate versionGate;
  private final MetadataView metadata;
  private final CommandSubmitter controller;
  private boolean isSaving;

  TimelineRecorder(VersionGate versionGate, MetadataView metadata, CommandSubmitter controller) {
    this.versionGate = versionGate;
    this.metadata = metadata;
    this.controller = controller;
  }

  /** Saves {@code timeline} once most sources have it, since one node's may yet be replaced. */
  void saveIfChanged(ElapsedTimeline timeline, List<ClockSample> votes, TimeSources sources) {
    ElapsedTimeline saved =
        Objects.requireNonNullElse(
            metadata.getMetadata().getMembership().timeline(), ElapsedTimeline.INITIAL);
    if (!isSaving
        && versionGate.isActive(ClusterVersion.V3)
        && ElapsedTimeline.ORDER.compare(timeline, saved) > 0
        && votes.stream().filter(vote -> vote.getElapsed().timeline().equals(timeline)).count()
            > sources.nodeIds().size() / 2) {
      isSaving = true;
      controller.submit(new Command.SaveTimeline(timeline), _ -> isSaving = false);
    }
  }
}
