package io.onelog.session.server.shard.outcome;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.StreamKind;
import io.onelog.metadata.TopicTemplate;
import io.onelog.session.server.routing.StreamInterest;
import io.onelog.session.server.routing.StreamInterests;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.shard.delivery.StreamCursors;
import io.onelog.session.server.shard.outbox.Outbox;
import io.onelog.session.server.state.EventChange;
import io.onelog.session.server.state.SessionShardState;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Makes the logged set of reported streams follow their settings. A shard reads each of them, and
 * gets every record whose key has its home there.
 */
final class OutcomeCoverage {
  private final SessionShardContext context;
  private final SessionShardState state;
  private final OperationLog log;
  private final Outbox outbox;
  private final StreamCursors cursors;

  /** The streams whose change waits for a barrier. */
  private final Set<Integer> changingStreamIds = new HashSet<>();

  private ClusterMetadata appliedImage = ClusterMetadata.EMPTY;

  /** A stream from this id on is new to this shard, and is reported from its first record. */
  private int firstNewStreamId;

  /** The streams below it need no {@link EventChange.MarkStreamsKnown}. */
  private int checkedStreamId;

  OutcomeCoverage(
      SessionShardContext context,
      SessionShardState state,
      OperationLog log,
      Outbox outbox,
      StreamCursors cursors,
      boolean isFirstLeader) {
    this.context = context;
    this.state = state;
    this.log = log;
    this.outbox = outbox;
    this.cursors = cursors;
    int loggedId = state.getEvents().getNextUnknownStreamId();
    int nextStreamId = context.router().getInterests().getNextStreamId();
    firstNewStreamId =
        loggedId == 0 && !isFirstLeader ? nextStreamId : Math.min(loggedId, nextStreamId);
  }

  /** Registers the home keys of the reported streams. */
  void registerKeys() {
    for (int streamId : state.getEvents().listStreamIds()) {
      setReporting(streamId, state.getEvents().isReporting(streamId));
    }
  }

  /** Returns whether the settings as of {@code metadataVersion} are logged. */
  boolean hasAppliedSettings(long metadataVersion) {
    return appliedImage.getVersion() >= metadataVersion && changingStreamIds.isEmpty();
  }

  void close() {
    state.getEvents().listStreamIds().forEach(streamId -> setReporting(streamId, false));
  }

  /** Logs the changes of the settings. */
  void applySettings() {
    // The new image may have replaced an interest.
    registerKeys();
    ClusterMetadata metadata = context.metadataView().getMetadata();
    StreamInterests interests = context.router().getInterests();
    if (metadata.equals(appliedImage)
        || metadata.getNextStreamId() != interests.getNextStreamId()) {
      return;
    }
    boolean hasSwitchChanged = isSwitchedOn(metadata) != isSwitchedOn(appliedImage);
    List<Integer> streamIds =
        hasSwitchChanged || appliedImage.equals(ClusterMetadata.EMPTY)
            ? metadata.getStreams().stream().map(StreamInfo::id).toList()
            : metadata.listChangedStreamIds(appliedImage);
    appliedImage = metadata;
    streamIds.forEach(streamId -> applySetting(streamId, false));
    firstNewStreamId = metadata.getNextStreamId();
    markStreamsKnown();
  }

  /** Tells the next leader which streams were created too late for this one. */
  private void markStreamsKnown() {
    if (log.isClosed()
        || !changingStreamIds.isEmpty()
        || !context.versionGate().isActive(ClusterVersion.V4)) {
      return;
    }
    int loggedId = state.getEvents().getNextUnknownStreamId();
    // A stream without MQTT topics never has outcomes, so its creation needs no entry.
    boolean hasNewTopics =
        IntStream.range(Math.max(loggedId, checkedStreamId), firstNewStreamId)
            .mapToObj(appliedImage::getStream)
            .anyMatch(
                stream -> stream != null && !stream.config().template().equals(TopicTemplate.NONE));
    checkedStreamId = firstNewStreamId;
    if (hasNewTopics || loggedId > firstNewStreamId) {
      outbox.bufferChange(new EventChange.MarkStreamsKnown(firstNewStreamId));
    }
  }

  /**
   * A deleted stream stays reported until its references are gone. Outcomes are switched off behind
   * a barrier, so that every earlier record keeps them.
   */
  private void applySetting(int streamId, boolean hasPassedBarrier) {
    StreamInfo stream = appliedImage.getStream(streamId);
    StreamInterest interest = context.router().getInterests().findInterest(streamId);
    if (stream == null || interest == null || log.isClosed()) {
      return;
    }
    boolean isRequested = isSwitchedOn(appliedImage) && stream.requestsOutcomes();
    long[] positions = cursors.getPositions(streamId);
    if (isRequested == state.getEvents().isReporting(streamId)) {
      return;
    }
    if (!isRequested && !context.versionGate().isActive(ClusterVersion.V4)) {
      setReporting(streamId, false);
      outbox.bufferChange(new EventChange.StopOutcomes(streamId));
    } else if (positions != null && (isRequested || hasPassedBarrier)) {
      cursors.checkpointStream(streamId);
      outbox.bufferChange(createChange(stream, isRequested, positions.clone()));
      setReporting(streamId, isRequested);
    } else if (changingStreamIds.add(streamId)) {
      cursors.startReading(
          interest,
          isRequested
              && streamId >= firstNewStreamId
              && state.getEvents().findStream(streamId) == null,
          () -> {
            changingStreamIds.remove(streamId);
            applySetting(streamId, true);
            markStreamsKnown();
          });
    }
  }

  private EventChange createChange(StreamInfo stream, boolean isRequested, long[] offsets) {
    if (!isRequested) {
      return new EventChange.PauseOutcomes(stream.id(), offsets);
    }
    return state.getEvents().findStream(stream.id()) == null
        ? new EventChange.StartOutcomes(stream.id(), stream.name(), offsets)
        : new EventChange.ResumeOutcomes(stream.id(), offsets);
  }

  private static boolean isSwitchedOn(ClusterMetadata metadata) {
    StreamInfo deliveries = metadata.getStream(StreamKind.DELIVERY_EVENTS_ID);
    return deliveries != null && deliveries.areEventsEnabled();
  }

  private void setReporting(int streamId, boolean isReporting) {
    StreamInterest interest = context.router().getInterests().findInterest(streamId);
    if (interest != null
        && interest.setReporting(state.getShardIndex(), isReporting)
        && isReporting) {
      context.router().restartPolls(streamId);
    }
  }
}
