package io.onelog.session.server.state;

import io.onelog.core.codec.AddedIn;
import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.replication.SlicedTask;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot format of a session shard. Records are in {@link RecordCodec} encoding.
 *
 * <pre>
 * int8           version, 7; version 3 has sessions to the end
 * Header
 * Session.Image  repeated sessionCount times
 * QueueSnapshot  parts, repeated to the end
 * </pre>
 */
public final class SessionShardSnapshot {
  private static final byte VERSION = 7;
  private static final byte OLDEST_VERSION = 3;
  private static final RecordCodec<Header> HEADER_CODEC = RecordCodec.of(Header.class);

  record Header(
      long lastConnectionEpoch,
      List<SessionOperation.SetCursors> cursors,
      List<DueWill> dueWills,
      List<EndedSession> endedSessions,
      ShareState.Image shares,
      byte[] credentials,
      @AddedIn(formatVersion = 4) long nextQueueSequence,
      @AddedIn(formatVersion = 4, defaultValue = Integer.MAX_VALUE) int sessionCount,
      @AddedIn(formatVersion = 5) SessionOperation.@Nullable SetTakeoverBounds takeoverBounds,
      @AddedIn(formatVersion = 6) @Nullable OutageHistory outageHistory,
      @AddedIn(formatVersion = 7) Map<Integer, Long> defaultExpiries) {}

  private SessionShardSnapshot() {}

  /** Returns a task that appends {@code state}, as it is during this call, to {@code writer}. */
  public static SlicedTask beginEncoding(SessionShardState state, WireWriter writer) {
    writer.writeByte(VERSION);
    HEADER_CODEC.write(
        writer,
        new Header(
            state.getLastConnectionEpoch(),
            state.getCursors().entrySet().stream()
                .map(
                    cursors ->
                        new SessionOperation.SetCursors(cursors.getKey(), cursors.getValue()))
                .toList(),
            List.copyOf(state.getDueWills().values()),
            List.copyOf(state.getEndedSessions().values()),
            state.getShares().takeImage(),
            state.getCredentials().takeImage(),
            state.getQueues().getNextSequence(),
            state.getSessions().size(),
            state.getTakeoverBounds(),
            state.getOutageHistory(),
            state.getDefaultExpiries().getSecondsByStreamId()));
    SlicedTask sessions = state.beginEncodingSessions(writer);
    QueueSnapshot queues = new QueueSnapshot(state.getQueues());
    return sliceBytes -> sessions.runSlice(sliceBytes) && queues.encodeSlice(writer, sliceBytes);
  }

  /** Returns a task that fills the empty {@code state} from {@code snapshot}. */
  public static SlicedTask beginRestore(ByteBuffer snapshot, SessionShardState state) {
    WireReader reader = new WireReader(snapshot);
    int version = reader.readByte();
    if (version < OLDEST_VERSION || version > VERSION) {
      throw new IllegalStateException("unsupported session snapshot version=" + version);
    }
    reader.setFormatVersion(version);
    Header header = HEADER_CODEC.read(reader);
    state.restoreHeader(header);
    return sliceBytes -> {
      int endRemaining = Math.max(0, reader.getBuffer().remaining() - sliceBytes);
      while (reader.getBuffer().remaining() > endRemaining) {
        if (state.getSessions().size() < header.sessionCount()) {
          state.addSession(Session.restoreImage(SessionEncoder.CODEC.read(reader)));
        } else {
          QueueSnapshot.restorePart(reader, state.getQueues());
        }
      }
      return !reader.hasRemaining();
    };
  }
}
