package io.onelog.session.server.shard.delivery;

import io.onelog.metadata.BatchConfig;
import io.onelog.session.server.shard.connection.Attachment;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Bounds the delivery bytes on their way from one node to all gateways. The windows of the channels
 * cannot, because there is one per session shard and gateway, and each admits a message of any
 * size. Only the bytes above each channel's reserve count, so small messages never wait here.
 */
public final class DeliveryWindow {
  /** A grant that is this old has lost its connection, or waits for a shard that is down. */
  private static final int GRANT_TIMEOUT_TICKS = 10;

  /**
   * Only a compressed batch can hold a larger record. Copying one occupies a loop for milliseconds.
   */
  private static final int OVERSIZED_BYTES = BatchConfig.MAX_BATCH_BYTES;

  /** Leaves the loops idle for most of the time, so that commands do not queue. */
  private static final int OVERSIZED_BYTES_PER_TICK = 6 << 20;

  private record Waiter(long sizeBytes, Consumer<Attachment> onGranted) {}

  private record Grant(long sizeBytes, long expiryTick) {}

  private final long limitBytes;
  private final SequencedMap<Attachment, Waiter> waiters = new LinkedHashMap<>();

  /** These join {@link #waiters} at a limited rate. */
  private final SequencedMap<Attachment, Waiter> oversizedWaiters = new LinkedHashMap<>();

  /** Room that is set aside while a former waiter reads its message again. */
  private final Map<Attachment, Grant> grants = new LinkedHashMap<>();

  private long inFlightBytes;
  private long grantedBytes;
  private long tickCount;
  private long oversizedDebtBytes;

  public DeliveryWindow(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /**
   * Returns whether {@code attachment} may send a message now. Otherwise {@code onGranted} runs
   * when it may, in order of arrival.
   */
  boolean checkOrAwaitRoom(Attachment attachment, long sizeBytes, Consumer<Attachment> onGranted) {
    Grant grant = grants.isEmpty() ? null : grants.remove(attachment);
    if (grant != null) {
      grantedBytes -= grant.sizeBytes();
    } else if (sizeBytes > OVERSIZED_BYTES) {
      oversizedWaiters.putIfAbsent(attachment, new Waiter(sizeBytes, onGranted));
      return false;
    } else if (!attachment.channel.fitsInReserve(sizeBytes) && isCongested()) {
      waiters.putIfAbsent(attachment, new Waiter(sizeBytes, onGranted));
      return false;
    }
    return true;
  }

  public boolean isCongested() {
    return !waiters.isEmpty() || !hasRoom();
  }

  boolean isWaiting(Attachment attachment) {
    return (!waiters.isEmpty() && waiters.containsKey(attachment))
        || (!oversizedWaiters.isEmpty() && oversizedWaiters.containsKey(attachment));
  }

  public void addInFlightBytes(long deltaBytes) {
    inFlightBytes += deltaBytes;
  }

  void resumeWaiters() {
    while (!waiters.isEmpty() && hasRoom()) {
      Map.Entry<Attachment, Waiter> first = waiters.pollFirstEntry();
      if (first.getKey().isActive()) {
        long sizeBytes = first.getValue().sizeBytes();
        // One that cannot send for another reason queues again when that has passed.
        if (first.getKey().writable && first.getKey().channel.hasWindow()) {
          grants.put(first.getKey(), new Grant(sizeBytes, tickCount + GRANT_TIMEOUT_TICKS));
          grantedBytes += sizeBytes;
        }
        first.getValue().onGranted().accept(first.getKey());
      }
    }
  }

  public void onTick() {
    tickCount++;
    oversizedDebtBytes = Math.max(0, oversizedDebtBytes - OVERSIZED_BYTES_PER_TICK);
    while (oversizedDebtBytes < OVERSIZED_BYTES_PER_TICK && !oversizedWaiters.isEmpty()) {
      Map.Entry<Attachment, Waiter> first = oversizedWaiters.pollFirstEntry();
      if (first.getKey().isActive()) {
        oversizedDebtBytes += first.getValue().sizeBytes();
        waiters.put(first.getKey(), first.getValue());
      }
    }
    if (grants.values().removeIf(grant -> grant.expiryTick() <= tickCount)) {
      grantedBytes = grants.values().stream().mapToLong(Grant::sizeBytes).sum();
    }
    resumeWaiters();
  }

  private boolean hasRoom() {
    return inFlightBytes + grantedBytes < limitBytes;
  }
}
