package io.onelog.transaction.server;

import static io.onelog.core.codec.ClusterVersion.V3;
import static java.util.Objects.requireNonNull;

import io.onelog.core.codec.Since;
import io.onelog.core.codec.WireWriter;
import io.onelog.metadata.capacity.StateBudget;
import io.onelog.replication.LossRecovery;
import io.onelog.replication.Replica;
import io.onelog.replication.ShardStateMachine;
import io.onelog.replication.SlicedTask;
import io.onelog.storage.Entry;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** One replica of a shard of the transaction stream. */
final class CoordinatorShard implements ShardStateMachine {
  /** Each row holds the whole state of its id. */
  private static final LossRecovery LOSS_RECOVERY =
      new LossRecovery() {
        @Override
        public boolean toleratesLostEntries() {
          return true;
        }
      };

  private final CoordinatorContext context;
  private final Replica replica;
  private final IdTable table;
  private @Nullable Coordinator coordinator;

  CoordinatorShard(CoordinatorContext context, Replica replica, StateBudget.Account account) {
    this.context = context;
    this.replica = replica;
    this.table = new IdTable(context.environment().getVersionGate(), account);
  }

  /** Returns null unless this replica is a ready leader. */
  @Nullable Coordinator getCoordinator() {
    return coordinator;
  }

  @Override
  public void apply(Entry entry) {
    // The placeholder of a lost entry has no state.
    if (entry.getStateLength() > 0) {
      table.applyEntry(entry.sliceState());
    }
  }

  @Override
  @Since(V3)
  public byte[] takeSnapshot() {
    WireWriter output = new WireWriter().setClusterVersion(V3);
    beginSnapshot(output).runSlice(Integer.MAX_VALUE);
    return output.toByteArray();
  }

  @Override
  @Since(V3)
  public SlicedTask beginSnapshot(WireWriter output) {
    return table.beginSnapshot(output.setClusterVersion(V3));
  }

  @Override
  public void restoreSnapshot(byte @Nullable [] snapshot) {
    beginRestore(snapshot == null ? null : ByteBuffer.wrap(snapshot)).runSlice(Integer.MAX_VALUE);
  }

  @Override
  public SlicedTask beginRestore(@Nullable ByteBuffer snapshot) {
    return table.beginRestore(snapshot);
  }

  @Override
  public void flush() {
    if (coordinator != null) {
      coordinator.getLog().flushChanges();
    }
  }

  @Override
  public void onLeadershipAcquired() {
    coordinator = new Coordinator(context, replica, table);
    coordinator.start();
  }

  @Override
  public void onLeadershipLost() {
    requireNonNull(coordinator).close();
    coordinator = null;
  }

  @Override
  public void onCommit(long commitIndex) {
    if (coordinator != null) {
      coordinator.getLog().onCommit(commitIndex);
    }
  }

  @Override
  public LossRecovery getLossRecovery() {
    return LOSS_RECOVERY;
  }

  @Override
  public void close() {
    table.getAccount().close();
  }
}
