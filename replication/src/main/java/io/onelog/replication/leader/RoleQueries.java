package io.onelog.replication.leader;

import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.protocol.RoleQuery;
import io.onelog.transport.Lane;
import java.util.ArrayDeque;
import java.util.Queue;

/** The confirmations of a loop's leaders that wait for a {@link RoleQuery} to one follower node. */
final class RoleQueries {
  private record Waiter(long queryId, FollowerLink link, long round) {}

  private final ReplicationContext context;
  private final int nodeId;
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private long nextQueryId;
  private boolean isQueryDue;

  RoleQueries(ReplicationContext context, int nodeId) {
    this.context = context;
    this.nodeId = nodeId;
    // A reply to an earlier boot of this node must not match a query of this one.
    nextQueryId = context.getLoop().getRandom().nextLong(Long.MAX_VALUE / 2);
  }

  /** Gives {@code link} the reply to the next query, or to a later one if that is lost. */
  void addWaiter(FollowerLink link, long round) {
    waiters.add(new Waiter(nextQueryId, link, round));
    isQueryDue = true;
  }

  void sendQueryIfDue() {
    if (isQueryDue) {
      isQueryDue = false;
      context.send(nodeId, Lane.LIVE, new RoleQuery(nextQueryId++));
    }
  }

  void onReply(RoleQuery.Reply reply) {
    while (reply.queryId() < nextQueryId
        && !waiters.isEmpty()
        && waiters.element().queryId() <= reply.queryId()) {
      Waiter waiter = waiters.remove();
      waiter.link().onRoleReply(waiter.round(), reply);
    }
  }
}
