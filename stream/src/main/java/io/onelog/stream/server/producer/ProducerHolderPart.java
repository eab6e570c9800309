package io.onelog.stream.server.producer;

import static io.onelog.core.codec.ClusterVersion.V6;
import static io.onelog.stream.server.producer.ProducerHolders.NO_HOLDER;

import io.onelog.core.codec.Since;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.stream.server.state.ChangeDispatcher;
import io.onelog.stream.server.state.SnapshotEncoder;
import io.onelog.stream.server.state.StateChanges;
import io.onelog.stream.server.state.StatePart;

/**
 * Records the holders of the producers of {@link ProducerPart}, which it must follow in a snapshot.
 *
 * <pre>
 * 66 HOLDER  producerId, holderId
 * </pre>
 */
@Since(V6)
public final class ProducerHolderPart implements StatePart {
  private static final byte HOLDER = 66;

  private final ChangeDispatcher changes;
  private final ProducerTable table;

  public ProducerHolderPart(ChangeDispatcher changes, ProducerTable table) {
    this.changes = changes;
    this.table = table;
  }

  /** Charges a known producer to {@code holderId}, unless it has a holder. */
  public void recordHolder(long producerId, char holderId, VersionGate gate, WireWriter log) {
    gate.requireActive(V6, "a producer's holder");
    if (table.getHolderId(producerId) == NO_HOLDER) {
      changes.logAndApply(
          changes.startChange(HOLDER, producerId).writeUnsignedVarint(holderId), log);
    }
  }

  @Override
  public byte[] listChangeTypes() {
    return new byte[] {HOLDER};
  }

  @Override
  public boolean applyChange(byte type, long id, WireReader input) {
    table.setHolderId(id, (char) input.readUnsignedVarint());
    return true;
  }

  @Override
  public void addToSnapshot(SnapshotEncoder snapshot, WireWriter log) {
    snapshot.addItems(
        table.getIdleProducers().listPages(),
        page -> page.forEachRow(row -> writeHolder(row.producerId(), row.holderId(), log)));
    snapshot.addItems(
        table.listActiveHoldings(),
        holding -> writeHolder(holding.producerId(), holding.holderId(), log));
  }

  /** A holder takes no memory beside its producer. */
  @Override
  public long getSizeBytes() {
    return 0;
  }

  private static void writeHolder(long producerId, char holderId, WireWriter log) {
    if (holderId != NO_HOLDER) {
      StateChanges.startChange(HOLDER, producerId, log).writeUnsignedVarint(holderId);
    }
  }
}
