package io.onelog.session.server.shard.connection;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.NodeRole;
import io.onelog.session.server.shard.SessionShardContext;
import java.util.HashSet;
import java.util.Set;

/**
 * Decides when a new leader may run the timers of offline sessions before its first grace period
 * has ended. Each live gateway must have reached it, and then had as long to report its {@link
 * WaitingConnects} as a report lasts.
 */
final class InheritedTimerDelay {
  private final SessionShardContext context;
  private final Set<Integer> contactedNodeIds = new HashSet<>();
  private boolean hasContactedAll;
  private long remainingTickCount;

  InheritedTimerDelay(SessionShardContext context) {
    this.context = context;
    remainingTickCount = WaitingConnects.countReportTicks(context.config().timeouts());
  }

  void onChannelOpened(GatewayChannel channel) {
    if (!hasContactedAll) {
      contactedNodeIds.add(channel.getGateway().nodeId());
    }
  }

  /**
   * Counts a tick at which the shard is writable, and returns true at the one that ends the delay.
   */
  boolean countWritableTick() {
    hasContactedAll =
        hasContactedAll
            || (context.versionGate().isActive(ClusterVersion.V4)
                && context.metadataView().getMetadata().getLiveNodes(NodeRole.GATEWAY).stream()
                    .allMatch(node -> contactedNodeIds.contains(node.id())));
    return hasContactedAll && remainingTickCount-- == 0;
  }
}
