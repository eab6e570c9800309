package io.onelog.transport.netty;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.channel.unix.FileDescriptor;
import io.onelog.core.NativeFunction;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.VarHandle;
import java.util.Collections;
import java.util.List;

/**
 * The submission and completion queues of one io_uring instance. One thread uses it at a time. The
 * layouts are those of {@code linux/io_uring.h}:
 *
 * <pre>
 * io_uring_params (120 bytes): uint32 cq_entries at 4 and flags at 8, then offsets into the rings:
 *     submission tail at 44, array at 64; completion head at 80, tail at 84, cqes at 100
 * io_uring_sqe (64 bytes): uint8 opcode at 0, int32 fd at 4, uint64 addr at 16, uint32 len at 24,
 *     uint32 msg_flags at 28, uint64 user_data at 32
 * io_uring_cqe (16 bytes): uint64 user_data at 0, int32 res at 8
 * </pre>
 */
final class IoUring implements AutoCloseable {
  private static final long SYS_IO_URING_SETUP = 425;
  private static final long SYS_IO_URING_ENTER = 426;

  /** Kernels before 5.18 reject this flag, and so are not used. */
  private static final int SETUP_SUBMIT_ALL = 1 << 7;

  private static final long ENTER_GETEVENTS = 1;
  private static final long RINGS_FILE_OFFSET = 0;
  private static final long REQUESTS_FILE_OFFSET = 0x1000_0000;
  private static final int PROT_READ_WRITE = 3;
  private static final int MAP_SHARED = 1;
  private static final long PARAMETERS_BYTES = 120;
  private static final long REQUEST_BYTES = 64;
  private static final long COMPLETION_BYTES = 16;

  private static final VarHandle RING_INDEX = JAVA_INT.varHandle();
  private static final NativeFunction SETUP =
      new NativeFunction(
          "syscall",
          List.of(JAVA_LONG, JAVA_LONG, ADDRESS),
          Linker.Option.firstVariadicArg(1),
          Linker.Option.captureCallState("errno"));
  private static final MethodHandle ENTER =
      new NativeFunction(
              "syscall", Collections.nCopies(7, JAVA_LONG), Linker.Option.firstVariadicArg(1))
          .getHandle();
  private static final MethodHandle MMAP =
      NativeFunction.createHandle(
          "mmap",
          FunctionDescriptor.of(
              ADDRESS, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
  private static final NativeFunction MUNMAP =
      new NativeFunction("munmap", List.of(ADDRESS, JAVA_LONG));

  /** Receives the completions of {@link #drainCompletions}. */
  interface CompletionHandler {
    /** A negative {@code result} is an error number. */
    void onCompletion(long userData, int result);
  }

  private final FileDescriptor ring;
  private final int requestMask;
  private final int completionMask;
  private final long requestTailOffset;
  private final long completionHeadOffset;
  private final long completionTailOffset;
  private final long completionsOffset;
  private MemorySegment rings = MemorySegment.NULL;
  private MemorySegment requests = MemorySegment.NULL;
  private int requestHead;
  private int requestTail;
  private int completionHead;

  /**
   * Creates a ring for {@code capacity} requests, which must be a power of two.
   *
   * @throws IOException if the kernel lacks or forbids io_uring
   */
  IoUring(int capacity) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment parameters = arena.allocate(PARAMETERS_BYTES, Long.BYTES);
      MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
      parameters.set(JAVA_INT, 8, SETUP_SUBMIT_ALL);
      int descriptor = SETUP.call(errno, SYS_IO_URING_SETUP, (long) capacity, parameters);
      if (descriptor < 0) {
        throw new IOException("io_uring_setup failed with errno=" + errno.get(JAVA_INT, 0));
      }
      ring = new FileDescriptor(descriptor);
      requestMask = capacity - 1;
      completionMask = parameters.get(JAVA_INT, 4) - 1;
      requestTailOffset = parameters.get(JAVA_INT, 44);
      completionHeadOffset = parameters.get(JAVA_INT, 80);
      completionTailOffset = parameters.get(JAVA_INT, 84);
      completionsOffset = parameters.get(JAVA_INT, 100);
      long arrayOffset = parameters.get(JAVA_INT, 64);
      long arrayEnd = arrayOffset + (long) capacity * Integer.BYTES;
      long completionsEnd = completionsOffset + (completionMask + 1L) * COMPLETION_BYTES;
      rings = mapRegion(RINGS_FILE_OFFSET, Math.max(arrayEnd, completionsEnd));
      requests = mapRegion(REQUESTS_FILE_OFFSET, capacity * REQUEST_BYTES);
      for (int index = 0; index < capacity; index++) {
        rings.set(JAVA_INT, arrayOffset + (long) index * Integer.BYTES, index);
      }
    }
  }

  /** At most the ring's capacity of requests may precede a {@link #submitRequests}. */
  void queueRequest(
      byte opcode, int descriptor, long address, int length, int messageFlags, long userData) {
    long offset = (requestTail++ & requestMask) * REQUEST_BYTES;
    requests.set(JAVA_BYTE, offset, opcode);
    requests.set(JAVA_INT, offset + 4, descriptor);
    requests.set(JAVA_LONG, offset + 16, address);
    requests.set(JAVA_INT, offset + 24, length);
    requests.set(JAVA_INT, offset + 28, messageFlags);
    requests.set(JAVA_LONG, offset + 32, userData);
  }

  /**
   * Returns how many of the queued requests the kernel has accepted. Each of those gets a
   * completion, and the others are discarded.
   */
  int submitRequests() {
    RING_INDEX.setRelease(rings, requestTailOffset, requestTail);
    int acceptedCount = Math.max(0, enterRing(requestTail - requestHead, 0, 0));
    requestHead += acceptedCount;
    requestTail = requestHead;
    return acceptedCount;
  }

  /** Blocks until a completion is available or a signal arrives. */
  void waitForCompletion() {
    var _ = enterRing(0, 1, ENTER_GETEVENTS);
  }

  /** Passes the available completions to {@code handler}, and returns their number. */
  int drainCompletions(CompletionHandler handler) {
    int count = (int) RING_INDEX.getAcquire(rings, completionTailOffset) - completionHead;
    for (int index = 0; index < count; index++) {
      long offset = completionsOffset + (completionHead++ & completionMask) * COMPLETION_BYTES;
      handler.onCompletion(rings.get(JAVA_LONG, offset), rings.get(JAVA_INT, offset + 8));
    }
    RING_INDEX.setRelease(rings, completionHeadOffset, completionHead);
    return count;
  }

  @Override
  public void close() {
    for (MemorySegment region : List.of(rings, requests)) {
      if (region.byteSize() > 0) {
        MUNMAP.call(region, region.byteSize());
      }
    }
    rings = MemorySegment.NULL;
    requests = MemorySegment.NULL;
    SocketHandle.closeDescriptor(ring);
  }

  private int enterRing(long submitCount, long minCompletions, long flags) {
    try {
      long descriptor = ring.intValue();
      return (int)
          ENTER.invokeExact(
              SYS_IO_URING_ENTER, descriptor, submitCount, minCompletions, flags, 0L, 0L);
    } catch (Throwable e) {
      throw new IllegalStateException("the native call io_uring_enter failed", e);
    }
  }

  /** Closes the ring if it fails. */
  @SuppressWarnings("restricted") // The launcher enables native access.
  private MemorySegment mapRegion(long fileOffset, long length) throws IOException {
    MemorySegment region;
    try {
      region =
          (MemorySegment)
              MMAP.invokeExact(
                  0L, length, PROT_READ_WRITE, MAP_SHARED, ring.intValue(), fileOffset);
    } catch (Throwable e) {
      throw new IllegalStateException("the native call mmap failed", e);
    }
    if (region.address() == -1) {
      close();
      throw new IOException("cannot map length=" + length + " of an io_uring instance");
    }
    return region.reinterpret(length);
  }
}
