package io.onelog.stream.server.growth;

import static io.onelog.core.codec.ClusterVersion.V3;

import io.onelog.core.codec.Since;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.stream.protocol.HandoffChunk;
import io.onelog.stream.server.retained.RetainedTable;
import io.onelog.stream.server.state.ChangeDispatcher;
import io.onelog.stream.server.state.SnapshotEncoder;
import io.onelog.stream.server.state.StateChanges;
import io.onelog.stream.server.state.StatePart;
import java.nio.ByteBuffer;

/**
 * Whether Kafka producers write to the shard, and how much it has inherited from its parent.
 *
 * <pre>
 * 110 PRODUCER_SEEN  0
 * 111 HANDOFF_CHUNK  attempt, chunkIndex (the first change of its entry)
 * </pre>
 */
@Since(V3)
public final class GrowthPart implements StatePart {
  private static final byte PRODUCER_SEEN = 110;

  private static final byte HANDOFF_CHUNK = 111;

  private final ChangeDispatcher changes;
  private final RetainedTable retainedTable;
  private boolean hasProducerBatches;
  private long attempt;
  private int chunkCount;

  /** In a snapshot, this part must precede that of {@code retainedTable}. */
  public GrowthPart(ChangeDispatcher changes, RetainedTable retainedTable) {
    this.changes = changes;
    this.retainedTable = retainedTable;
  }

  /** Returns whether a Kafka producer has written since cluster version 3. */
  public boolean hasProducerBatches() {
    return hasProducerBatches;
  }

  public void markProducerSeen(VersionGate versionGate, WireWriter log) {
    versionGate.requireActive(V3, "the mark of a Kafka producer");
    changes.logAndApply(changes.startChange(PRODUCER_SEEN, 0), log);
  }

  /** Returns whether the shard has stored a chunk from a parent. */
  public boolean isChild() {
    return chunkCount > 0;
  }

  public boolean isNextChunk(HandoffChunk chunk) {
    return chunk.attempt() == attempt
        ? chunk.index() == chunkCount
        : chunk.attempt() > attempt && chunk.index() == 0;
  }

  public boolean hasChunk(HandoffChunk chunk) {
    return chunk.attempt() == attempt && chunk.index() < chunkCount;
  }

  /** Returns the changes of the entry that stores {@code chunk}. */
  public static ByteBuffer encodeChunk(VersionGate versionGate, HandoffChunk chunk) {
    versionGate.requireActive(V3, "a hand-off");
    return StateChanges.startChange(HANDOFF_CHUNK, chunk.attempt(), new WireWriter())
        .writeUnsignedVarint(chunk.index())
        .writeRaw(ByteBuffer.wrap(chunk.changes()))
        .getView();
  }

  @Override
  public byte[] listChangeTypes() {
    return new byte[] {PRODUCER_SEEN, HANDOFF_CHUNK};
  }

  @Override
  public boolean applyChange(byte type, long id, WireReader input) {
    switch (type) {
      case PRODUCER_SEEN -> hasProducerBatches = true;
      case HANDOFF_CHUNK -> {
        attempt = id;
        chunkCount = (int) input.readUnsignedVarint() + 1;
        if (chunkCount == 1) {
          retainedTable.removeAllMessages();
        }
      }
      default -> throw StateChanges.createUnknownTypeError(type);
    }
    return true;
  }

  @Override
  public void addToSnapshot(SnapshotEncoder snapshot, WireWriter log) {
    if (hasProducerBatches) {
      StateChanges.startChange(PRODUCER_SEEN, 0, log);
    }
    if (chunkCount > 0) {
      StateChanges.startChange(HANDOFF_CHUNK, attempt, log).writeUnsignedVarint(chunkCount - 1);
    }
  }

  @Override
  public long getSizeBytes() {
    return 0;
  }
}
