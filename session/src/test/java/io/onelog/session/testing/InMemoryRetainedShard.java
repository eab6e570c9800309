package io.onelog.session.testing;

import io.onelog.core.codec.WireWriter;
import io.onelog.core.time.AppendTime;
import io.onelog.replication.ShardStateMachine;
import io.onelog.storage.Entry;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.server.retained.LoggedReplacements;
import io.onelog.stream.server.retained.ReplacedMessage;
import io.onelog.stream.server.retained.RetainedPart;
import io.onelog.stream.server.retained.RetainedSource;
import io.onelog.stream.server.retained.RetainedTable;
import io.onelog.stream.server.shard.DeletionOffsetSource;
import io.onelog.stream.server.state.ChangeDispatcher;
import io.onelog.stream.server.state.StateChanges;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state machine of an in-memory stream shard: it keeps only the retained messages. */
final class InMemoryRetainedShard
    implements ShardStateMachine, RetainedSource, DeletionOffsetSource {
  private final ChangeDispatcher changes = new ChangeDispatcher();
  private final RetainedPart part;
  private final RetainedTable table;
  private final RecordReader reader = new RecordReader((_, _) -> InputStream.nullInputStream());
  private final InMemoryShard shard;
  private int appliedIndex;

  InMemoryRetainedShard(InMemoryShard shard) {
    this.shard = shard;
    part = new RetainedPart(changes, shard.template);
    table = part.getTable();
    changes.addHandler(part);
  }

  @Override
  public RetainedTable getRetainedTable() {
    shard.entries.subList(appliedIndex, shard.commitIndex).forEach(this::apply);
    table.commitChanges(Long.MAX_VALUE);
    return table;
  }

  @Override
  public long getReplacementEndOffset() {
    getRetainedTable();
    return part.getSpans().getEndOffset();
  }

  @Override
  public long getDeletionOffset(int streamId) {
    return Math.min(shard.deletionOffsets.get(streamId), shard.getEndOffset(shard.commitIndex));
  }

  @Override
  public long getDeletionNumber() {
    return shard.deletionNumber;
  }

  @Override
  public void apply(Entry entry) {
    changes.applyChanges(StateChanges.openChanges(entry.sliceState()), Integer.MAX_VALUE);
    addRecords(entry.sliceRecords(), entry.getAppendTime(), null);
    appliedIndex++;
  }

  /** Returns the state changes that a leader logs with {@code records}, which must be the next. */
  ByteBuffer logReplacements(ByteBuffer records, AppendTime appendTime) {
    List<ReplacedMessage> replacements = new ArrayList<>();
    addRecords(records.duplicate(), appendTime, replacements);
    table.commitChanges(Long.MAX_VALUE);
    return new LoggedReplacements(
            part,
            1000,
            state ->
                shard.appendEntry(state, Entry.NO_BYTES, 0, Entry.NO_TIMESTAMP, AppendTime.NONE))
        .logReplacements(
            replacements,
            shard.getEndOffset(shard.entries.size()),
            shard.logStartOffset,
            new WireWriter());
  }

  private void addRecords(
      ByteBuffer records, AppendTime appendTime, @Nullable List<ReplacedMessage> replacements) {
    table.addRecords(
        reader.wrap(records),
        new RetainedTable.Policy(0, Long.MAX_VALUE),
        true,
        appendTime,
        update -> update,
        replacements);
  }

  @Override
  public byte[] takeSnapshot() {
    throw new UnsupportedOperationException("the table is rebuilt from the whole log");
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) {
    throw new UnsupportedOperationException("the table is rebuilt from the whole log");
  }

  @Override
  public void flush() {}

  @Override
  public void onLeadershipAcquired() {}

  @Override
  public void onLeadershipLost() {}

  @Override
  public void onCommit(long commitIndex) {}

  @Override
  public void close() {}
}
