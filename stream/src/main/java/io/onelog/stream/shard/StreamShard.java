package io.onelog.stream.shard;

import io.onelog.metadata.StreamInfo;
import io.onelog.replication.Replica;
import io.onelog.replication.ShardStateMachine;
import io.onelog.storage.Entry;
import io.onelog.stream.mapping.ProducedRecordCheck;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The state machine of one replica of a stream's shard. Followers never read the records. */
final class StreamShard implements ShardStateMachine {
  private final ShardContext context;
  private final Replica replica;
  private final ProducedRecordCheck recordCheck;
  private ShardState state = new ShardState();
  private @Nullable Leadership leadership;

  /** The parts that exist only while this replica is a ready leader. */
  record Leadership(EntryAppender appender, SectionHandler sections, ProduceHandler batches) {}

  StreamShard(ShardContext context, Replica replica, StreamInfo stream) {
    this.context = context;
    this.replica = replica;
    recordCheck = new ProducedRecordCheck(context.resolver(), stream, replica.getShardId().index());
  }

  @Nullable Leadership getLeadership() {
    return leadership;
  }

  @Override
  public void apply(Entry entry) {
    state.apply(entry.sliceState());
  }

  @Override
  public byte[] takeSnapshot() {
    return state.takeSnapshot();
  }

  @Override
  public void restoreSnapshot(byte @Nullable [] snapshot) {
    state = new ShardState();
    if (snapshot != null) {
      state.apply(ByteBuffer.wrap(snapshot));
    }
  }

  @Override
  public void flush() {
    if (leadership != null) {
      leadership.appender().flush();
    }
  }

  @Override
  public void onLeadershipAcquired() {
    EntryAppender appender = new EntryAppender(context, replica);
    leadership =
        new Leadership(
            appender,
            new SectionHandler(context, replica, state, appender),
            new ProduceHandler(context, replica, state, appender, recordCheck));
  }

  @Override
  public void onLeadershipLost() {
    Leadership lost = leadership;
    leadership = null;
    if (lost != null) {
      lost.appender().abortWaiters();
    }
  }

  @Override
  public void onCommit(long commitIndex) {
    if (leadership != null) {
      leadership.appender().onCommit(commitIndex);
    }
  }

  /** The shard holds nothing but memory. */
  @Override
  public void close() {}
}
