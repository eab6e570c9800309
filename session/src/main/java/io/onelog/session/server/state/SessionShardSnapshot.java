package io.onelog.session.server.state;

import static io.onelog.core.codec.ClusterVersion.V3;
import static io.onelog.core.codec.ClusterVersion.V5;

import io.onelog.core.codec.FormatHeader;
import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.replication.SlicedTask;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot format of a session shard. Records are in {@link RecordCodec} encoding.
 *
 * <pre>
 * FormatHeader
 * Header
 * Session.Image  repeated sessionCount times
 * QueueSnapshot  parts, repeated to the end
 * </pre>
 */
public final class SessionShardSnapshot {
  private static final FormatHeader FORMAT = new FormatHeader(7, 7);
  private static final RecordCodec<Header> HEADER_CODEC = RecordCodec.of(Header.class);

  /** What restoring a reservation counts toward a slice. */
  private static final int WILL_RESERVATION_BYTES = 64;

  /** Everything except sessions and queues. */
  public record Header(
      long lastConnectionEpoch,
      List<WillReservation> willReservations,
      List<SessionOperation.SetCursors> cursors,
      List<DueWill> dueWills,
      List<EndedSession> endedSessions,
      ShareState.Image shares,
      byte[] credentials,
      long nextQueueSequence,
      int sessionCount,
      SessionOperation.@Nullable SetTakeoverBounds takeoverBounds,
      long clockMs,
      List<Drain> drains,
      Map<Integer, Long> defaultExpiries,
      @Since(V3) EventState.@Nullable Image events,
      @Since(V5) List<EntryReservation> entryReservations) {}

  private SessionShardSnapshot() {}

  /** Returns a task that appends {@code state}, as it is during this call, to {@code writer}. */
  public static SlicedTask beginEncoding(SessionShardState state, WireWriter writer) {
    FORMAT.write(writer, writer.getClusterVersion());
    HEADER_CODEC.write(
        writer,
        new Header(
            state.getLastConnectionEpoch(),
            state.getWillReservations().listReservations(),
            state.getCursors().entrySet().stream()
                .map(
                    cursors ->
                        new SessionOperation.SetCursors(cursors.getKey(), cursors.getValue()))
                .toList(),
            List.copyOf(state.getEndedConnections().getDueWills().values()),
            List.copyOf(state.getEndedSessions().values()),
            state.getShares().takeImage(),
            state.getCredentials().takeImage(),
            state.getQueues().getNextSequence(),
            state.getSessions().size(),
            state.getTakeoverBounds(),
            state.getEndedConnections().getClockMillis(),
            List.copyOf(state.getEndedConnections().getDrains().values()),
            state.getDefaultExpiries().getSecondsByStreamId(),
            state.getEvents().takeImage(),
            state.getEntryReservations().getReservations()));
    SlicedTask sessions = state.beginEncodingSessions(writer);
    QueueSnapshot queues = new QueueSnapshot(state.getQueues());
    return sliceBytes -> sessions.runSlice(sliceBytes) && queues.encodeSlice(writer, sliceBytes);
  }

  /** Returns a task that fills the empty {@code state} from {@code snapshot}. */
  public static SlicedTask beginRestore(
      ByteBuffer snapshot, SessionShardState state, VersionGate gate) {
    WireReader reader = FORMAT.read(new WireReader(snapshot), gate);
    return beginRestore(reader, HEADER_CODEC.read(reader), SessionEncoder.CODEC::read, state);
  }

  /** The same for a {@code reader} behind the {@code header}, with sessions in any format. */
  public static SlicedTask beginRestore(
      WireReader reader,
      Header header,
      Function<WireReader, Session.Image> sessionDecoder,
      SessionShardState state) {
    state.restoreHeader(header);
    Iterator<WillReservation> reservations = header.willReservations().iterator();
    return sliceBytes -> {
      for (long usedBytes = 0; reservations.hasNext(); usedBytes += WILL_RESERVATION_BYTES) {
        if (usedBytes >= sliceBytes) {
          return false;
        }
        state.getWillReservations().putReservation(reservations.next());
      }
      int endRemaining = Math.max(0, reader.getBuffer().remaining() - sliceBytes);
      while (reader.getBuffer().remaining() > endRemaining) {
        if (state.getSessions().size() < header.sessionCount()) {
          state.addSession(Session.restoreImage(sessionDecoder.apply(reader)));
        } else {
          QueueSnapshot.restorePart(reader, state.getQueues());
        }
      }
      return !reader.hasRemaining();
    };
  }
}
