package io.onelog.session.server.shard.leader;

import io.onelog.core.codec.WireWriter;
import io.onelog.core.loop.BudgetedJob;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.capacity.StateBudget;
import io.onelog.replication.Replica;
import io.onelog.replication.ShardStateMachine;
import io.onelog.replication.SlicedTask;
import io.onelog.session.server.migration.SessionMigration;
import io.onelog.session.server.protocol.UnreadOffsetsQuery;
import io.onelog.session.server.shard.MemoryAdmission;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.shard.delivery.InboxPolicy;
import io.onelog.session.server.shard.listing.SessionLister;
import io.onelog.session.server.shard.outcome.LeaderEvents;
import io.onelog.session.server.shard.retention.HoldReporter;
import io.onelog.session.server.state.SessionShardSnapshot;
import io.onelog.session.server.state.SessionShardState;
import io.onelog.storage.Entry;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of one replica of a session shard. Everything that only a leader has lives in a
 * {@link ShardLeader}, which is discarded as a whole when leadership ends.
 */
public final class SessionShard implements ShardStateMachine {
  private static final int SNAPSHOT_BYTES_PER_SESSION = 100;

  private final SessionShardContext context;
  private final LeaderServices services;
  private final Replica replica;
  private final int shardIndex;
  private final Map<Integer, ShardLeader> leaders;
  private final StateBudget.Account sessionAccount;
  private final StateBudget.Account inboxAccount;
  private SessionShardState state;
  private @Nullable ShardLeader leader;
  private boolean isClosed;

  /** Set while the state ends with the data of an earlier release. */
  private @Nullable SessionMigration migration;

  /** Creates an empty shard, which lists itself in {@code leaders} while it leads. */
  public SessionShard(
      SessionShardContext context,
      LeaderServices services,
      Replica replica,
      Map<Integer, ShardLeader> leaders) {
    this.services = services;
    this.context = context;
    this.replica = replica;
    this.shardIndex = replica.getShardId().index();
    this.leaders = leaders;
    sessionAccount = context.sessionBudget().openAccount(replica.getShardId());
    inboxAccount = context.inboxBudget().openAccount(replica.getShardId());
    state = new SessionShardState(shardIndex, context.subscriptionIndex());
  }

  /** Returns null unless this replica leads. */
  public @Nullable SessionAdministration getAdministration() {
    return leader == null ? null : leader.getAdministration();
  }

  /** Returns null unless this replica leads. */
  public @Nullable SessionLister getLister() {
    return leader == null ? null : leader.getLister();
  }

  /** Returns null unless this replica leads. */
  public @Nullable LeaderEvents getEvents() {
    return leader == null ? null : leader.getEvents();
  }

  /** Answers {@code query} from this replica's state, which may be older than its leader's. */
  public void reportUnconfirmedOffsets(
      UnreadOffsetsQuery query, Consumer<UnreadOffsetsQuery.Reply> replySender) {
    if (replica.canServeReads() && replica.isStateCurrent()) {
      new HoldReporter(context, state, _ -> false, _ -> {}).reportHolds(query, replySender);
    }
  }

  public boolean isClosed() {
    return isClosed;
  }

  /** Tells the budget whether this replica, which is on {@code nodeId}, has caught up. */
  public void updateCatchUpState(int nodeId) {
    ShardInfo shard = context.metadataView().getMetadata().getShard(replica.getShardId());
    // A follower that has caught up is often a few entries behind.
    sessionAccount.setCurrent(
        leader != null
            || (shard != null
                && shard.isIntactIsrMember(nodeId)
                && (sessionAccount.isCurrent() || replica.isStateCurrent())));
  }

  @Override
  public void apply(Entry entry) {
    if (SessionMigration.isEarlierEntry(entry.sliceState())) {
      getOrStartMigration().applyEntry(entry.sliceState());
    } else {
      migration = null;
      OperationLog.applyEntry(entry, state, replica.getVersionGate());
    }
    updateAccounts();
  }

  @Override
  public byte[] takeSnapshot() {
    WireWriter output = new WireWriter();
    beginSnapshot(output).runSlice(Integer.MAX_VALUE);
    return output.toByteArray();
  }

  @Override
  public SlicedTask beginSnapshot(WireWriter output) {
    output.setClusterVersion(replica.getVersionGate().getActiveVersion());
    return SessionShardSnapshot.beginEncoding(state, output);
  }

  @Override
  public void restoreSnapshot(byte @Nullable [] snapshot) {
    beginRestore(snapshot == null ? null : ByteBuffer.wrap(snapshot)).runSlice(Integer.MAX_VALUE);
  }

  @Override
  public SlicedTask beginRestore(@Nullable ByteBuffer snapshot) {
    sessionAccount.setCurrent(false);
    state.close();
    state = new SessionShardState(shardIndex, context.subscriptionIndex());
    migration = null;
    SlicedTask restore = snapshot == null ? SlicedTask.COMPLETE : beginDecoding(snapshot);
    return sliceBytes -> {
      boolean isComplete =
          context
                  .subscriptionIndex()
                  .removeClosedSessions(
                      shardIndex, Math.ceilDiv(sliceBytes, SNAPSHOT_BYTES_PER_SESSION))
              && restore.runSlice(sliceBytes);
      updateAccounts();
      return isComplete;
    };
  }

  @Override
  public void flush() {
    if (leader != null) {
      leader.flush();
      updateAccounts();
    }
  }

  @Override
  public void onLeadershipAcquired() {
    sessionAccount.setCurrent(true);
    MemoryAdmission memory = new MemoryAdmission(context, state, sessionAccount);
    leader = new ShardLeader(context, services, replica, state, memory, inboxAccount);
    leaders.put(shardIndex, leader);
    leader.start(migration == null ? List.of() : migration.listFinalOperations());
    migration = null;
  }

  @Override
  public void onLeadershipLost() {
    if (leader != null) {
      leaders.remove(shardIndex);
      leader.close();
      leader = null;
    }
  }

  @Override
  public void onCommit(long commitIndex) {
    if (leader != null) {
      leader.onCommit();
    }
  }

  @Override
  public void onWritable() {
    if (leader != null) {
      leader.onWritable();
    }
  }

  @Override
  public void close() {
    isClosed = true;
    state.close();
    new BudgetedJob(
            context.loop(), () -> !context.subscriptionIndex().removeClosedSessions(shardIndex, 1))
        .runSteps();
    sessionAccount.close();
    inboxAccount.close();
  }

  private void updateAccounts() {
    MemoryAdmission.updateAccount(context, state, sessionAccount);
    inboxAccount.setUsedBytes(
        (state.getReferenceCount() + state.getQueues().getRecordCount())
            * InboxPolicy.REFERENCE_BYTES);
  }

  private SlicedTask beginDecoding(ByteBuffer snapshot) {
    return SessionMigration.isEarlierSnapshot(snapshot)
        ? getOrStartMigration().beginRestore(snapshot)
        : SessionShardSnapshot.beginRestore(snapshot, state, replica.getVersionGate());
  }

  private SessionMigration getOrStartMigration() {
    if (migration == null) {
      migration = new SessionMigration(state);
    }
    return migration;
  }
}
