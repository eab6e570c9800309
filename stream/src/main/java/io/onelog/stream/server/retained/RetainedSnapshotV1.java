package io.onelog.stream.server.retained;

import io.onelog.core.codec.DecodeException;
import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.WireReader;
import io.onelog.stream.mapping.Publication;
import io.onelog.stream.server.retained.RetainedTable.Policy;
import io.onelog.stream.server.retained.RetainedTable.Stored;
import io.onelog.stream.server.retained.RetainedTable.Update;

/** Reads a {@link RetainedTable} as version 0.1.0 stored it. */
public final class RetainedSnapshotV1 {
  private static final RecordCodec<Stored> STORED_CODEC = RecordCodec.of(Stored.class);
  private static final RecordCodec<Policy> POLICY_CODEC = RecordCodec.of(Policy.class);

  private RetainedSnapshotV1() {}

  /**
   * Fills the empty {@code table} from a snapshot, all of which is committed by the time it is
   * used. Its records are in {@link RecordCodec} encoding.
   *
   * <pre>
   * unsigned varint count, Stored in topic order
   * unsigned varint count, Stored and Policy of each uncommitted change
   * </pre>
   */
  public static void readSnapshot(WireReader input, RetainedTable table) {
    for (int count = input.readLength(); count > 0; count--) {
      Stored stored = STORED_CODEC.read(input);
      if (table.hasMessage(stored.topic())) {
        throw new DecodeException("the snapshot repeats topic=" + stored.topic());
      }
      table.putMessage(StoredMessageCodec.limitUserProperties(stored), Publication.NO_CLIENT);
    }
    for (int count = input.readLength(); count > 0; count--) {
      table.applyChange(
          new Update(
              StoredMessageCodec.limitUserProperties(STORED_CODEC.read(input)),
              POLICY_CODEC.read(input),
              Publication.NO_CLIENT));
    }
  }
}
