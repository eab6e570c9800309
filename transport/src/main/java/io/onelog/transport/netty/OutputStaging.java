package io.onelog.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.unix.Buffer;
import io.netty.channel.unix.IovArray;
import io.netty.channel.unix.Limits;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.NotYetConnectedException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.agrona.collections.IntArrayList;

/**
 * Holds what all connections of a loop write during one cycle, so that each connection makes one
 * system call and needs no buffer of its own. A connection's bytes are a linked list of fragments
 * of one shared buffer.
 *
 * <p>One commit can release acknowledgments for hundreds of sockets, which take milliseconds to
 * send. They leave in slices, so that {@linkplain SocketConnection#expediteOutput expedited} output
 * passes them.
 */
final class OutputStaging {
  static final int NO_FRAGMENT = -1;
  private static final int MAX_SENDS_WITHOUT_SLICING = 8;
  private static final int MIN_SENDS_PER_SLICE = 32;

  /** A slice grows with the backlog, so that sending keeps up with reading. */
  private static final int BACKLOG_DIVISOR = 4;

  private final NativeEventLoop loop;
  private final ByteBuffer buffer;
  private final ByteBuf bufferView;
  private final long bufferAddress;
  private final IovArray vector = new IovArray(Limits.IOV_MAX);
  private final IntArrayList fragmentStarts = new IntArrayList();
  private final IntArrayList nextFragments = new IntArrayList();
  private final Queue<SocketConnection> writers = new ArrayDeque<>();
  private final Queue<SocketConnection> expeditedWriters = new ArrayDeque<>();
  private final Queue<SocketConnection> flushedWriters = new ArrayDeque<>();
  private final Runnable cycleEnd = this::endCycle;
  private final Runnable continuation = this::continueSending;
  private boolean cycleEndScheduled;
  private boolean continuationScheduled;

  OutputStaging(NativeEventLoop loop, int capacity) {
    this.loop = loop;
    this.buffer = ByteBuffer.allocateDirect(capacity);
    this.bufferView = Unpooled.wrappedBuffer(buffer.duplicate());
    this.bufferAddress = Buffer.memoryAddress(buffer);
  }

  /** Returns scratch space for one system call. */
  IovArray getVector() {
    return vector;
  }

  /** Returns the room that is left, after flushing every connection if there is none. */
  int makeRoom() {
    if (!buffer.hasRemaining()) {
      flushWriters(writers, Integer.MAX_VALUE);
    }
    return buffer.remaining();
  }

  /**
   * Adds bytes that fit after {@code lastFragment} of {@code writer}, and returns its new last
   * fragment.
   */
  int append(SocketConnection writer, int lastFragment, ByteBuffer data, int index, int length) {
    int start = buffer.position();
    buffer.put(start, data, index, length).position(start + length);
    int fragment = fragmentStarts.size();
    if (lastFragment == NO_FRAGMENT) {
      writers.add(writer);
      if (loop.getWriteStage() != null) {
        loop.getWriteStage().startStage(writer, 0);
      }
      scheduleCycleEnd();
    } else if (lastFragment == fragment - 1) {
      return lastFragment;
    } else {
      nextFragments.setInt(lastFragment, fragment);
    }
    fragmentStarts.addInt(start);
    nextFragments.addInt(NO_FRAGMENT);
    return fragment;
  }

  /** Sends the staged bytes of {@code writer} at the end of this cycle. */
  void expediteWriter(SocketConnection writer) {
    expeditedWriters.add(writer);
    scheduleCycleEnd();
  }

  /** Sends the staged bytes of {@code writer} now, and calls no handler. */
  void flushWriter(SocketConnection writer) {
    if (writer.sealStagedBytes()) {
      sendFragments(writer);
    }
  }

  private void sendFragments(SocketConnection writer) {
    int fragment = writer.getFirstFragment();
    int start = fragmentStarts.getInt(fragment);
    Socket socket = writer.socket;
    try {
      if (!socket.isOpen()) {
        finishSend(writer, writer.getStagedBytes());
      } else if (nextFragments.getInt(fragment) != NO_FRAGMENT) {
        finishSend(writer, sendVector(socket, fragment));
      } else {
        finishSend(writer, socket.sendAddress(bufferAddress, start, getEnd(fragment)));
      }
    } catch (IOException | NotYetConnectedException _) {
      writer.failOutput();
      finishSend(writer, writer.getStagedBytes());
    }
  }

  /**
   * Moves the staged bytes after the first {@code consumedBytes} to the writer's overflow queue.
   */
  private void finishSend(SocketConnection writer, long consumedBytes) {
    long skippedBytes = consumedBytes;
    for (int fragment = writer.getFirstFragment();
        fragment != NO_FRAGMENT;
        fragment = nextFragments.getInt(fragment)) {
      int end = getEnd(fragment);
      int length = end - fragmentStarts.getInt(fragment);
      int unsentBytes = Math.clamp(length - skippedBytes, 0, length);
      if (unsentBytes > 0) {
        writer.addOverflow(buffer.slice(end - unsentBytes, unsentBytes));
      }
      skippedBytes -= length;
    }
    writer.clearStagedBytes();
    if (loop.getWriteStage() != null) {
      loop.getWriteStage().finishStage(writer, 0);
    }
    flushedWriters.add(writer);
  }

  private long sendVector(Socket socket, int firstFragment) throws IOException {
    vector.clear();
    for (int fragment = firstFragment;
        fragment != NO_FRAGMENT;
        fragment = nextFragments.getInt(fragment)) {
      int start = fragmentStarts.getInt(fragment);
      if (!vector.add(bufferView, start, getEnd(fragment) - start)) {
        break;
      }
    }
    return socket.writevAddresses(vector.memoryAddress(0), vector.count());
  }

  private int getEnd(int fragment) {
    return fragment + 1 < fragmentStarts.size()
        ? fragmentStarts.getInt(fragment + 1)
        : buffer.position();
  }

  private void scheduleCycleEnd() {
    if (!cycleEndScheduled) {
      cycleEndScheduled = true;
      loop.execute(cycleEnd);
    }
  }

  /** Calls no handler, because it also runs inside {@link SocketConnection#write}. */
  private void flushWriters(Queue<SocketConnection> queue, int maxCount) {
    int count = Math.min(queue.size(), maxCount);
    while (count-- > 0) {
      flushWriter(queue.remove());
    }
    if (writers.isEmpty()) {
      fragmentStarts.clear();
      nextFragments.clear();
      buffer.clear();
    }
  }

  private void endCycle() {
    cycleEndScheduled = false;
    flushWriters(expeditedWriters, Integer.MAX_VALUE);
    sendSlice(writers.size() <= MAX_SENDS_WITHOUT_SLICING ? writers.size() : 0);
  }

  private void continueSending() {
    continuationScheduled = false;
    sendSlice(Math.max(MIN_SENDS_PER_SLICE, writers.size() / BACKLOG_DIVISOR));
  }

  private void sendSlice(int sendCount) {
    flushWriters(writers, sendCount);
    if (!writers.isEmpty() && !continuationScheduled) {
      continuationScheduled = true;
      loop.executeInNextCycle(continuation);
    }
    for (int count = flushedWriters.size(); count > 0; count--) {
      flushedWriters.remove().checkDrained();
    }
  }
}
