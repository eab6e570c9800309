package io.onelog.bench.fault;

import io.onelog.bench.cluster.BrokerProcesses;
import io.onelog.bench.cluster.Checkout;
import io.onelog.bench.metrics.Counter;
import io.onelog.bench.report.Report;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Restarts each node on another build, as docs/operations/upgrading.md describes, and then rolls
 * all back.
 */
public final class RollingUpgrade implements FaultPlan {
  private final Checkout newCheckout;
  private final Duration interval;
  private int restartCount;

  /** The sum, over the restarts, of the devices that the stopping node held. */
  private long releasedDeviceCount;

  /** {@code interval} is the time from a node's return to the next stop. */
  public RollingUpgrade(Checkout newCheckout, Duration interval) {
    this.newCheckout = newCheckout;
    this.interval = interval;
  }

  @Override
  public void prepareHost(Map<String, String> environment)
      throws IOException, InterruptedException {
    newCheckout.buildIfNeeded();
  }

  @Override
  public void injectFaults(FaultContext context, LoadPeriod load)
      throws IOException, InterruptedException {
    BrokerProcesses brokers = context.brokers();
    load.waitForFirstSecond();
    for (Checkout checkout : List.of(newCheckout, brokers.getOriginalCheckout())) {
      brokers.selectCheckout(checkout);
      for (int nodeId : brokers.listNodeIds()) {
        Thread.sleep(restartCount == 0 ? Duration.ZERO : interval);
        context.progress().accept("Restarting node " + nodeId + " on " + checkout.directory());
        restartNode(context, nodeId);
        load.checkRunning("node " + nodeId + " had returned");
        restartCount++;
      }
    }
  }

  @Override
  public void reportEffects(FaultContext context, Report report) {
    long disconnectCount = report.getCount(Counter.DISCONNECTS);
    context
        .progress()
        .accept(
            String.format(
                Locale.ROOT,
                "Upgrade: %d restarts, %d disconnects of %d devices on stopping nodes, %.4f reconnects per device and restart of its gateway",
                restartCount,
                disconnectCount,
                releasedDeviceCount,
                (double) disconnectCount / Math.max(1, releasedDeviceCount)));
  }

  private void restartNode(FaultContext context, int nodeId)
      throws IOException, InterruptedException {
    BrokerProcesses brokers = context.brokers();
    String address = brokers.getHttpAddress(nodeId);
    BrokerProcesses.waitUntil(
        "the stop check of node " + nodeId, () -> context.api().passesProbe(address, "stoppable"));
    releasedDeviceCount +=
        Math.round(context.api().fetchMetrics(address).sumMetric("onelog_mqtt_connections"));
    brokers.stopNodeAndAwaitExit(nodeId);
    context.progress().accept("Node " + nodeId + " has stopped");
    brokers.startNodes(List.of(nodeId));
    BrokerProcesses.waitUntil(
        "node " + nodeId + " to catch up", () -> context.api().passesProbe(address, "synced"));
    context.progress().accept("Node " + nodeId + " is in sync");
    BrokerProcesses.waitUntil(
        "the leaderships of node " + nodeId, () -> context.api().isSettled(address));
    context.progress().accept("Node " + nodeId + " leads its shards again");
  }
}
