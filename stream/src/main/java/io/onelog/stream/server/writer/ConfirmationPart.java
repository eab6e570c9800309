package io.onelog.stream.server.writer;

import static io.onelog.core.codec.ClusterVersion.V4;

import io.onelog.core.codec.Since;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.stream.server.state.ChangeDispatcher;
import io.onelog.stream.server.state.SnapshotEncoder;
import io.onelog.stream.server.state.StateChanges;
import io.onelog.stream.server.state.StatePart;

/**
 * The completed sequence with which each writer last confirmed a rejection. A batch with a lower
 * one was overtaken on another path, and may not know that its connections were refused. The values
 * are in the rows of the {@link WriterTable}, whose changes must precede these.
 *
 * <pre>
 * 81 REJECTIONS_CONFIRMED  writerId, completedSequence
 * </pre>
 */
@Since(V4)
public final class ConfirmationPart implements StatePart {
  private static final byte REJECTIONS_CONFIRMED = 81;

  private final ChangeDispatcher changes;
  private final WriterTable writers;

  public ConfirmationPart(ChangeDispatcher changes, WriterTable writers) {
    this.changes = changes;
    this.writers = writers;
  }

  public void confirmRejections(
      VersionGate versionGate, long writerId, long completedSequence, WireWriter log) {
    versionGate.requireActive(V4, "the confirmation of a writer's rejections");
    changes.logAndApply(
        changes.startChange(REJECTIONS_CONFIRMED, writerId).writeUnsignedVarint(completedSequence),
        log);
  }

  @Override
  public byte[] listChangeTypes() {
    return new byte[] {REJECTIONS_CONFIRMED};
  }

  @Override
  public boolean applyChange(byte type, long id, WireReader input) {
    writers.setConfirmedSequence(id, input.readUnsignedVarint());
    return false;
  }

  @Override
  public long getSizeBytes() {
    return 0;
  }

  @Override
  public void addToSnapshot(SnapshotEncoder snapshot, WireWriter log) {
    for (long writerId : writers.listWriterIds()) {
      long sequence = writers.getConfirmedSequence(writers.findRow(writerId));
      if (sequence != 0) {
        StateChanges.startChange(REJECTIONS_CONFIRMED, writerId, log).writeUnsignedVarint(sequence);
      }
    }
  }
}
