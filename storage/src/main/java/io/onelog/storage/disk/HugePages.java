package io.onelog.storage.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.agrona.BitUtil.align;

import io.onelog.core.NativeFunction;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;

/** Transparent huge pages for I/O buffers, which the kernel then pins and maps as one extent. */
final class HugePages {
  static final int PAGE_BYTES = 2 << 20;

  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;
  private static final NativeFunction MADVISE =
      new NativeFunction("madvise", List.of(ADDRESS, JAVA_LONG, JAVA_INT));

  private HugePages() {}

  /** Returns a zeroed buffer, which has ordinary pages if the kernel grants no huge ones. */
  static ByteBuffer allocateBuffer(int capacity) {
    int length = align(capacity, PAGE_BYTES);
    ByteBuffer pages = ByteBuffer.allocateDirect(length + PAGE_BYTES - 1).alignedSlice(PAGE_BYTES);
    MemorySegment memory = MemorySegment.ofBuffer(pages);
    // The JDK has already touched the memory, so its ordinary pages must be dropped.
    if (MADVISE.call(memory, (long) length, MADV_HUGEPAGE) == 0
        && MADVISE.call(memory, (long) length, MADV_DONTNEED) == 0) {
      memory.fill((byte) 0);
    }
    return pages.slice(0, capacity);
  }
}
