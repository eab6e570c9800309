package io.onelog.session.server.shard.delivery;

import static java.util.Objects.requireNonNull;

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

  // The message whose entry has just been committed. It is usually sent before it needs a map.
  private @Nullable Receiver handoffReceiver;
  private long handoffSequence;
  private @Nullable SourceMessage handoffMessage;

  public MessageCache(Capacity capacity) {
    this.capacity = capacity;
  }

  /** Returns whether there is room for messages that are not about to be sent. */
  boolean hasFreeCapacity() {
    return capacity.usedBytes.get() < capacity.maxBytes / 2;
  }

  /** Keeps {@code message} for the entry at {@code sequence}, if there is room. */
  void offerMessage(Receiver receiver, long sequence, SourceMessage message) {
    if (hasRoom(receiver, message, receiver.messages == null)) {
      putMessage(receiver, sequence, message);
    }
  }

  /**
   * Charges the {@code message} of the last inbox entry until {@link #beginHandoff}, and returns
   * false if there is no room.
   */
  boolean reserveMessage(Receiver receiver, SourceMessage message) {
    boolean hasRoom =
        hasRoom(
            receiver,
            message,
            receiver.sendSequence + 1 >= receiver.session.getInbox().getEndSequence());
    if (hasRoom) {
      addBytes(MessageSizes.estimateBytes(message.message()));
    }
    return hasRoom;
  }

  /**
   * Makes a reserved {@code message} that of the entry at {@code sequence}. {@link #endHandoff}
   * must follow in this task.
   */
  void beginHandoff(Receiver receiver, long sequence, SourceMessage message) {
    endHandoff();
    addBytes(-MessageSizes.estimateBytes(message.message()));
    handoffReceiver = receiver;
    handoffSequence = sequence;
    handoffMessage = message;
  }

  /** Stores the message of {@link #beginHandoff} if it is still needed. */
  void endHandoff() {
    Receiver receiver = handoffReceiver;
    handoffReceiver = null;
    if (receiver != null
        && receiver.isActive()
        && receiver.session.getInbox().getEntry(handoffSequence) != null) {
      putMessage(receiver, handoffSequence, requireNonNull(handoffMessage));
    }
    handoffMessage = null;
  }

  private boolean isHandoff(Receiver receiver, long sequence) {
    return receiver.equals(handoffReceiver) && sequence == handoffSequence;
  }

  private boolean hasRoom(Receiver receiver, SourceMessage message, boolean isNextToSend) {
    return message.hasContent()
        && MessageSizes.estimateBytes(message.message())
            <= (capacity.maxBytes - capacity.usedBytes.get()) / 2
        && (hasFreeCapacity() || (isNextToSend && receiver.canSend()));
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
    if (isHandoff(receiver, sequence)) {
      return handoffMessage;
    }
    return receiver.messages == null ? null : receiver.messages.get(sequence);
  }

  @Nullable SourceMessage takeMessage(Receiver receiver, long sequence) {
    if (isHandoff(receiver, sequence)) {
      handoffReceiver = null;
      return handoffMessage;
    }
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
