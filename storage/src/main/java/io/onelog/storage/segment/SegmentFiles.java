package io.onelog.storage.segment;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.storage.segment.SegmentFile.Source;
import io.onelog.storage.wal.WalBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The segment files of one loop's logs. It names new files, deletes those that nothing refers to,
 * and bounds the memory of their indexes.
 */
public final class SegmentFiles {
  private final LongSupplier fileIds;
  private final long maxIndexBytes;
  private final Consumer<Runnable> whenDurable;
  private final Consumer<String> deleteFile;
  private final Long2ObjectHashMap<SegmentFile> filesById = new Long2ObjectHashMap<>();

  /** Files that were created in this boot and may still be {@link SegmentFile#isActive}. */
  private final Set<SegmentFile> activeFiles = new LinkedHashSet<>();

  /** The memory of each loaded index, least recently used first. */
  private final LinkedHashMap<SegmentFile, Long> loadedIndexes = new LinkedHashMap<>();

  private long loadedIndexBytes;

  /**
   * Creates an empty registry.
   *
   * @param fileIds supplies ids that are unique across loops and boots
   * @param whenDurable runs an action once all changes so far are durable
   */
  public SegmentFiles(
      LongSupplier fileIds,
      long maxIndexBytes,
      Consumer<Runnable> whenDurable,
      Consumer<String> deleteFile) {
    this.fileIds = fileIds;
    this.maxIndexBytes = maxIndexBytes;
    this.whenDurable = whenDurable;
    this.deleteFile = deleteFile;
  }

  /**
   * Returns a thread-safe source of file ids for the boot with this {@code generation} of the
   * write-ahead log.
   */
  public static LongSupplier createFileIds(int generation) {
    return new AtomicLong(getFirstFileId(generation))::getAndIncrement;
  }

  public static long getFirstFileId(int generation) {
    return (long) generation << Integer.SIZE;
  }

  public long allocateFileId() {
    return fileIds.getAsLong();
  }

  /** Returns the files in use that earlier boots wrote. */
  public List<SegmentFile> getRecoveredFiles() {
    return filesById.values().stream().filter(file -> !activeFiles.contains(file)).toList();
  }

  /** Keeps {@code file} from being deleted until a matching {@link #release}. */
  public void retain(SegmentFile file) {
    file.addReferences(1);
  }

  public void release(SegmentFile file) {
    if (file.addReferences(-1) == 0) {
      filesById.remove(file.getId());
      activeFiles.remove(file);
      unloadIndex(file);
      deleteFile.accept(file.getPath());
      deleteFile.accept(file.getIndexPath());
    }
  }

  /** Returns a run for each file with entries that only the write-ahead log holds. */
  public List<SegmentRun> takeWalRuns(WalBuffer buffer, int blockSize) {
    List<SegmentRun> runs = new ArrayList<>();
    for (SegmentFile file : activeFiles) {
      if (file.hasUnwrittenEntries()) {
        runs.add(file.takeWalRun(buffer, blockSize));
      }
    }
    return runs;
  }

  /** Forgets the entries and spans that have left the tail cache. */
  public void trimMemory(long firstCachedPosition) {
    for (var iterator = activeFiles.iterator(); iterator.hasNext(); ) {
      SegmentFile file = iterator.next();
      file.getCachedEntries().removeBefore(firstCachedPosition);
      if (file.isActive()) {
        evictSpans(file, file.getCachedEntries().getFirstIndex() - 1);
      } else {
        file.evictAllSpans();
        unloadIndex(file);
        iterator.remove();
      }
    }
  }

  /**
   * Gives {@code file} an index from disk, and unloads the least recently used ones.
   *
   * @param lastEvictedIndex the file's, when the load began
   */
  public void installIndex(SegmentFile file, SpanIndex index, long lastEvictedIndex) {
    if (file.getLoadedIndex() != null
        || isOutdated(file, index, lastEvictedIndex)
        || !filesById.containsKey(file.getId())) {
      return;
    }
    while (!loadedIndexes.isEmpty() && loadedIndexBytes + index.getMemoryBytes() > maxIndexBytes) {
      Map.Entry<SegmentFile, Long> oldest = loadedIndexes.firstEntry();
      unloadIndex(oldest.getKey());
    }
    file.setLoadedIndex(index);
    loadedIndexes.put(file, index.getMemoryBytes());
    loadedIndexBytes += index.getMemoryBytes();
  }

  /** Returns the memory of all live and loaded indexes. */
  public long computeIndexBytes() {
    return loadedIndexBytes
        + activeFiles.stream()
            .mapToLong(file -> requireNonNull(file.getLiveIndex()).getMemoryBytes())
            .sum();
  }

  public void markIndexUsed(SegmentFile file) {
    Long memoryBytes = loadedIndexes.get(file);
    if (memoryBytes != null) {
      loadedIndexes.putLast(file, memoryBytes);
    }
  }

  /**
   * Shrinks the live index of {@code file}, whose entries up to {@code lastStoredIndex} are on
   * disk.
   */
  void evictSpans(SegmentFile file, long lastStoredIndex) {
    long lastEvictedIndex = file.getLastEvictedIndex();
    file.evictSpans(lastStoredIndex);
    SpanIndex index = file.getLoadedIndex();
    if (index != null && isOutdated(file, index, lastEvictedIndex)) {
      unloadIndex(file);
    }
  }

  /** Releases {@code file} once no recovery can bring back a state that refers to it. */
  void releaseWhenDurable(SegmentFile file) {
    whenDurable.accept(() -> release(file));
  }

  SegmentFile createFile(ShardId shardId, Source source) {
    SegmentFile file = new SegmentFile(shardId, allocateFileId(), source);
    filesById.put(file.getId(), file);
    activeFiles.add(file);
    return file;
  }

  /** Returns file {@code id}. One that is unknown was written by an earlier boot. */
  SegmentFile getFile(ShardId shardId, long id) {
    return filesById.computeIfAbsent(id, (long unknownId) -> new SegmentFile(shardId, id, null));
  }

  /**
   * An index that ends early means damage, unless more spans were evicted since {@code
   * lastEvictedIndex}.
   */
  private static boolean isOutdated(SegmentFile file, SpanIndex index, long lastEvictedIndex) {
    return file.getLastEvictedIndex() > Math.max(lastEvictedIndex, index.getLastIndex());
  }

  /** Makes the next read of {@code file} load its index again. */
  public void unloadIndex(SegmentFile file) {
    Long memoryBytes = loadedIndexes.remove(file);
    if (memoryBytes != null) {
      loadedIndexBytes -= memoryBytes;
      file.setLoadedIndex(null);
    }
  }
}
