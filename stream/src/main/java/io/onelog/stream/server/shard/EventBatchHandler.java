package io.onelog.stream.server.shard;

import static io.onelog.core.codec.ClusterVersion.V3;

import io.onelog.core.codec.Since;
import io.onelog.core.loop.WorkBudget;
import io.onelog.metadata.ExpiryStart;
import io.onelog.replication.Replica;
import io.onelog.stream.protocol.ChannelHeader;
import io.onelog.stream.protocol.EventBatch;
import io.onelog.stream.protocol.RejectionList;
import io.onelog.stream.record.Slice;
import io.onelog.stream.server.state.LongRowTable;
import io.onelog.stream.server.writer.WriterTable;
import java.time.Duration;
import java.util.Iterator;
import java.util.function.LongConsumer;

/** Appends the events of session shards on a leader, each in the same entry as its sequence. */
final class EventBatchHandler {
  /** Lets the events of all session shards share an entry. */
  private static final long MAX_FLUSH_DELAY_NANOS = Duration.ofMillis(10).toNanos();

  /** Sequences continue across the leaders of a session shard. */
  private static final long WRITER_EPOCH = 1;

  private record ReplyWaiter(LongConsumer replySender, long endSequence) implements CommitWaiter {
    @Override
    public void onCommitted() {
      replySender.accept(endSequence);
    }

    @Override
    public void onAborted() {
      replySender.accept(EventBatch.Reply.REFUSED);
    }
  }

  private final WorkBudget budget;
  private final Replica replica;
  private final WriterTable writers;
  private final EntryAppender appender;

  EventBatchHandler(
      WorkBudget budget, Replica replica, WriterTable writers, EntryAppender appender) {
    this.budget = budget;
    this.replica = replica;
    this.writers = writers;
    this.appender = appender;
  }

  /** Gives {@code replySender} the {@link EventBatch.Reply#endSequence}. */
  @Since(V3)
  void handleBatch(EventBatch batch, LongConsumer replySender) {
    replica.getVersionGate().requireActive(V3, "an event stream");

    long writerId =
        batch.isLookupQueue()
            ? ChannelHeader.getLookupEventWriterId(batch.sessionShardIndex())
            : ChannelHeader.getEventWriterId(batch.sessionShardIndex());
    int row = writers.findRow(writerId);
    long endSequence = row == LongRowTable.NO_ROW ? 0 : writers.getEndSequence(row);
    if (!replica.isWritable() || endSequence < batch.requiredEndSequence()) {
      replySender.accept(EventBatch.Reply.REFUSED);
      return;
    }
    Slice body = new Slice();
    Iterator<EventBatch.EventRecord> events = batch.records().iterator();
    // A batch of duplicates also writes an entry, whose commit implies that of the originals.
    do {
      if (appender.isFull()) {
        appender.flush();
      }
      EntryBufferPool.EntryBuffer entry =
          appender.getEntryForBatch(MAX_FLUSH_DELAY_NANOS, ExpiryStart.APPEND);
      while (events.hasNext() && !appender.isFull()) {
        EventBatch.EventRecord event = events.next();
        if (event.sequence() >= endSequence) {
          entry.batches().appendRecord(event.timestampMs(), body.wrap(event.body()));
          endSequence = event.sequence() + 1;
          budget.chargeBytes(event.body().length);
        }
      }
      writers.putWriter(writerId, WRITER_EPOCH, endSequence, RejectionList.EMPTY, entry.changes());
    } while (events.hasNext());
    appender.awaitCommit(new ReplyWaiter(replySender, endSequence));
  }
}
