package io.onelog.session.server;

import io.onelog.core.loop.EventLoop;
import io.onelog.session.protocol.ChannelHeartbeat;
import io.onelog.session.protocol.GatewayFrame;
import io.onelog.session.protocol.SessionRequest;
import io.onelog.transport.Endpoint;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Handles the gateways' batches in order of arrival, but only a limited number of requests per loop
 * cycle. After a failover every gateway replays its connections at once, and publishes share the
 * loop with that work. To the protocol this queue is part of the network.
 */
final class RequestBatchQueue {
  /** Receives each batch once, unless its gateway disconnects first. */
  interface Handler {
    void handleBatch(Endpoint gateway, long gatewayId, GatewayFrame.RequestBatch batch);
  }

  private record Item(Endpoint gateway, int cost, Runnable action) {}

  private static final int HEARTBEAT_CHANNELS_PER_REQUEST = 8;

  /** The cost of a Connect or a Disconnect, in acknowledgments of deliveries. */
  private static final int CONNECTION_CHANGE_COST = 8;

  /** The bound of the queue, in cycles. Beyond it, batches are handled without yielding. */
  private static final int MAX_QUEUED_CYCLES = 2048;

  private final EventLoop loop;
  private final int requestsPerCycle;
  private final Handler handler;
  private final Queue<Item> items = new ArrayDeque<>();
  private long queuedCost;
  private boolean scheduled;

  RequestBatchQueue(EventLoop loop, int requestsPerCycle, Handler handler) {
    this.loop = loop;
    this.requestsPerCycle = requestsPerCycle;
    this.handler = handler;
  }

  void addFrame(Endpoint gateway, GatewayFrame frame) {
    for (GatewayFrame.RequestBatch batch : frame.batches()) {
      addItem(
          new Item(
              gateway,
              computeCost(batch),
              () -> handler.handleBatch(gateway, frame.gatewayId(), batch)));
    }
  }

  private static int computeCost(GatewayFrame.RequestBatch batch) {
    int cost = 1;
    for (SessionRequest request : batch.requests()) {
      cost +=
          request instanceof SessionRequest.Connect || request instanceof SessionRequest.Disconnect
              ? CONNECTION_CHANGE_COST
              : 1;
    }
    return cost;
  }

  /** Runs {@code action}, which handles {@code heartbeat}, after the earlier batches. */
  void addHeartbeat(Endpoint gateway, ChannelHeartbeat heartbeat, Runnable action) {
    addItem(
        new Item(
            gateway, 1 + heartbeat.shardIndexes().length / HEARTBEAT_CHANNELS_PER_REQUEST, action));
  }

  private void addItem(Item item) {
    items.add(item);
    queuedCost += item.cost();
    if (!scheduled) {
      scheduled = true;
      loop.execute(this::handleBatches);
    }
  }

  /** Discards the batches of {@code gateway}, whose connection has broken. */
  void removeBatches(Endpoint gateway) {
    items.removeIf(item -> item.gateway().equals(gateway));
    queuedCost = items.stream().mapToLong(Item::cost).sum();
  }

  private void handleBatches() {
    long targetCost =
        Math.min(queuedCost - requestsPerCycle, (long) MAX_QUEUED_CYCLES * requestsPerCycle);
    while (!items.isEmpty() && queuedCost > targetCost) {
      Item item = items.remove();
      queuedCost -= item.cost();
      item.action().run();
    }
    scheduled = !items.isEmpty();
    if (scheduled) {
      loop.getWorkBudget().exhaust();
      loop.executeInNextCycle(this::handleBatches);
    }
  }
}
