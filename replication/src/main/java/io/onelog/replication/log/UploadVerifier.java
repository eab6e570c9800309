package io.onelog.replication.log;

import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.remote.RemoteIndex;
import io.onelog.replication.remote.RemoteStore;
import io.onelog.storage.IoClass;
import io.onelog.storage.ReadCallback;
import io.onelog.storage.ShardLog;
import java.nio.ByteBuffer;

/**
 * Checks once per process that the store still has a replica's local records. An older copy of the
 * disk lists objects that have expired since. Objects expire in order, so the first record decides.
 */
final class UploadVerifier implements ReadCallback {
  private final ReplicationContext context;
  private final ShardLog log;
  private boolean isVerified;
  private long nextReadNanos = Long.MIN_VALUE;

  UploadVerifier(ReplicationContext context, ShardLog log) {
    this.context = context;
    this.log = log;
    isVerified = log.getStartOffset() == log.getEndOffset();
  }

  /** Returns whether the check has passed, and otherwise starts it if it is due. */
  boolean verifyUploads(RemoteIndex index, long logStartOffset) {
    RemoteStore store = context.getRemoteStore();
    if (!isVerified && store != null && context.getTickNanos() >= nextReadNanos) {
      nextReadNanos = context.getTickNanos() + context.getTimeouts().transferTimeout().toNanos();
      long offset = Math.max(logStartOffset, log.getStartOffset());
      store.reader().readByOffset(log.getShardId(), index, offset, 1, IoClass.REDELIVERY, this);
    }
    return isVerified;
  }

  @Override
  public void onEntries(ByteBuffer entries) {
    isVerified = true;
  }

  /** The index lists none of the local records. */
  @Override
  public void onNotFound() {
    isVerified = true;
  }

  @Override
  public void onDamaged(long firstIndex, long lastIndex) {}
}
