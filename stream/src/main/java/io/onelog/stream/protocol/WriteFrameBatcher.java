package io.onelog.stream.protocol;

import io.onelog.core.codec.WireWriter;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Message;
import io.onelog.transport.Messenger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Packs the items of many shards into one message per peer. */
public final class WriteFrameBatcher {
  private final Messenger messenger;
  private final Function<ByteBuffer, Message> messageFactory;
  private final int frameBytes;
  private final Map<Endpoint, Frame> frames = new HashMap<>();
  private final List<Frame> pendingFrames = new ArrayList<>();

  /** The next message to one peer. */
  public final class Frame {
    private final Endpoint peer;
    private final WireWriter items = new WireWriter();

    private Frame(Endpoint peer) {
      this.peer = peer;
    }

    public Endpoint getPeer() {
      return peer;
    }

    /** Returns the buffer to which the caller must append one item. */
    public WireWriter startItem() {
      if (items.getSize() == 0) {
        pendingFrames.add(this);
      } else if (items.getSize() >= frameBytes) {
        sendItems();
      }
      return items;
    }

    private void sendItems() {
      messenger.send(peer, messageFactory.apply(items.getView()));
      items.clear();
    }
  }

  /** A frame is sent early once it holds {@code frameBytes}. */
  public WriteFrameBatcher(
      Messenger messenger, Function<ByteBuffer, Message> messageFactory, int frameBytes) {
    this.messenger = messenger;
    this.messageFactory = messageFactory;
    this.frameBytes = frameBytes;
  }

  /** Returns the frame of {@code peer}, which the caller may keep. */
  public Frame getFrame(Endpoint peer) {
    return frames.computeIfAbsent(peer, Frame::new);
  }

  public void sendAll() {
    pendingFrames.forEach(Frame::sendItems);
    pendingFrames.clear();
  }
}
