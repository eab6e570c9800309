package io.onelog.stream.server.compaction;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.stream.server.state.ChangeDispatcher;
import io.onelog.stream.server.state.SnapshotEncoder;
import io.onelog.stream.server.state.StateChanges;
import io.onelog.stream.server.state.StatePart;
import org.jspecify.annotations.Nullable;

/**
 * The part of a shard's state that holds the inputs of the pass that can be continued. It is empty
 * before cluster version 3.
 *
 * <pre>
 * 27 PASS_START  0, length, PassStart
 * </pre>
 */
public final class PassStartPart implements StatePart {
  @Since(ClusterVersion.V3)
  private static final byte PASS_START = 27;

  private final ChangeDispatcher changes;
  private @Nullable PassStart start;

  PassStartPart(ChangeDispatcher changes) {
    this.changes = changes;
  }

  @Nullable PassStart getStart() {
    return start;
  }

  /** The pass has ended, or may have lost a chunk. */
  void clearStart() {
    start = null;
  }

  @Since(ClusterVersion.V3)
  public void startPass(PassStart newStart, VersionGate gate, WireWriter log) {
    gate.requireActive(ClusterVersion.V3, "a resumable compaction pass");
    changes.logAndApply(
        changes.startChange(PASS_START, 0).writeBytes(newStart.encode(ClusterVersion.V3)), log);
  }

  @Override
  public byte[] listChangeTypes() {
    return new byte[] {PASS_START};
  }

  @Override
  public boolean applyChange(byte type, long id, WireReader input) {
    start =
        PassStart.CODEC.read(
            new WireReader(input.readBytes()).setClusterVersion(ClusterVersion.V3));
    return false;
  }

  @Override
  @Since(ClusterVersion.V3)
  public void addToSnapshot(SnapshotEncoder snapshot, WireWriter log) {
    if (start != null) {
      StateChanges.startChange(PASS_START, 0, log).writeBytes(start.encode(ClusterVersion.V3));
    }
  }

  @Override
  public long getSizeBytes() {
    return 0;
  }
}
