package io.onelog.session.server.state;

import static io.onelog.core.codec.ClusterVersion.V3;
import static io.onelog.core.codec.ClusterVersion.V4;
import static io.onelog.core.codec.ClusterVersion.V6;
import static java.util.Objects.requireNonNull;

import io.onelog.core.codec.Since;
import io.onelog.core.codec.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The outbox of a session shard, and the streams whose outcomes it reports. */
public final class EventState {
  /** The state in a snapshot, with the queues by the ordinal of their ids. */
  public record Image(
      long nextSequence,
      List<EventQueue.Image> queues,
      List<ReportedStream.Image> streams,
      @Since(V4) List<HeldEvents.Image> heldEvents,
      @Since(V4) int nextUnknownStreamId,
      @Since(V6) int lastDeletionNumber,
      @Since(V6) List<EventChange.SetUnroutedOffsets> unroutedOffsets) {}

  private final List<EventQueue> queues =
      Stream.generate(EventQueue::new).limit(EventQueue.Id.values().length).toList();
  private final Int2ObjectHashMap<ReportedStream> streamsById = new Int2ObjectHashMap<>();
  private final HeldEvents held = new HeldEvents();
  private final Map<Integer, EventChange.SetUnroutedOffsets> unroutedByDeletionNumber =
      new TreeMap<>();
  private final WireWriter scratch = new WireWriter();
  private long nextSequence;
  private int nextUnknownStreamId;
  private int lastDeletionNumber;

  @SuppressWarnings("EnumOrdinal") // The snapshot has the same order.
  public EventQueue getQueue(EventQueue.Id id) {
    return queues.get(id.ordinal());
  }

  public HeldEvents getHeldEvents() {
    return held;
  }

  /** Returns the id of the last {@link EventChange.MarkStreamsKnown}, or 0. */
  public int getNextUnknownStreamId() {
    return nextUnknownStreamId;
  }

  /** Returns the greatest number in any {@link EventChange.SetUnroutedOffsets}, or 0. */
  public int getLastDeletionNumber() {
    return lastDeletionNumber;
  }

  /** Returns the offsets of the deleted streams whose unrouted records have yet to be counted. */
  public List<EventChange.SetUnroutedOffsets> listUnroutedOffsets() {
    return List.copyOf(unroutedByDeletionNumber.values());
  }

  public long getNextSequence() {
    return nextSequence;
  }

  public @Nullable ReportedStream findStream(int streamId) {
    return streamsById.get(streamId);
  }

  /** Returns whether the records of the stream that are routed now have outcomes. */
  public boolean isReporting(int streamId) {
    ReportedStream stream = findStream(streamId);
    return stream != null && stream.getPauseOffsets() == null;
  }

  public boolean reportsAnyStream() {
    return !streamsById.isEmpty();
  }

  /** Returns the ascending ids of the reported streams. */
  public List<Integer> listStreamIds() {
    return streamsById.keySet().stream().sorted().toList();
  }

  /**
   * Returns the change that adds {@code event}. It must be applied before the next one is created.
   */
  @Since(V3)
  public EventChange createAddition(EventQueue.Id queueId, OutboxEvent event) {
    return new EventChange.Add(
        queueId,
        EventQueue.encodeElement(
            new EventQueue.Element(nextSequence, event), scratch.setClusterVersion(V3)),
        event instanceof OutboxEvent.Gap);
  }

  /** As {@link #createAddition}, for the {@link HeldEvents}. */
  @Since(V4)
  public EventChange createHold(OutboxEvent event) {
    EventChange.Add addition = (EventChange.Add) createAddition(EventQueue.Id.DELIVERIES, event);
    return new EventChange.Hold(addition.element());
  }

  @Since(V3)
  void apply(EventChange change) {
    switch (change) {
      case EventChange.Add add -> {
        nextSequence++;
        getQueue(add.queue()).addElement(add.element(), add.isGap());
      }

      case EventChange.Remove remove -> getQueue(remove.queue()).removeElements(remove.count());
      case EventChange.CountLost lost ->
          getQueue(lost.queue()).countLostEvents(lost.count(), lost.timeMs());
      case EventChange.SkipSequences skip -> nextSequence = skip.nextSequence();
      case EventChange.StartOutcomes start ->
          streamsById.put(start.streamId(), new ReportedStream(start));
      case EventChange.StopOutcomes stop -> streamsById.remove(stop.streamId());
      case EventChange.PauseOutcomes pause ->
          requireNonNull(findStream(pause.streamId())).pauseOutcomes(pause.offsets());
      case EventChange.ResumeOutcomes resume ->
          requireNonNull(findStream(resume.streamId())).resumeOutcomes(resume.offsets());
      case EventChange.MarkStreamsKnown mark -> nextUnknownStreamId = mark.nextStreamId();
      case EventChange.SetUnroutedOffsets unrouted -> setUnroutedOffsets(unrouted);
      case EventChange.ForgetMatches forget ->
          requireNonNull(findStream(forget.streamId())).forgetMatches(forget.endOffsets());
      case EventChange.Hold hold -> held.addElement(nextSequence++, hold.element());
      case EventChange.Release release -> held.removeElement(release.sequence());
      case EventChange.MarkTransactional mark ->
          requireNonNull(findStream(mark.source().streamId()))
              .markTransactional(mark.source(), mark.offset());
      case EventChange.MarkMatched mark ->
          requireNonNull(findStream(mark.source().streamId()))
              .markMatched(mark.source(), mark.offset());
    }
  }

  private void setUnroutedOffsets(EventChange.SetUnroutedOffsets unrouted) {
    lastDeletionNumber = Math.max(lastDeletionNumber, unrouted.deletionNumber());
    if (unrouted.offsets().length == 0) {
      unroutedByDeletionNumber.remove(unrouted.deletionNumber());
    } else {
      unroutedByDeletionNumber.put(unrouted.deletionNumber(), unrouted);
    }
  }

  /** Returns null in the initial state, which is the only one before cluster version 3. */
  @Nullable Image takeImage() {
    if (nextSequence == 0
        && nextUnknownStreamId == 0
        && lastDeletionNumber == 0
        && streamsById.isEmpty()
        && queues.stream().allMatch(queue -> queue.getOpenGap() == null)) {
      return null;
    }
    return new Image(
        nextSequence,
        queues.stream()
            // Earlier cluster versions lack that queue.
            .filter(
                queue -> queue.getSizeBytes() > 0 || !queue.equals(getQueue(EventQueue.Id.LOOKUPS)))
            .map(EventQueue::takeImage)
            .toList(),
        listStreamIds().stream().map(id -> requireNonNull(findStream(id)).takeImage()).toList(),
        held.takeImage(),
        nextUnknownStreamId,
        lastDeletionNumber,
        listUnroutedOffsets());
  }

  void restoreImage(@Nullable Image image) {
    if (image != null) {
      nextSequence = image.nextSequence();
      nextUnknownStreamId = image.nextUnknownStreamId();
      lastDeletionNumber = image.lastDeletionNumber();
      image.unroutedOffsets().forEach(this::setUnroutedOffsets);
      image.heldEvents().forEach(event -> held.addElement(event.sequence(), event.element()));
      for (int index = 0; index < image.queues().size(); index++) {
        queues.get(index).restoreImage(image.queues().get(index));
      }
      image
          .streams()
          .forEach(
              stream -> streamsById.put(stream.start().streamId(), new ReportedStream(stream)));
    }
  }
}
