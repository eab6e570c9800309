package io.onelog.transport.netty;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import io.netty.channel.epoll.Native;
import io.netty.channel.unix.FileDescriptor;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Blocks one thread until a descriptor is readable, a timeout ends or another thread wakes it.
 *
 * <pre>
 * struct pollfd:   int32 descriptor, int16 requested events, int16 returned events
 * struct timespec: int64 seconds, int64 nanoseconds
 * </pre>
 */
final class DescriptorWaiter implements AutoCloseable {
  /** The kernel ignores a negative descriptor. */
  static final int NO_DESCRIPTOR = -1;

  private static final short POLLIN = 0x1;
  private static final long REQUEST_BYTES = 8;
  private static final int REQUESTED_EVENTS_OFFSET = 4;
  private static final int RETURNED_EVENTS_OFFSET = 6;
  private static final long NANOS_PER_SECOND = 1_000_000_000;

  private final FileDescriptor wakeUpEvent = Native.newEventFd();
  private final AtomicBoolean needsWakeUp = new AtomicBoolean();
  private final MemorySegment timeout = Arena.ofAuto().allocate(JAVA_LONG, 2);
  private MemorySegment requests = MemorySegment.NULL;
  private int descriptorCount;
  private boolean hasDescriptor;

  /**
   * Begins a wait for {@code count} descriptors. The caller then looks for work, because it misses
   * the wake-ups that preceded this call.
   */
  void prepareWait(int count) {
    if (requests.byteSize() <= count * REQUEST_BYTES) {
      requests = Arena.ofAuto().allocate((count + 1) * REQUEST_BYTES, REQUEST_BYTES);
    }
    descriptorCount = count;
    setDescriptor(count, wakeUpEvent.intValue());
    hasDescriptor = false;
    needsWakeUp.set(true);
  }

  void setDescriptor(int index, int descriptor) {
    hasDescriptor |= descriptor != NO_DESCRIPTOR;
    requests.set(JAVA_INT, index * REQUEST_BYTES, descriptor);
    requests.set(JAVA_SHORT, index * REQUEST_BYTES + REQUESTED_EVENTS_OFFSET, POLLIN);
    requests.set(JAVA_SHORT, index * REQUEST_BYTES + RETURNED_EVENTS_OFFSET, (short) 0);
  }

  void waitForEvents(long timeoutNanos) {
    if (timeoutNanos == 0) {
      needsWakeUp.set(false);
      if (!hasDescriptor) {
        return;
      }
    }
    timeout.setAtIndex(JAVA_LONG, 0, timeoutNanos / NANOS_PER_SECOND);
    timeout.setAtIndex(JAVA_LONG, 1, timeoutNanos % NANOS_PER_SECOND);
    int readyCount = PollCalls.waitForDescriptors(requests, descriptorCount + 1L, timeout);
    needsWakeUp.set(false);
    if (readyCount > 0 && isReadable(descriptorCount)) {
      Native.eventFdRead(wakeUpEvent.intValue());
    }
  }

  boolean isReadable(int index) {
    return requests.get(JAVA_SHORT, index * REQUEST_BYTES + RETURNED_EVENTS_OFFSET) != 0;
  }

  /** Thread-safe. It makes a system call only if the thread waits or is about to. */
  void wakeUp() {
    if (needsWakeUp.get() && needsWakeUp.compareAndSet(true, false)) {
      Native.eventFdWrite(wakeUpEvent.intValue(), 1);
    }
  }

  @Override
  public void close() {
    SocketHandle.closeDescriptor(wakeUpEvent);
  }
}
