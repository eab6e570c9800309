package io.onelog.replication.context;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.transport.Messenger;
import java.time.Duration;
import org.agrona.collections.Int2IntHashMap;

/**
 * Counts the live gateways and storage nodes to which this node has no connection, or a silent one.
 * Each of them needs a link to every leader, so leaderships move to the replica with the lowest
 * count.
 */
public final class ReachabilityMonitor {
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

  /** Allows for two probes, and for the controller to declare a failed node dead. */
  private static final Duration UNREACHABLE_TIMEOUT = Duration.ofSeconds(3);

  /**
   * Silence has outlasted the controller's timeout. Other nodes notice it within a ping interval.
   */
  private static final Duration SILENT_TIMEOUT = Duration.ofMillis(600);

  private final Messenger messenger;
  private final long probeTickCount;
  private final long timeoutTickCount;
  private final long silentTickCount;
  private final Int2IntHashMap disconnectedTicksByNodeId = new Int2IntHashMap(0);
  private int disconnectedNodeCount;
  private int unreachableNodeCount;

  ReachabilityMonitor(Messenger messenger, Duration tickInterval) {
    this.messenger = messenger;
    this.probeTickCount = Math.max(1, PROBE_INTERVAL.dividedBy(tickInterval));
    this.timeoutTickCount = UNREACHABLE_TIMEOUT.dividedBy(tickInterval);
    this.silentTickCount = SILENT_TIMEOUT.dividedBy(tickInterval);
  }

  public int getDisconnectedNodeCount() {
    return disconnectedNodeCount;
  }

  /** Returns how many of the disconnected nodes have stayed so despite attempts to connect. */
  public int getUnreachableNodeCount() {
    return unreachableNodeCount;
  }

  void onTick(ClusterMetadata metadata) {
    disconnectedNodeCount = 0;
    unreachableNodeCount = 0;
    for (NodeInfo node : metadata.getNodes()) {
      boolean isSilent = messenger.isSilent(node.id());
      if (!needsLink(node) || (messenger.isConnected(node.id()) && !isSilent)) {
        disconnectedTicksByNodeId.remove(node.id());
        continue;
      }
      int tickCount = disconnectedTicksByNodeId.get(node.id()) + 1;
      disconnectedTicksByNodeId.put(node.id(), tickCount);
      disconnectedNodeCount++;
      unreachableNodeCount += tickCount > (isSilent ? silentTickCount : timeoutTickCount) ? 1 : 0;
      if (tickCount % probeTickCount == 0) {
        messenger.probeNode(node.id(), node.descriptor().clusterAddress());
      }
    }
  }

  private boolean needsLink(NodeInfo node) {
    return node.alive()
        && node.id() != messenger.getLocalEndpoint().nodeId()
        && (node.hasRole(NodeRole.GATEWAY) || node.hasRole(NodeRole.STORAGE));
  }
}
