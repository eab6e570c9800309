package io.onelog.session.server.state;

import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.WireWriter;
import java.util.Iterator;

/**
 * Encodes the sessions of a shard as they were at its creation, while the shard goes on changing. A
 * session is encoded when its turn comes or just before its first change, whichever is earlier.
 */
final class SessionEncoder {
  static final RecordCodec<Session.Image> CODEC = RecordCodec.of(Session.Image.class);

  private final Iterator<Session> sessions;
  private final int snapshotNumber;
  private final WireWriter writer;

  /** Creates an encoder of {@code sessions}, none of which has {@code snapshotNumber} yet. */
  SessionEncoder(Iterator<Session> sessions, int snapshotNumber, WireWriter writer) {
    this.sessions = sessions;
    this.snapshotNumber = snapshotNumber;
    this.writer = writer;
  }

  /** Encodes {@code session}, unless it is encoded already or is newer than the snapshot. */
  void encodeSession(Session session) {
    if (session.snapshotNumber != snapshotNumber) {
      session.snapshotNumber = snapshotNumber;
      CODEC.write(writer, session.takeImage());
    }
  }

  /** Encodes about {@code sliceBytes}, and returns whether all sessions are encoded. */
  boolean encodeSlice(int sliceBytes) {
    long endSize = (long) writer.getSize() + sliceBytes;
    // A session that needs no encoding counts as one byte, so that such sessions end a slice too.
    while (sessions.hasNext() && writer.getSize() < endSize--) {
      encodeSession(sessions.next());
    }
    return !sessions.hasNext();
  }
}
