package io.onelog.session.server.shard.delivery;

import io.onelog.session.protocol.MessageSizes;
import io.onelog.session.server.protocol.SourceMessage;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Holds messages from the time they are routed or read until they are sent, so that live delivery
 * reads nothing twice. Connections that cannot send may fill only half of it, which keeps stalled
 * devices from slowing the others.
 */
public final class MessageCache {
  /** The memory that the caches of a node's session shards share. Thread-safe. */
  public static final class Capacity {
    private final long maxBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    public Capacity(long maxBytes) {
      this.maxBytes = maxBytes;
    }
  }

  private final Capacity capacity;
  private long sizeBytes;

  public MessageCache(Capacity capacity) {
    this.capacity = capacity;
  }

  /** Returns whether there is room for messages that are not about to be sent. */
  boolean hasFreeCapacity() {
    return capacity.usedBytes.get() < capacity.maxBytes / 2;
  }

  /** Keeps {@code message} for the entry at {@code sequence}, if there is room. */
  void offerMessage(Receiver receiver, long sequence, SourceMessage message) {
    if (message.hasContent()
        && MessageSizes.estimateBytes(message.message())
            <= (capacity.maxBytes - capacity.usedBytes.get()) / 2
        && (hasFreeCapacity() || (receiver.messages == null && receiver.canSend()))) {
      putMessage(receiver, sequence, message);
    }
  }

  /** Keeps {@code message} whatever the size of the cache, because it is sent at once. */
  void putMessage(Receiver receiver, long sequence, SourceMessage message) {
    if (receiver.messages == null) {
      receiver.messages = new Long2ObjectHashMap<>();
    }
    if (receiver.messages.put(sequence, message) == null) {
      addBytes(MessageSizes.estimateBytes(message.message()));
    }
  }

  @Nullable SourceMessage findMessage(Receiver receiver, long sequence) {
    return receiver.messages == null ? null : receiver.messages.get(sequence);
  }

  @Nullable SourceMessage takeMessage(Receiver receiver, long sequence) {
    Long2ObjectHashMap<SourceMessage> messages = receiver.messages;
    SourceMessage message = messages == null ? null : messages.remove(sequence);
    if (messages != null && message != null) {
      addBytes(-MessageSizes.estimateBytes(message.message()));
      receiver.messages = messages.isEmpty() ? null : messages;
    }
    return message;
  }

  public void removeMessages(Receiver receiver) {
    if (receiver.messages != null) {
      for (SourceMessage message : receiver.messages.values()) {
        addBytes(-MessageSizes.estimateBytes(message.message()));
      }
      receiver.messages = null;
    }
  }

  /** Returns the memory of all messages. The cache is unusable afterwards. */
  public void close() {
    addBytes(-sizeBytes);
  }

  private void addBytes(long deltaBytes) {
    sizeBytes += deltaBytes;
    capacity.usedBytes.addAndGet(deltaBytes);
  }
}
