package io.onelog.transport;

import io.onelog.core.codec.WireWriter;
import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.EventLoop;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Holds frames until their connection sends a packet anyway, for at most {@code maxDelay}. */
final class DeferredOutput {
  private static final int MAX_DEFERRED_BYTES = 16 << 10;

  private final EventLoop loop;
  private final Duration maxDelay;
  private final Consumer<ByteBuffer> output;
  private final WireWriter frames = new WireWriter();
  private final Runnable flusher = this::flush;
  private @Nullable Cancellable timer;
  private long flushCycleNanos = Long.MIN_VALUE;

  DeferredOutput(EventLoop loop, Duration maxDelay, Consumer<ByteBuffer> output) {
    this.loop = loop;
    this.maxDelay = maxDelay;
    this.output = output;
  }

  /** Copies {@code frame} before it calls {@code output}. */
  void addFrame(ByteBuffer frame) {
    frames.writeRaw(frame);
    if (loop.getCycleNanos() == flushCycleNanos || frames.getSize() >= MAX_DEFERRED_BYTES) {
      flush();
    } else if (timer == null) {
      timer = loop.schedule(maxDelay, flusher);
    }
  }

  /** Writes the frames so far, and those that follow in this loop cycle. */
  void flush() {
    flushCycleNanos = loop.getCycleNanos();
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    if (frames.getSize() > 0) {
      output.accept(frames.getView());
      frames.clear();
    }
  }
}
