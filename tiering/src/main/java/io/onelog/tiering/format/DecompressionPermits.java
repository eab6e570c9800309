package io.onelog.tiering.format;

import io.onelog.storage.Entry;
import io.onelog.stream.record.Compression;
import io.onelog.stream.record.RecordBatch;
import java.nio.ByteBuffer;
import java.util.concurrent.Semaphore;

/**
 * Bounds the threads of this process that decompress batches for their keys. Each may need 24 MiB
 * while its buffer grows, and the key index and every loop's uploads read a batch at the same time.
 */
public final class DecompressionPermits {
  private static final long HEAP_BYTES_PER_PERMIT = 256L << 20;
  private static final Semaphore PERMITS =
      new Semaphore(
          Math.clamp(
              Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_PERMIT, 1, Integer.MAX_VALUE),
          true);

  private DecompressionPermits() {}

  /**
   * Runs {@code task}, which reads {@code entry}. It blocks only if that has a compressed batch.
   */
  static void runTask(Entry entry, Runnable task) {
    if (!hasCompressedBatch(entry)) {
      task.run();
      return;
    }
    PERMITS.acquireUninterruptibly();
    try {
      task.run();
    } finally {
      PERMITS.release();
    }
  }

  public static boolean hasCompressedBatch(Entry entry) {
    ByteBuffer batches = entry.sliceRecords();
    RecordBatch batch = new RecordBatch();
    for (int position = 0; position < batches.limit(); position += batch.getSizeBytes()) {
      if (batch.wrap(batches, position).getCompression() != Compression.NONE) {
        return true;
      }
    }
    return false;
  }
}
