package io.onelog.storage.disk;

import static org.agrona.BitUtil.align;

import io.onelog.core.disk.DiskFile;
import io.onelog.core.disk.FileSystem;
import io.onelog.core.disk.IoExecutor;
import io.onelog.storage.Entry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The write path without a write-ahead log, in its best case: every shard has its own thread and an
 * open, preallocated, recycled segment, commits independently, and keeps no index or manifest.
 */
final class DirectSyncStore implements CommitDesignBenchmark.Store {
  private static final int BUFFER_BYTES = 2 << 20;
  private static final int SEGMENT_BYTES = 4 * BUFFER_BYTES;
  private static final int MAX_ENTRY_BYTES = 8 << 10;

  private final List<Shard> shards = new ArrayList<>();

  DirectSyncStore(FileSystem fileSystem, int shardCount) throws IOException {
    for (int shard = 0; shard < shardCount; shard++) {
      shards.add(new Shard(fileSystem, "segment-" + shard));
    }
  }

  @Override
  public boolean isWritable(int shard) {
    return shards.get(shard).filling.remaining() >= MAX_ENTRY_BYTES;
  }

  @Override
  public void append(int shard, Entry entry) {
    Shard target = shards.get(shard);
    target.filling.put(entry.getBuffer().slice(entry.getPosition(), entry.getLength()));
    target.lastIndex = entry.getIndex();
  }

  @Override
  public long getDurableIndex(int shard) {
    return shards.get(shard).durableIndex;
  }

  @Override
  public void sync() {
    shards.forEach(Shard::startSync);
  }

  private static final class Shard {
    private final DiskFile file;
    private final IoExecutor executor;
    private final int blockSize;
    private ByteBuffer filling;
    private ByteBuffer writing;
    private long position;
    private long lastIndex;
    private long durableIndex;
    private boolean syncing;

    Shard(FileSystem fileSystem, String path) throws IOException {
      file = fileSystem.open(path, true);
      executor = fileSystem.createExecutor(path);
      blockSize = fileSystem.getBlockSize();
      filling = fileSystem.allocateAligned(BUFFER_BYTES);
      writing = fileSystem.allocateAligned(BUFFER_BYTES);
      for (int start = 0; start < SEGMENT_BYTES; start += BUFFER_BYTES) {
        file.write(writing.clear(), start);
      }
      file.sync();
    }

    void startSync() {
      if (syncing || filling.position() == 0) {
        return;
      }
      syncing = true;
      ByteBuffer run = filling.limit(align(filling.position(), blockSize)).position(0);
      filling = writing.clear();
      writing = run;
      long start = position + run.remaining() > SEGMENT_BYTES ? 0 : position;
      position = start + run.remaining();
      long syncedIndex = lastIndex;
      executor.submit(
          () -> {
            file.write(run, start);
            file.sync();
            return syncedIndex;
          },
          index -> {
            durableIndex = index;
            syncing = false;
          },
          failure -> {
            throw new UncheckedIOException(failure);
          });
    }
  }
}
