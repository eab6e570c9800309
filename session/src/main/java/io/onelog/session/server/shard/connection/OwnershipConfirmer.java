package io.onelog.session.server.shard.connection;

import io.onelog.session.protocol.SessionEvent;
import io.onelog.session.protocol.SessionRequest;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.state.SessionShardState;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Answers {@link SessionRequest.ConfirmOwnership}, once per tick for all gateways. */
public final class OwnershipConfirmer {
  private final SessionShardState state;
  private final OperationLog log;
  private final Set<GatewayChannel> requesters = new LinkedHashSet<>();

  public OwnershipConfirmer(SessionShardState state, OperationLog log) {
    this.state = state;
    this.log = log;
  }

  public void addRequest(GatewayChannel channel) {
    requesters.add(channel);
  }

  /** Requests are dropped unless the shard {@code isWritable}. Each heartbeat repeats them. */
  public void answerRequests(boolean isWritable) {
    if (isWritable && !requesters.isEmpty()) {
      List<GatewayChannel> channels = List.copyOf(requesters);
      SessionEvent answer = new SessionEvent.OwnershipConfirmed(state.getLastConnectionEpoch());
      // This follows the Closed event of every connection that has ended so far.
      log.runAfterCommit(() -> channels.forEach(channel -> channel.sendEvent(answer)));
    }
    requesters.clear();
  }
}
