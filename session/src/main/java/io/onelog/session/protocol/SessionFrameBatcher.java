package io.onelog.session.protocol;

import io.onelog.transport.Endpoint;
import io.onelog.transport.Message;
import io.onelog.transport.Messenger;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Collects items into one frame per peer. A frame is sent early once it is large, so that none
 * approaches the size limit of the transport.
 */
public final class SessionFrameBatcher<T> {
  /** The size at which a frame, or an item that grows, should be sent. */
  public static final int TARGET_FRAME_BYTES = 1 << 20;

  private final Messenger messenger;
  private final Function<List<T>, Message> frameFactory;
  private final Map<Endpoint, Batch<T>> batches = new LinkedHashMap<>();

  /** Creates a batcher that wraps each peer's items with {@code frameFactory}. */
  public SessionFrameBatcher(Messenger messenger, Function<List<T>, Message> frameFactory) {
    this.messenger = messenger;
    this.frameFactory = frameFactory;
  }

  /** Queues {@code item}, whose encoded size is about {@code sizeBytes}, for {@code peer}. */
  public void addItem(Endpoint peer, T item, long sizeBytes) {
    Batch<T> batch = batches.computeIfAbsent(peer, _ -> new Batch<>());
    batch.items.add(item);
    batch.sizeBytes += sizeBytes;
    if (batch.sizeBytes >= TARGET_FRAME_BYTES) {
      batches.remove(peer);
      messenger.send(peer, frameFactory.apply(batch.items));
    }
  }

  /** Sends everything that is queued. */
  public void sendFrames() {
    batches.forEach((peer, batch) -> messenger.send(peer, frameFactory.apply(batch.items)));
    batches.clear();
  }

  private static final class Batch<T> {
    final List<T> items = new ArrayList<>();
    long sizeBytes;
  }
}
