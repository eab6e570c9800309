package io.onelog.tiering.read;

import io.onelog.core.loop.WorkBudget;
import io.onelog.tiering.format.Section;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Loads, verifies and caches compressed blocks. One request loads an extent of adjacent blocks. */
final class BlockLoader {
  /** Computing a CRC32C costs this much less than the work budget's decoding. */
  private static final int CHECKSUM_SPEEDUP = 16;

  /** A block within the {@code bytes} that were read from {@code readPosition} of its object. */
  @SuppressWarnings("ArrayRecordComponent") // Blocks are never compared.
  record LoadedBlock(int blockIndex, byte[] bytes, long readPosition) {}

  private record BlockId(String key, int blockIndex) {}

  private final RequestQueue requests;
  private final SectionCache cache;
  private final WorkBudget workBudget;
  private final int requestBytes;
  private final Map<BlockId, Extent> extentsByBlock = new HashMap<>();

  BlockLoader(RequestQueue requests, SectionCache cache, WorkBudget workBudget, int requestBytes) {
    this.requests = requests;
    this.cache = cache;
    this.workBudget = workBudget;
    this.requestBytes = requestBytes;
  }

  /**
   * Gives {@code onLoaded} block {@code blockIndex}, and as many of the next as are in memory and
   * fit {@code maxEntryBytes}. A callback may run during the call, and none does if {@code mayLoad}
   * refuses the size of a request.
   */
  void loadBlocks(
      OpenObject object,
      int blockIndex,
      int maxEntryBytes,
      IntPredicate mayLoad,
      Consumer<List<LoadedBlock>> onLoaded,
      Consumer<IOException> onFailure) {
    int endIndex = blockIndex + 1;
    long entryBytes = object.getBlock(blockIndex).entryBytes();
    for (; endIndex < object.getBlockCount(); endIndex++) {
      entryBytes += object.getBlock(endIndex).entryBytes();
      if (entryBytes > maxEntryBytes) {
        break;
      }
    }
    Extent extent = findExtent(object, blockIndex);
    if (extent == null) {
      // Many readers would otherwise evict each other's blocks before their use.
      int maxEndIndex = cache.hasRoom(requestBytes) ? endIndex : blockIndex + 1;
      extent =
          new Extent(object, blockIndex, findRequestEnd(object, blockIndex, maxEndIndex), false);
      if (!mayLoad.test(extent.getSizeBytes())) {
        return;
      }
      extent.startLoad();
    }
    if (extent.bytes != null) {
      onLoaded.accept(collectBlocks(object, blockIndex, endIndex));
    } else {
      extent.waiters.addWaiter(
          loaded -> {
            // An earlier waiter may have caused its eviction.
            loaded.addToCache();
            loadBlocks(object, blockIndex, maxEntryBytes, mayLoad, onLoaded, onFailure);
          },
          onFailure);
    }
  }

  /** Returns whether a read of {@code blockIndex} seems to continue an earlier one. */
  boolean isSequential(OpenObject object, int blockIndex) {
    Extent extent = findExtent(object, blockIndex);
    return (extent != null && extent.isReadAhead) || findExtent(object, blockIndex - 1) != null;
  }

  /** Lets the extents give way that a read from {@code firstIndex} to {@code lastIndex} ends. */
  void markConsumed(OpenObject object, int firstIndex, int lastIndex) {
    for (int blockIndex = firstIndex; blockIndex <= lastIndex; blockIndex++) {
      Extent extent = findExtent(object, blockIndex);
      if (extent != null && extent.endIndex == blockIndex + 1) {
        cache.markConsumed(extent);
      }
    }
  }

  /**
   * Starts to load {@code windowBytes} from {@code firstIndex} on, as far as requests and memory
   * are spare. Returns the part of the window that extends beyond the object.
   */
  long readAhead(OpenObject object, int firstIndex, long windowBytes) {
    long remainingBytes = windowBytes;
    for (int index = firstIndex; index < object.getBlockCount() && remainingBytes > 0; index++) {
      if (findExtent(object, index) == null) {
        Extent extent =
            new Extent(object, index, findRequestEnd(object, index, object.getBlockCount()), true);
        if (!requests.hasSpareCapacity() || !cache.hasRoom(extent.getSizeBytes())) {
          return 0;
        }
        extent.startLoad();
      }
      remainingBytes -= object.getBlock(index).section().length();
    }
    return remainingBytes;
  }

  private @Nullable Extent findExtent(OpenObject object, int blockIndex) {
    return extentsByBlock.get(new BlockId(object.key(), blockIndex));
  }

  private int findRequestEnd(OpenObject object, int firstIndex, int maxEndIndex) {
    long maxEndPosition = object.getBlock(firstIndex).section().position() + requestBytes;
    int endIndex = firstIndex + 1;
    while (endIndex < maxEndIndex
        && object.getBlock(endIndex).section().getEndPosition() <= maxEndPosition
        && findExtent(object, endIndex) == null) {
      endIndex++;
    }
    return endIndex;
  }

  private List<LoadedBlock> collectBlocks(OpenObject object, int firstIndex, int endIndex) {
    List<LoadedBlock> blocks = new ArrayList<>();
    for (int blockIndex = firstIndex; blockIndex < endIndex; blockIndex++) {
      Extent extent = findExtent(object, blockIndex);
      byte[] bytes = extent == null ? null : extent.bytes;
      if (extent == null || bytes == null) {
        break;
      }
      cache.useItem(extent);
      blocks.add(new LoadedBlock(blockIndex, bytes, extent.position));
    }
    return blocks;
  }

  private final class Extent implements SectionCache.Item {
    private final OpenObject object;
    private final int firstIndex;
    private final boolean isReadAhead;
    private final long position;
    private final int sizeBytes;
    private final Waiters<Extent> waiters = new Waiters<>();
    private int endIndex;
    private byte @Nullable [] bytes;

    Extent(OpenObject object, int firstIndex, int endIndex, boolean isReadAhead) {
      this.object = object;
      this.firstIndex = firstIndex;
      this.endIndex = endIndex;
      this.isReadAhead = isReadAhead;
      position = getSection(firstIndex).position();
      sizeBytes = (int) (getSection(endIndex - 1).getEndPosition() - position);
    }

    @Override
    public int getSizeBytes() {
      return sizeBytes;
    }

    @Override
    public void evict() {
      for (int blockIndex = firstIndex; blockIndex < endIndex; blockIndex++) {
        extentsByBlock.remove(new BlockId(object.key(), blockIndex), this);
      }
    }

    void startLoad() {
      registerBlocks();
      cache.addReservedBytes(sizeBytes);
      requests.getObject(object.key(), position, sizeBytes, this::completeLoad, this::failLoad);
    }

    void addToCache() {
      cache.useItem(this);
      registerBlocks();
    }

    private void registerBlocks() {
      for (int blockIndex = firstIndex; blockIndex < endIndex; blockIndex++) {
        extentsByBlock.putIfAbsent(new BlockId(object.key(), blockIndex), this);
      }
    }

    /** Keeps the blocks before the first corrupt one. A waiter for a later one requests it anew. */
    private void completeLoad(byte[] received) {
      workBudget.chargeBytes(received.length / CHECKSUM_SPEEDUP);
      int intactEndIndex = firstIndex;
      while (intactEndIndex < endIndex && getSection(intactEndIndex).isIntact(received, position)) {
        intactEndIndex++;
      }
      cache.addReservedBytes(-sizeBytes);
      evict();
      if (intactEndIndex == firstIndex) {
        waiters.failAll(
            new IOException(
                "key=%s: blockIndex=%d fails its checksum".formatted(object.key(), firstIndex)));
        return;
      }
      endIndex = intactEndIndex;
      bytes = received;
      addToCache();
      waiters.completeAll(this);
    }

    private void failLoad(IOException failure) {
      cache.addReservedBytes(-sizeBytes);
      evict();
      waiters.failAll(failure);
    }

    private Section getSection(int blockIndex) {
      return object.getBlock(blockIndex).section();
    }
  }
}
