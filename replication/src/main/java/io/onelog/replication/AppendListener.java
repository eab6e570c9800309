package io.onelog.replication;

import java.nio.ByteBuffer;

/** Learns of the records that a leader appends. They are uncommitted, and may never commit. */
@FunctionalInterface
public interface AppendListener {
  /**
   * Runs during {@link Replica#append}, so it must not append to or read from a replica.
   *
   * @param records the borrowed batches of the entry, which has {@code recordCount} above 0
   */
  void onAppended(Replica replica, ByteBuffer records, int recordCount);
}
