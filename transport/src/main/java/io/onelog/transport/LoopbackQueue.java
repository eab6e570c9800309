package io.onelog.transport;

import static java.util.Objects.requireNonNull;

import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.core.loop.EventLoop;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** Delivers the messages that an endpoint sends to itself at the end of the loop cycle. */
final class LoopbackQueue {
  private final EventLoop loop;
  private final Consumer<WireReader> frameHandler;
  private WireWriter pending = new WireWriter();
  private WireWriter spare = new WireWriter();

  LoopbackQueue(EventLoop loop, Consumer<WireReader> frameHandler) {
    this.loop = loop;
    this.frameHandler = frameHandler;
  }

  void add(Message message) {
    if (pending.getSize() == 0) {
      loop.execute(this::deliverFrames);
    }
    Frames.writeFrame(pending, message);
  }

  private void deliverFrames() {
    WireWriter frames = pending;
    pending = spare.clear();
    spare = frames;
    ByteBuffer data = frames.getView();
    while (data.hasRemaining()) {
      frameHandler.accept(requireNonNull(Frames.readFrame(data, Messenger.MAX_MESSAGE_BYTES)));
    }
  }
}
