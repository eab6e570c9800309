package io.onelog.session.server.routing;

import io.onelog.core.ShardId;
import io.onelog.session.server.protocol.AppendNotice;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.session.server.state.ActiveSubscription;
import io.onelog.session.server.state.IndexEntry;
import io.onelog.session.server.state.Session;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A session shard that this shard loop leads, as the {@link Router} sees it. */
public interface RouteTarget {
  /** Returns whether the shard can take references now. If not, it is routed to later. */
  boolean isWritable();

  /**
   * Returns the next offset to route in each shard of the stream, or null if the shard does not
   * read the stream. The router advances the elements.
   */
  long @Nullable [] getPositions(int streamId);

  /** Returns whether a subscription is waiting for the positions of the stream to advance. */
  boolean isWaitingForPositions(int streamId);

  /**
   * Routes {@code message}, which is at or after the position in {@code source}.
   *
   * @param matches the matching filters of the shard; valid only during the call. Only a shard that
   *     reports the outcomes of the record's key gets none.
   * @param isHome whether the shard is the one that reports the outcomes of the record's key
   */
  void routeMessage(
      ShardId source, SourceMessage message, List<IndexEntry> matches, boolean isHome);

  /**
   * May reserve an inbox entry for {@code record}, which was appended in {@code leaderEpoch} and is
   * uncommitted. The shard reports the outcomes of its key, and has no other match than {@code
   * subscription}.
   */
  void reserveEntry(
      ShardId source,
      int leaderEpoch,
      AppendNotice.Appended record,
      ActiveSubscription subscription);

  /** Passes the records of {@code source} in a range that was deleted before it was routed. */
  void skipDeletedRecords(ShardId source, long offset, long endOffset);

  /** Takes the place of {@link #routeMessage} once the record's stream is deleted. */
  void countUnroutedRecord();

  /** The answer to a poll of the stream has been routed. */
  void onPositionsAdvanced(int streamId);

  /** A stream was created or deleted, or has started or finished growing. */
  void onStreamsChanged();

  /** Returns whether {@code session} has a reserved entry for a record of {@code source}. */
  boolean hasReservation(Session session, ShardId source);
}
