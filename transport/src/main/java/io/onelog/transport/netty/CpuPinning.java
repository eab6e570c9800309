package io.onelog.transport.netty;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.onelog.core.NativeFunction;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.List;

/**
 * Makes one thread wake up on the CPU whose cache holds its sockets. It is pinned only while it
 * sleeps, so the kernel may move it while it runs, and no thread inherits the restriction.
 */
final class CpuPinning {
  private static final int MAX_CPU_COUNT = 1024;
  private static final long MASK_BYTES = MAX_CPU_COUNT / Byte.SIZE;
  private static final MethodHandle GET_CPU =
      new NativeFunction("sched_getcpu", List.of()).getHandle();
  private static final MethodHandle GET_AFFINITY =
      new NativeFunction("sched_getaffinity", List.of(JAVA_INT, JAVA_LONG, JAVA_LONG)).getHandle();
  private static final MethodHandle SET_AFFINITY =
      new NativeFunction("sched_setaffinity", List.of(JAVA_INT, JAVA_LONG, JAVA_LONG)).getHandle();

  private final MemorySegment allowedCpus = Arena.ofAuto().allocate(MASK_BYTES, Long.BYTES);
  private final MemorySegment currentCpu = Arena.ofAuto().allocate(MASK_BYTES, Long.BYTES);
  private boolean pinned;

  void pinThread() {
    try {
      int cpu = (int) GET_CPU.invokeExact();
      // sched_getaffinity fails on a host with more than MAX_CPU_COUNT processors.
      if (!pinned
          && cpu >= 0
          && (int) GET_AFFINITY.invokeExact(0, MASK_BYTES, allowedCpus.address()) == 0) {
        currentCpu.fill((byte) 0).setAtIndex(JAVA_LONG, cpu / Long.SIZE, 1L << cpu);
        pinned = (int) SET_AFFINITY.invokeExact(0, MASK_BYTES, currentCpu.address()) == 0;
      }
    } catch (Throwable e) {
      throw new IllegalStateException("a native call for the thread's affinity failed", e);
    }
  }

  void unpinThread() {
    try {
      pinned = pinned && (int) SET_AFFINITY.invokeExact(0, MASK_BYTES, allowedCpus.address()) != 0;
    } catch (Throwable e) {
      throw new IllegalStateException("the native call sched_setaffinity failed", e);
    }
  }
}
