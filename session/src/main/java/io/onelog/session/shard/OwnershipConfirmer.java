package io.onelog.session.shard;

import io.onelog.session.protocol.Event;
import io.onelog.session.protocol.Request;
import io.onelog.session.state.ShardState;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Answers {@link Request.ConfirmOwnership}, once per tick for all gateways. */
final class OwnershipConfirmer {
  private final ShardState state;
  private final OperationLog log;
  private final Set<GatewayChannel> requesters = new LinkedHashSet<>();

  OwnershipConfirmer(ShardState state, OperationLog log) {
    this.state = state;
    this.log = log;
  }

  void addRequest(GatewayChannel channel) {
    requesters.add(channel);
  }

  /** Requests are dropped unless the shard {@code isWritable}. Each heartbeat repeats them. */
  void answerRequests(boolean isWritable) {
    if (isWritable && !requesters.isEmpty()) {
      List<GatewayChannel> channels = List.copyOf(requesters);
      Event answer = new Event.OwnershipConfirmed(state.getLastConnectionEpoch());
      // This follows the Closed event of every connection that has ended so far.
      log.runAfterCommit(() -> channels.forEach(channel -> channel.sendEvent(answer)));
    }
    requesters.clear();
  }
}
