package io.onelog.transport.netty;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * Sends to many sockets with one io_uring system call.
 *
 * <p>With {@code MSG_DONTWAIT}, each send ends inside that call. The ring therefore holds no socket
 * and owes no thread any work between calls, so its loop may change threads, and a killed process
 * closes its sockets as it does without a ring. See journal/58-socket-path.md.
 */
final class SendBatch implements AutoCloseable {
  private static final int CAPACITY = 64;
  private static final byte OPCODE_SEND = 26;
  private static final int MSG_DONTWAIT = 0x40;
  private static final int MSG_NOSIGNAL = 0x4000;

  private final IoUring ring;
  private final List<SocketConnection> writers = new ArrayList<>(CAPACITY);
  private final int[] sentBytes = new int[CAPACITY];
  private final IoUring.CompletionHandler resultRecorder =
      (index, result) -> sentBytes[(int) index] = Math.max(0, result);

  /** Throws if the kernel lacks or forbids io_uring. */
  SendBatch() throws IOException {
    ring = new IoUring(CAPACITY);
  }

  boolean isFull() {
    return writers.size() == CAPACITY;
  }

  /** The socket must stay open, and the bytes unchanged, until {@link #submitSends}. */
  void addSend(SocketConnection writer, long address, int length) {
    int flags = MSG_DONTWAIT | MSG_NOSIGNAL;
    ring.queueRequest(
        OPCODE_SEND, writer.socket.intValue(), address, length, flags, writers.size());
    writers.add(writer);
  }

  /** Gives {@code onSent} each writer with the bytes that the kernel took, or 0 after any error. */
  void submitSends(ObjIntConsumer<SocketConnection> onSent) {
    if (writers.isEmpty()) {
      return;
    }
    Arrays.fill(sentBytes, 0);
    int pendingCount = ring.submitRequests();
    while ((pendingCount -= ring.drainCompletions(resultRecorder)) > 0) {
      ring.waitForCompletion();
    }
    for (int index = 0; index < writers.size(); index++) {
      onSent.accept(writers.get(index), sentBytes[index]);
    }
    writers.clear();
  }

  @Override
  public void close() {
    ring.close();
  }
}
