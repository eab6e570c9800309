package io.onelog.stream.protocol;

import static java.util.Objects.requireNonNull;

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
  private final Map<Endpoint, WireWriter> frames = new HashMap<>();
  private final List<Endpoint> pendingPeers = new ArrayList<>();

  /** A frame is sent early once it holds {@code frameBytes}. */
  public WriteFrameBatcher(
      Messenger messenger, Function<ByteBuffer, Message> messageFactory, int frameBytes) {
    this.messenger = messenger;
    this.messageFactory = messageFactory;
    this.frameBytes = frameBytes;
  }

  /** Returns the buffer to which the caller must append one item for {@code peer}. */
  public WireWriter startItem(Endpoint peer) {
    WireWriter frame = frames.computeIfAbsent(peer, _ -> new WireWriter());
    if (frame.getSize() == 0) {
      pendingPeers.add(peer);
    } else if (frame.getSize() >= frameBytes) {
      sendFrame(peer, frame);
    }
    return frame;
  }

  public void sendAll() {
    for (Endpoint peer : pendingPeers) {
      sendFrame(peer, requireNonNull(frames.get(peer)));
    }
    pendingPeers.clear();
  }

  private void sendFrame(Endpoint peer, WireWriter frame) {
    messenger.send(peer, messageFactory.apply(frame.getView()));
    frame.clear();
  }
}
