package io.onelog.replication.remote;

import io.onelog.core.ShardId;
import io.onelog.storage.ShardLog;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Fills the log of a restored shard from the object store, on the log's loop. */
public interface BackupLoader {
  /**
   * Replaces {@code log} by the latest backup of {@code shardId}, unless it is complete or there is
   * none.
   *
   * @param isNeeded once it is false, {@code log} is no longer touched
   * @param onEnded gets whether the log is complete and durable. It never runs during this call.
   */
  void loadBackup(
      ShardId shardId, ShardLog log, BooleanSupplier isNeeded, Consumer<Boolean> onEnded);
}
