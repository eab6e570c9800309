package io.onelog.transaction.server;

import static io.onelog.core.Invariants.checkInvariant;

import io.onelog.replication.Replica;
import io.onelog.replication.ResultCallback;
import io.onelog.transaction.protocol.TransactionalId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/** Logs the changes of one leadership, and tells when the state that they produced is committed. */
final class CoordinatorLog {
  private static final int ENTRY_BYTES = 16 << 10;

  private record Waiter(long index, ResultCallback callback) {}

  private final Replica replica;
  private final IdTable table;
  private final Set<String> changedNames = new LinkedHashSet<>();
  private final List<ResultCallback> unflushedCallbacks = new ArrayList<>();
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private boolean isClosed;

  CoordinatorLog(Replica replica, IdTable table) {
    this.replica = replica;
    this.table = table;
  }

  boolean isOpen() {
    return !isClosed;
  }

  void putId(TransactionalId id) {
    putIdLazily(id);
    replica.requestFlush();
  }

  /** As {@link #putId}, but leaves the entry to the next round that is requested for any reason. */
  void putIdLazily(TransactionalId id) {
    table.putId(id);
    recordChange(id.name());
  }

  void requestPendingFlush() {
    if (!changedNames.isEmpty()) {
      replica.requestFlush();
    }
  }

  void removeId(String name) {
    table.removeId(name);
    recordChange(name);
    replica.requestFlush();
  }

  private void recordChange(String name) {
    checkInvariant(!isClosed, "transactionalId=%s changed without leadership", name);
    changedNames.add(name);
  }

  /** Tells {@code callback}, possibly at once, whether the present state has been committed. */
  void awaitCommit(ResultCallback callback) {
    if (isClosed) {
      callback.onResult(false);
    } else if (!changedNames.isEmpty()) {
      unflushedCallbacks.add(callback);
      replica.requestFlush();
    } else if (replica.getLastIndex() <= replica.getCommitIndex()) {
      callback.onResult(true);
    } else {
      waiters.add(new Waiter(replica.getLastIndex(), callback));
    }
  }

  /** As {@link #awaitCommit}, and also proves that no later leader existed at this call. */
  void awaitConfirmedCommit(ResultCallback callback) {
    if (isClosed || !changedNames.isEmpty()) {
      // An entry that is appended after this call can only commit under the latest leader.
      awaitCommit(callback);
    } else {
      replica.confirmLeadership(
          isConfirmed -> {
            if (isConfirmed) {
              awaitCommit(callback);
            } else {
              callback.onResult(false);
            }
          });
    }
  }

  void flushChanges() {
    Iterator<String> names = changedNames.iterator();
    while (names.hasNext()) {
      replica.appendState(table.encodeEntry(names, ENTRY_BYTES));
    }
    changedNames.clear();
    unflushedCallbacks.forEach(
        callback -> waiters.add(new Waiter(replica.getLastIndex(), callback)));
    unflushedCallbacks.clear();
  }

  void onCommit(long commitIndex) {
    while (!waiters.isEmpty() && waiters.element().index() <= commitIndex) {
      waiters.remove().callback().onResult(true);
    }
  }

  void close() {
    checkInvariant(changedNames.isEmpty(), "unlogged changes of %s", changedNames);
    isClosed = true;
    while (!waiters.isEmpty()) {
      waiters.remove().callback().onResult(false);
    }
  }
}
