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
import java.util.function.BiFunction;
import java.util.function.ObjLongConsumer;

/** Packs the items of many shards into one message per peer. */
public final class WriteFrameBatcher {
  private final Messenger messenger;
  private final BiFunction<Frame, ByteBuffer, Message> messageFactory;
  private final int frameBytes;
  private final Map<Endpoint, Frame> frames = new HashMap<>();
  private final List<Frame> pendingFrames = new ArrayList<>();

  /** The next message to one peer. */
  public final class Frame {
    private final Endpoint peer;
    private final WireWriter items = new WireWriter();

    private static final int RING_SIZE = 4096;

    private final Object[] sentChannels = new Object[RING_SIZE];
    private final long[] sentEndSequences = new long[RING_SIZE];
    private long firstBatchNumber;
    private long nextBatchNumber;
    private long maskBlock;
    private int maskPosition;

    private Frame(Endpoint peer) {
      this.peer = peer;
    }

    public long getFirstBatchNumber() {
      return firstBatchNumber;
    }

    public void recordBatch(Object channel, long endSequence) {
      int index = (int) nextBatchNumber++ & (RING_SIZE - 1);
      sentChannels[index] = channel;
      sentEndSequences[index] = endSequence;
    }

    /** Passes the channel and end sequence of a recorded batch to {@code action}. */
    public void visitBatch(long batchNumber, ObjLongConsumer<Object> action) {
      if (nextBatchNumber - batchNumber <= RING_SIZE) {
        int index = (int) batchNumber & (RING_SIZE - 1);
        action.accept(sentChannels[index], sentEndSequences[index]);
      }
    }

    /** Sets a bit in an item of the form: int8 0, int64 batchNumber / 64, int64 mask. */
    public void acknowledgeBatch(long batchNumber) {
      if (maskPosition == 0 || maskBlock != batchNumber / Long.SIZE) {
        maskBlock = batchNumber / Long.SIZE;
        maskPosition = startItem().writeByte(0).writeLong(maskBlock).getSize();
        items.writeLong(0);
      }
      ByteBuffer bytes = items.reserve(0);
      bytes.putLong(maskPosition, bytes.getLong(maskPosition) | 1L << batchNumber);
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
      messenger.send(peer, messageFactory.apply(this, items.getView()));
      firstBatchNumber = nextBatchNumber;
      maskPosition = 0;
      items.clear();
    }
  }

  /** A frame is sent early once it holds {@code frameBytes}. */
  public WriteFrameBatcher(
      Messenger messenger, BiFunction<Frame, ByteBuffer, Message> messageFactory, int frameBytes) {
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
