package io.onelog.replication.node;

import io.onelog.core.loop.EventLoop;
import io.onelog.replication.CommitListener;
import io.onelog.replication.Replica;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells state machines and listeners about commits, once per I/O cycle. Deferring the calls lets
 * them append and read freely, because no replication code is then on the stack.
 */
final class CommitDispatcher {
  private final EventLoop loop;
  private final Runnable dispatcher = this::dispatch;
  private final List<CommitListener> listeners = new ArrayList<>();
  private final List<ShardReplica> queuedReplicas = new ArrayList<>();
  private final List<Replica> committedReplicas = new ArrayList<>();

  CommitDispatcher(EventLoop loop) {
    this.loop = loop;
  }

  void addListener(CommitListener listener) {
    listeners.add(listener);
  }

  void enqueueReplica(ShardReplica replica) {
    if (queuedReplicas.isEmpty()) {
      loop.execute(dispatcher);
    }
    queuedReplicas.add(replica);
  }

  private void dispatch() {
    for (int i = 0; i < queuedReplicas.size(); i++) {
      ShardReplica replica = queuedReplicas.get(i);
      if (replica.dispatchProgress()) {
        committedReplicas.add(replica);
      }
    }
    queuedReplicas.clear();
    if (!committedReplicas.isEmpty()) {
      listeners.forEach(listener -> listener.onCommitted(committedReplicas));
      committedReplicas.clear();
    }
  }
}
