package io.onelog.session.state;

import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import java.util.List;

/**
 * The snapshot format of a session shard. Records are in {@link RecordCodec} encoding.
 *
 * <pre>
 * int8           version, 2
 * Header
 * Session.Image  repeated to the end
 * </pre>
 */
public final class ShardSnapshot {
  private static final byte VERSION = 2;
  private static final int TYPICAL_SESSION_BYTES = 96;
  private static final RecordCodec<Header> HEADER_CODEC = RecordCodec.of(Header.class);
  private static final RecordCodec<Session.Image> SESSION_CODEC =
      RecordCodec.of(Session.Image.class);

  record Header(
      long lastConnectionEpoch,
      List<Operation.SetCursors> cursors,
      List<DueWill> dueWills,
      List<EndedSession> endedSessions,
      ShareState.Image shares) {}

  private ShardSnapshot() {}

  /** Encodes {@code state}. */
  public static byte[] encodeState(ShardState state) {
    WireWriter writer = new WireWriter(TYPICAL_SESSION_BYTES * (state.getSessions().size() + 1));
    writer.writeByte(VERSION);
    HEADER_CODEC.write(
        writer,
        new Header(
            state.getLastConnectionEpoch(),
            state.getCursors().entrySet().stream()
                .map(cursors -> new Operation.SetCursors(cursors.getKey(), cursors.getValue()))
                .toList(),
            List.copyOf(state.getDueWills().values()),
            List.copyOf(state.getEndedSessions().values()),
            state.getShares().takeImage()));
    for (Session session : state.getSessions()) {
      SESSION_CODEC.write(writer, session.takeImage());
    }
    return writer.toByteArray();
  }

  /** Fills the empty {@code state} from {@code snapshot}. */
  public static void restoreState(byte[] snapshot, ShardState state) {
    WireReader reader = new WireReader(snapshot);
    int version = reader.readByte();
    if (version != VERSION) {
      throw new IllegalStateException("unsupported session snapshot version=" + version);
    }
    state.restoreHeader(HEADER_CODEC.read(reader));
    while (reader.hasRemaining()) {
      state.addSession(Session.restoreImage(SESSION_CODEC.read(reader)));
    }
  }
}
