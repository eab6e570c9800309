package io.onelog.session.server.shard.delivery;

import io.onelog.core.Environment;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.BatchConfig;
import io.onelog.session.server.shard.connection.GatewayChannel;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Bounds the delivery bytes on their way from one node to all gateways. The windows of the channels
 * cannot, because there is one per session shard and gateway, and each admits a message of any
 * size. Only the bytes above each channel's reserve count, so small messages never wait here.
 *
 * <p>Each shard loop has an instance with its own waiters. They share the bytes, and take turns in
 * the order of the waiters' tickets.
 */
public final class DeliveryWindow implements GatewayChannel.NodeWindow {
  /** A grant that is this old has lost its connection, or waits for a shard that is down. */
  private static final int GRANT_TIMEOUT_TICKS = 10;

  /**
   * A larger record needs a compressed batch or a raised limit. Copying one occupies a loop for
   * milliseconds.
   */
  private static final int OVERSIZED_BYTES = BatchConfig.MAX_BATCH_BYTES;

  /** Leaves the loops idle for most of the time, so that commands do not queue. */
  private static final int OVERSIZED_BYTES_PER_TICK = 6 << 20;

  private static final long NO_TICKET = Long.MAX_VALUE;

  private record Waiter(long sizeBytes, Consumer<Receiver> onGranted, long ticket) {}

  private static final class NodeState {
    final List<DeliveryWindow> windows = new CopyOnWriteArrayList<>();

    /** In flight or granted. */
    final AtomicLong usedBytes = new AtomicLong();

    final AtomicLong waiterCount = new AtomicLong();
    final AtomicLong nextTicket = new AtomicLong();
  }

  private record Grant(long sizeBytes, long expiryTick) {}

  private final EventLoop loop;
  private final NodeState node;
  private final long limitBytes;
  private final SequencedMap<Receiver, Waiter> waiters = new LinkedHashMap<>();

  /** These join {@link #waiters} at a limited rate. */
  private final SequencedMap<Receiver, Waiter> oversizedWaiters = new LinkedHashMap<>();

  /** Room that is set aside while a former waiter reads its message again. */
  private final Map<Receiver, Grant> grants = new LinkedHashMap<>();

  private long tickCount;
  private long oversizedDebtBytes;

  // The windows of other loops use these.
  private final AtomicBoolean isResumeScheduled = new AtomicBoolean();
  private volatile long firstTicket = NO_TICKET;
  private volatile boolean hasOversizedWaiters;

  public DeliveryWindow(Environment environment, long limitBytes) {
    this.loop = environment.loop();
    this.limitBytes = limitBytes;
    node = environment.getShared(NodeState.class, NodeState::new);
    node.windows.add(this);
  }

  /**
   * Returns whether {@code receiver} may send a message now. Otherwise {@code onGranted} runs when
   * it may, in order of arrival.
   */
  boolean checkOrAwaitRoom(Receiver receiver, long sizeBytes, Consumer<Receiver> onGranted) {
    Grant grant = grants.isEmpty() ? null : grants.remove(receiver);
    if (grant != null) {
      addInFlightBytes(-grant.sizeBytes());
    } else if (sizeBytes > OVERSIZED_BYTES) {
      oversizedWaiters.putIfAbsent(receiver, new Waiter(sizeBytes, onGranted, NO_TICKET));
      hasOversizedWaiters = true;
      return false;
    } else if (!receiver.getChannel().fitsInReserve(sizeBytes) && isCongested()) {
      addWaiter(receiver, sizeBytes, onGranted);
      // Another loop may have made room since the check.
      wakeFirstWindow();
      return false;
    }
    return true;
  }

  @Override
  public boolean isCongested() {
    return node.waiterCount.get() > 0 || !hasRoom();
  }

  boolean isWaiting(Receiver receiver) {
    return (!waiters.isEmpty() && waiters.containsKey(receiver))
        || (!oversizedWaiters.isEmpty() && oversizedWaiters.containsKey(receiver));
  }

  @Override
  public void addInFlightBytes(long deltaBytes) {
    if (deltaBytes != 0) {
      node.usedBytes.addAndGet(deltaBytes);
    }
  }

  void resumeWaiters() {
    while (!waiters.isEmpty() && hasRoom() && equals(findFirstWindow())) {
      Map.Entry<Receiver, Waiter> first = waiters.pollFirstEntry();
      onWaitersChanged(-1);
      if (first.getKey().isActive()) {
        long sizeBytes = first.getValue().sizeBytes();
        // One that cannot send for another reason queues again when that has passed.
        if (first.getKey().writable && first.getKey().getChannel().hasWindow()) {
          grants.put(first.getKey(), new Grant(sizeBytes, tickCount + GRANT_TIMEOUT_TICKS));
          addInFlightBytes(sizeBytes);
        }
        first.getValue().onGranted().accept(first.getKey());
      }
    }
    wakeFirstWindow();
  }

  public void onTick() {
    tickCount++;
    admitOversizedWaiters();
    for (Iterator<Grant> iterator = grants.values().iterator(); iterator.hasNext(); ) {
      Grant grant = iterator.next();
      if (grant.expiryTick() <= tickCount) {
        iterator.remove();
        addInFlightBytes(-grant.sizeBytes());
      }
    }
    resumeWaiters();
  }

  /** The loops that have such waiters get equal parts of the rate. */
  private void admitOversizedWaiters() {
    hasOversizedWaiters = !oversizedWaiters.isEmpty();
    long windowCount = node.windows.stream().filter(window -> window.hasOversizedWaiters).count();
    long bytesPerTick = OVERSIZED_BYTES_PER_TICK / Math.max(1, windowCount);
    oversizedDebtBytes = Math.max(0, oversizedDebtBytes - bytesPerTick);
    while (oversizedDebtBytes < bytesPerTick && !oversizedWaiters.isEmpty()) {
      Map.Entry<Receiver, Waiter> first = oversizedWaiters.pollFirstEntry();
      if (first.getKey().isActive()) {
        oversizedDebtBytes += first.getValue().sizeBytes();
        addWaiter(first.getKey(), first.getValue().sizeBytes(), first.getValue().onGranted());
      }
    }
  }

  private void addWaiter(Receiver receiver, long sizeBytes, Consumer<Receiver> onGranted) {
    Waiter previous = waiters.get(receiver);
    long ticket = previous == null ? node.nextTicket.getAndIncrement() : previous.ticket();
    waiters.put(receiver, new Waiter(sizeBytes, onGranted, ticket));
    onWaitersChanged(previous == null ? 1 : 0);
  }

  private void onWaitersChanged(int addedCount) {
    firstTicket = waiters.isEmpty() ? NO_TICKET : waiters.firstEntry().getValue().ticket();
    node.waiterCount.addAndGet(addedCount);
  }

  /** Returns the window with the node's oldest waiter, or any window if there is no waiter. */
  private DeliveryWindow findFirstWindow() {
    return Collections.min(node.windows, Comparator.comparingLong(window -> window.firstTicket));
  }

  private void wakeFirstWindow() {
    if (node.waiterCount.get() > 0 && hasRoom()) {
      DeliveryWindow first = findFirstWindow();
      if (!first.isResumeScheduled.getAndSet(true)) {
        first.loop.execute(
            () -> {
              first.isResumeScheduled.set(false);
              first.resumeWaiters();
            });
      }
    }
  }

  private boolean hasRoom() {
    return node.usedBytes.get() < limitBytes;
  }
}
