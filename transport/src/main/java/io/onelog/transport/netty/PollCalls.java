package io.onelog.transport.netty;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.onelog.core.os.NativeFunction;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.List;

/** The system calls of a loop's cycle that Netty does not expose. They allocate nothing. */
final class PollCalls {
  private static final MethodHandle EPOLL_WAIT =
      new NativeFunction("epoll_wait", List.of(JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_INT))
          .getHandle();
  private static final MethodHandle PPOLL =
      new NativeFunction("ppoll", List.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG)).getHandle();

  private PollCalls() {}

  /** Stores the ready events without blocking, and returns their number. */
  static int readEpollEvents(int epollDescriptor, MemorySegment events, int maxCount) {
    try {
      return (int) EPOLL_WAIT.invokeExact(epollDescriptor, events.address(), maxCount, 0);
    } catch (Throwable e) {
      throw new IllegalStateException("the native call epoll_wait failed", e);
    }
  }

  /** Returns the number of ready descriptors, 0 after the timeout, or -1 after a signal. */
  static int waitForDescriptors(MemorySegment requests, long count, MemorySegment timeout) {
    try {
      return (int) PPOLL.invokeExact(requests.address(), count, timeout.address(), 0L);
    } catch (Throwable e) {
      throw new IllegalStateException("the native call ppoll failed", e);
    }
  }
}
