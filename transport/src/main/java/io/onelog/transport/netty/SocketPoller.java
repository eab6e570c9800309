package io.onelog.transport.netty;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.netty.channel.epoll.Native;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The sockets of one loop, in an epoll instance. It handles all events of a poll, in slices, before
 * it polls again, so no socket starves.
 *
 * <pre>
 * struct epoll_event: uint32 events, 4 bytes of padding except on x86-64, int32 descriptor, 4 bytes
 * </pre>
 */
final class SocketPoller implements AutoCloseable {
  private static final long EVENT_BYTES = "amd64".equals(System.getProperty("os.arch")) ? 12 : 16;
  private static final long DESCRIPTOR_OFFSET = EVENT_BYTES - Long.BYTES;
  private static final int MAX_EVENT_COUNT = 1024;
  private static final long SLICE_NANOS = Duration.ofMillis(1).toNanos();
  private static final int EVENTS_PER_PREFETCH = 32;
  private static final int EVENTS_PER_CLOCK_READ = 4;

  private final FileDescriptor epoll = Native.newEpollCreate();
  private final Int2ObjectHashMap<SocketHandle> handlesByDescriptor = new Int2ObjectHashMap<>();
  private final MemorySegment events =
      Arena.ofAuto().allocate(MAX_EVENT_COUNT * EVENT_BYTES, Long.BYTES);

  /** Resolved at the poll, because a descriptor may be reused before its event is handled. */
  private final @Nullable SocketHandle[] readyHandles = new SocketHandle[MAX_EVENT_COUNT];

  private int eventCount;
  private int nextEventIndex;

  @SuppressWarnings("UnusedVariable") // Keeps the loads of prefetchHandles.
  private int prefetchSum;

  /** Returns a descriptor that is readable while a socket is ready. */
  int getDescriptor() {
    return epoll.intValue();
  }

  int getSocketCount() {
    return handlesByDescriptor.size();
  }

  void setInterest(SocketHandle handle, int eventMask) {
    int descriptor = handle.socket.intValue();
    try {
      if (handlesByDescriptor.put(descriptor, handle) == null) {
        Native.epollCtlAdd(epoll.intValue(), descriptor, eventMask);
      } else {
        Native.epollCtlMod(epoll.intValue(), descriptor, eventMask);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot register descriptor=" + descriptor, e);
    }
  }

  /** The socket must be open. */
  void removeSocket(SocketHandle handle) {
    int descriptor = handle.socket.intValue();
    try {
      if (handlesByDescriptor.remove(descriptor) != null) {
        Native.epollCtlDel(epoll.intValue(), descriptor);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot unregister descriptor=" + descriptor, e);
    }
  }

  /** Collects the ready sockets and returns their number. No event may be pending. */
  int pollEvents() {
    nextEventIndex = 0;
    eventCount = Math.max(0, PollCalls.readEpollEvents(epoll.intValue(), events, MAX_EVENT_COUNT));
    for (int index = 0; index < eventCount; index++) {
      readyHandles[index] =
          handlesByDescriptor.get(events.get(JAVA_INT, index * EVENT_BYTES + DESCRIPTOR_OFFSET));
    }
    return eventCount;
  }

  boolean hasPendingEvents() {
    return nextEventIndex < eventCount;
  }

  /** Returns whether the last poll may have left ready sockets for lack of room. */
  boolean isPollTruncated() {
    return eventCount == MAX_EVENT_COUNT;
  }

  /** Handles pending events for about a millisecond. */
  void handleEvents() {
    long startNanos = System.nanoTime();
    while (hasPendingEvents()) {
      int index = nextEventIndex++;
      if (index % EVENTS_PER_PREFETCH == 0) {
        prefetchHandles(index, Math.min(eventCount, index + EVENTS_PER_PREFETCH));
      }
      SocketHandle handle = readyHandles[index];
      readyHandles[index] = null;
      if (handle != null) {
        handle.dispatchEvent(events.get(JAVA_INT, index * EVENT_BYTES));
      }
      if (nextEventIndex % EVENTS_PER_CLOCK_READ == 0
          && System.nanoTime() - startNanos > SLICE_NANOS) {
        return;
      }
    }
  }

  private void prefetchHandles(int startIndex, int endIndex) {
    int sum = 0;
    for (int index = startIndex; index < endIndex; index++) {
      SocketHandle handle = readyHandles[index];
      sum += handle == null ? 0 : handle.prefetchState();
    }
    prefetchSum = sum;
  }

  @Override
  public void close() {
    List.copyOf(handlesByDescriptor.values()).forEach(SocketHandle::closeHandle);
    SocketHandle.closeDescriptor(epoll);
  }
}
