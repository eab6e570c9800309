package io.onelog.session.server.shard.delivery;

import io.onelog.session.protocol.MessageSizes;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.session.server.shard.connection.Attachment;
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
  void offerMessage(Attachment attachment, long sequence, SourceMessage message) {
    if (message.hasContent()
        && MessageSizes.estimateBytes(message.message())
            <= (capacity.maxBytes - capacity.usedBytes.get()) / 2
        && (hasFreeCapacity() || (attachment.messages == null && attachment.canSend()))) {
      putMessage(attachment, sequence, message);
    }
  }

  /** Keeps {@code message} whatever the size of the cache, because it is sent at once. */
  void putMessage(Attachment attachment, long sequence, SourceMessage message) {
    if (attachment.messages == null) {
      attachment.messages = new Long2ObjectHashMap<>();
    }
    if (attachment.messages.put(sequence, message) == null) {
      addBytes(MessageSizes.estimateBytes(message.message()));
    }
  }

  @Nullable SourceMessage findMessage(Attachment attachment, long sequence) {
    return attachment.messages == null ? null : attachment.messages.get(sequence);
  }

  @Nullable SourceMessage takeMessage(Attachment attachment, long sequence) {
    Long2ObjectHashMap<SourceMessage> messages = attachment.messages;
    SourceMessage message = messages == null ? null : messages.remove(sequence);
    if (messages != null && message != null) {
      addBytes(-MessageSizes.estimateBytes(message.message()));
      attachment.messages = messages.isEmpty() ? null : messages;
    }
    return message;
  }

  public void removeMessages(Attachment attachment) {
    if (attachment.messages != null) {
      for (SourceMessage message : attachment.messages.values()) {
        addBytes(-MessageSizes.estimateBytes(message.message()));
      }
      attachment.messages = null;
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
