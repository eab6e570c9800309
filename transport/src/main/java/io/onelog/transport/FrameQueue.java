package io.onelog.transport;

import io.onelog.core.codec.WireWriter;
import io.onelog.core.loop.EventLoop;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries frames from one endpoint's loop to a loop of the same process, as one buffer and one task
 * per cycle. Call it on the sender's loop.
 */
final class FrameQueue {
  private final EndpointMessenger sender;
  private final EventLoop targetLoop;
  private final Consumer<ByteBuffer> receiver;
  private final Runnable flusher = this::flush;
  private final AtomicLong transitBytes = new AtomicLong();
  private @Nullable WireWriter openBuffer;

  /** {@code receiver} gets borrowed bytes on {@code targetLoop}. */
  FrameQueue(EndpointMessenger sender, EventLoop targetLoop, Consumer<ByteBuffer> receiver) {
    this.sender = sender;
    this.targetLoop = targetLoop;
    this.receiver = receiver;
  }

  /** Returns the buffer to which the caller appends one frame. */
  WireWriter startFrame() {
    if (openBuffer == null) {
      openBuffer = sender.getBufferPool().acquireBuffer();
      sender.getLoop().execute(flusher);
    }
    return openBuffer;
  }

  /** Returns the size of the earlier cycles' frames that the receiver has yet to handle. */
  long getTransitBytes() {
    return transitBytes.get();
  }

  /** Runs {@code task} on the target loop, after the frames so far and before all later ones. */
  void executeInOrder(Runnable task) {
    flush();
    targetLoop.execute(task);
  }

  private void flush() {
    WireWriter buffer = openBuffer;
    openBuffer = null;
    if (buffer == null) {
      return;
    }
    if (transitBytes.get() > sender.getConfig().maxQueuedBytes()) {
      sender.countEvent("overflows");
      sender.reportDiscardedFrames();
      return;
    }
    transitBytes.addAndGet(buffer.getSize());
    targetLoop.execute(
        () -> {
          receiver.accept(buffer.getView());
          transitBytes.addAndGet(-buffer.getSize());
          sender.getBufferPool().releaseBuffer(buffer);
        });
  }
}
