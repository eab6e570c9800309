package io.onelog.session.server.migration;

import io.onelog.core.ShardId;
import io.onelog.core.codec.AddedIn;
import io.onelog.session.EndReason;
import io.onelog.session.Subscription;
import io.onelog.session.server.state.ConnectionState;
import io.onelog.session.server.state.CursorImage;
import io.onelog.session.server.state.DueWill;
import io.onelog.session.server.state.EndedSession;
import io.onelog.session.server.state.Inbox;
import io.onelog.session.server.state.InboxEntry;
import io.onelog.session.server.state.ReplacedOptions;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardSnapshot;
import io.onelog.session.server.state.ShareState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The records of session snapshot versions 3 to 6. Version 3 has sessions to its end. */
public final class SessionSnapshotV6 {
  static final int OLDEST_VERSION = 3;
  static final int LATEST_VERSION = 6;

  private SessionSnapshotV6() {}

  /** See {@link SessionShardSnapshot.Header}. */
  public record Header(
      long lastConnectionEpoch,
      List<SessionOperation.SetCursors> cursors,
      List<DueWill> dueWills,
      List<EndedSession> endedSessions,
      ShareState.Image shares,
      byte[] credentials,
      @AddedIn(formatVersion = 4) long nextQueueSequence,
      @AddedIn(formatVersion = 4, defaultValue = Integer.MAX_VALUE) int sessionCount,
      @AddedIn(formatVersion = 5) SessionOperation.@Nullable SetTakeoverBounds takeoverBounds,
      @AddedIn(formatVersion = 6) @Nullable HeartbeatHistory heartbeats) {
    SessionShardSnapshot.Header toCurrent() {
      return new SessionShardSnapshot.Header(
          lastConnectionEpoch,
          List.of(),
          cursors,
          dueWills,
          endedSessions,
          shares,
          credentials,
          nextQueueSequence,
          sessionCount,
          takeoverBounds,
          0,
          List.of(),
          Map.of(),
          null,
          List.of());
    }
  }

  /**
   * See {@link Session.Image}. From version 5 on, {@code cursors} replaces {@code namedCursors}.
   */
  public record Image(
      SessionOperation.Connect connect,
      long disconnectedAtMs,
      long startedSequence,
      long retainedCallNumber,
      List<Subscription> subscriptions,
      long[] usedShards,
      InboxImage inbox,
      List<NamedCursor> namedCursors,
      @AddedIn(formatVersion = 4) long[] queuePositions,
      @AddedIn(formatVersion = 4) int willReserveBytes,
      @AddedIn(formatVersion = 5) List<IndexedCursor> cursors,
      @AddedIn(formatVersion = 5) Map<Integer, ReplacedOptions> replacedOptions,
      @AddedIn(formatVersion = 5) SessionOperation.@Nullable RecordUnsubscribe lastUnsubscribe,
      @AddedIn(formatVersion = 5) long sendLimit,
      @AddedIn(formatVersion = 5) boolean isSocketPossiblyOpen,
      @AddedIn(formatVersion = 6) RetiredOperation.@Nullable Receipts receipts,
      @AddedIn(formatVersion = 6) List<FirstSendBound> firstSendBounds,
      @AddedIn(formatVersion = 6) RetiredOperation.@Nullable SuspendedWill suspendedWill,
      @AddedIn(formatVersion = 6) long startedSequenceIncrease,
      @AddedIn(formatVersion = 6) long expiryExtensionSeconds,
      @AddedIn(formatVersion = 6) RetiredOperation.@Nullable SuspendedWill fallbackWill) {
    private static final long CONNECTED = -1;

    Session.Image toCurrent(DeferredStarts deferredStarts) {
      boolean isConnected = disconnectedAtMs == CONNECTED;
      List<String> filters = subscriptions.stream().map(Subscription::filter).toList();
      return new Session.Image(
          connect,
          isConnected ? ConnectionState.CONNECTED : createOffline(disconnectedAtMs, 0),
          startedSequence - startedSequenceIncrease,
          isConnected ? Long.MAX_VALUE : startedSequence,
          retainedCallNumber,
          subscriptions,
          usedShards,
          new Inbox.Image(
              inbox.endSequence(), inbox.sequences(), inbox.entries(), new long[0], List.of(), 0),
          queuePositions,
          willReserveBytes,
          Stream.concat(
                  cursors.stream(),
                  namedCursors.stream().map(cursor -> cursor.indexFilters(filters)))
              .map(cursor -> cursor.toCurrent(connect.sessionId(), filters, deferredStarts))
              .toList(),
          replacedOptions,
          lastUnsubscribe,
          null);
    }
  }

  /** See {@link Inbox.Image}. */
  public record InboxImage(long endSequence, long[] sequences, List<InboxEntry> entries) {}

  /** It is read and discarded. */
  public record FirstSendBound(long firstSequence, long earliestMs) {}

  /** A cursor that names its filters. */
  public record NamedCursor(
      ShardId source, long offset, Map<String, Long> startOffsets, List<NamedScan> scans) {
    IndexedCursor indexFilters(List<String> filters) {
      Map<Integer, Long> indexedOffsets = new LinkedHashMap<>();
      startOffsets.forEach((filter, start) -> indexedOffsets.put(filters.indexOf(filter), start));
      return new IndexedCursor(
          source,
          offset,
          indexedOffsets,
          scans.stream()
              .map(
                  scan ->
                      new IndexedScan(
                          filters.indexOf(scan.filter()),
                          scan.afterTopic(),
                          scan.endOffset(),
                          scan.deferredStart()))
              .toList());
    }
  }

  /** See {@link CursorImage}. */
  public record IndexedCursor(
      ShardId source, long offset, Map<Integer, Long> startOffsets, List<IndexedScan> scans) {
    CursorImage toCurrent(long sessionId, List<String> filters, DeferredStarts deferredStarts) {
      Map<Integer, Long> starts = new LinkedHashMap<>(startOffsets);
      List<CursorImage.Scan> converted = new ArrayList<>();
      for (IndexedScan scan : scans) {
        int filterIndex = scan.filterIndex();
        DeferredStart start = scan.deferredStart();
        if (start != null) {
          deferredStarts.addUnresolved(
              sessionId, filters.get(filterIndex), source, scan.endOffset());
        }
        if (start == null || start.sendsRetained()) {
          converted.add(new CursorImage.Scan(filterIndex, scan.afterTopic(), scan.endOffset(), 0));
        } else {
          starts.put(filterIndex, Math.max(scan.endOffset(), start.position().commitOffset()));
          converted.add(
              new CursorImage.Scan(
                  filterIndex,
                  DeferredStarts.EMPTY_SCAN_TOPIC,
                  DeferredStarts.EMPTY_SCAN_OFFSET,
                  0));
        }
      }
      return new CursorImage(source, offset, starts, converted);
    }
  }

  /** A scan of a {@link NamedCursor}. */
  public record NamedScan(
      String filter,
      String afterTopic,
      long endOffset,
      @AddedIn(formatVersion = 4) @Nullable DeferredStart deferredStart) {}

  /** A scan of an {@link IndexedCursor}. */
  public record IndexedScan(
      int filterIndex, String afterTopic, long endOffset, @Nullable DeferredStart deferredStart) {}

  /** See {@link DeferredStarts}. */
  public record DeferredStart(RetiredOperation.StartPosition position, boolean sendsRetained) {}

  /** The session clock starts at 0, and elapsed time starts equal to cluster time. */
  static ConnectionState.Offline createOffline(long disconnectedAtMs, long offlineMs) {
    return new ConnectionState.Offline(
        EndReason.UNKNOWN, disconnectedAtMs, -offlineMs, disconnectedAtMs);
  }
}
