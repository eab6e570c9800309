package io.onelog.transport;

import io.onelog.core.codec.WireWriter;
import io.onelog.core.loop.EventLoop;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries frames from one endpoint's loop to a loop of the same process, as one buffer and one task
 * per cycle. Call it on the sender's loop.
 *
 * <p>It reuses its own buffers, which therefore have the size of its traffic. Those of a shared
 * pool would all grow to the largest frame of any queue.
 */
final class FrameQueue {
  private static final int MAX_KEPT_BUFFER_COUNT = 4;

  private final class Transfer implements Runnable {
    final WireWriter frames = new WireWriter();
    long endPosition;
    int keptBytes;

    @Override
    public void run() {
      receiver.accept(frames.getView());
      handledBytes = endPosition;
    }
  }

  private final EndpointMessenger sender;
  private final EventLoop targetLoop;
  private final Consumer<ByteBuffer> receiver;
  private final @Nullable Runnable overflowHandler;
  private final Runnable flusher = this::flush;
  private final List<Transfer> keptTransfers = new ArrayList<>();
  private @Nullable Transfer openTransfer;
  private int recentPeakBytes;
  private long sentBytes;
  private volatile long handledBytes;

  /**
   * {@code receiver} gets borrowed bytes on {@code targetLoop}. {@code overflowHandler} runs after
   * frames were discarded, and must tell their sender and their receiver. Without it, the queue
   * discards nothing.
   */
  FrameQueue(
      EndpointMessenger sender,
      EventLoop targetLoop,
      Consumer<ByteBuffer> receiver,
      @Nullable Runnable overflowHandler) {
    this.sender = sender;
    this.targetLoop = targetLoop;
    this.receiver = receiver;
    this.overflowHandler = overflowHandler;
  }

  /** Returns the buffer to which the caller appends one frame. */
  WireWriter startFrame() {
    if (openTransfer == null) {
      openTransfer = acquireTransfer();
      sender.getLoop().execute(flusher);
    }
    return openTransfer.frames;
  }

  /** Returns the size of the frames that the receiver has yet to handle. */
  long getTransitBytes() {
    return sentBytes - handledBytes + (openTransfer == null ? 0 : openTransfer.frames.getSize());
  }

  /** Runs {@code task} on the target loop, after the frames so far and before all later ones. */
  void executeInOrder(Runnable task) {
    flush();
    targetLoop.execute(task);
  }

  /** Frees the buffers that are much larger than any cycle's frames since the last call. */
  void freeOversizedBuffers() {
    for (int index = keptTransfers.size() - 1; index >= 0; index--) {
      if (keptTransfers.get(index).keptBytes / 4 > recentPeakBytes) {
        sender.releaseBufferBytes(keptTransfers.remove(index).keptBytes);
      }
    }
    recentPeakBytes = 0;
  }

  private Transfer acquireTransfer() {
    for (int index = 0; index < keptTransfers.size(); index++) {
      if (keptTransfers.get(index).endPosition <= handledBytes) {
        Transfer transfer = keptTransfers.remove(index);
        sender.releaseBufferBytes(transfer.keptBytes);
        transfer.frames.clear();
        return transfer;
      }
    }
    return new Transfer();
  }

  /** Ends the current buffer, which otherwise happens at the end of the cycle. */
  void flush() {
    Transfer transfer = openTransfer;
    openTransfer = null;
    if (transfer == null) {
      return;
    }
    if (overflowHandler != null && getTransitBytes() > sender.getConfig().maxQueuedBytes()) {
      sender.countEvent("overflows");
      overflowHandler.run();
      return;
    }
    recentPeakBytes = Math.max(recentPeakBytes, transfer.frames.getSize());
    sentBytes += transfer.frames.getSize();
    transfer.endPosition = sentBytes;
    transfer.keptBytes = transfer.frames.reserve(0).capacity();
    if (keptTransfers.size() < MAX_KEPT_BUFFER_COUNT
        && sender.tryKeepBufferBytes(transfer.keptBytes)) {
      keptTransfers.addFirst(transfer);
    }
    targetLoop.execute(transfer);
  }
}
