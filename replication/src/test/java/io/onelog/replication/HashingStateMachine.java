package io.onelog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.codec.WireWriter;
import io.onelog.core.loop.EventLoop;
import io.onelog.storage.Entry;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a running hash of its records, each a number padded to {@link #RECORD_BYTES}. Every entry
 * carries the leader's hash, so a replica whose state differs from its log fails at the next one.
 */
final class HashingStateMachine implements ShardStateMachine {
  static final int RECORD_BYTES = 200;

  private record Position(long index, long recordCount, long hash, List<Long> ownValues) {}

  private final Replica replica;
  private final History history;
  private final EventLoop loop;
  private final List<Long> bufferedValues = new ArrayList<>();
  private final Queue<Position> uncommitted = new ArrayDeque<>();
  private long recordCount;
  private long hash;
  private boolean leading;
  private boolean closed;
  private int writableSignalCount;

  HashingStateMachine(Replica replica, History history, EventLoop loop) {
    this.replica = replica;
    this.history = history;
    this.loop = loop;
  }

  static List<Long> readValues(Entry entry) {
    List<Long> values = new ArrayList<>();
    for (int i = 0; i < entry.getRecordCount(); i++) {
      values.add(entry.sliceRecords().getLong(i * RECORD_BYTES));
    }
    return values;
  }

  /** Accepts {@code value} if the replica is writable. Its commit is recorded in the history. */
  boolean tryWrite(long value) {
    return tryWrite(value, replica::requestFlush);
  }

  boolean tryWrite(long value, Runnable flushRequester) {
    if (!replica.isWritable()) {
      return false;
    }
    bufferValue(value);
    flushRequester.run();
    return true;
  }

  /** Accepts {@code value} even if the leader is not writable, as session shards do. */
  void bufferValue(long value) {
    assertThat(leading).isTrue();
    addValue(value);
    bufferedValues.add(value);
  }

  long getRecordCount() {
    return recordCount;
  }

  int getWritableSignalCount() {
    return writableSignalCount;
  }

  boolean isClosed() {
    return closed;
  }

  @Override
  public void apply(Entry entry) {
    assertThat(leading).isFalse();
    assertThat(entry.getBaseOffset()).isEqualTo(recordCount);
    readValues(entry).forEach(this::addValue);
    assertThat(hash).isEqualTo(entry.sliceState().getLong());
    uncommitted.add(new Position(entry.getIndex(), recordCount, hash, List.of()));
  }

  @Override
  public byte[] takeSnapshot() {
    assertThat(bufferedValues).isEmpty();
    // The padding makes some snapshots span several chunks.
    int paddingBytes = recordCount % 4 == 0 ? 10_000 : 0;
    return ByteBuffer.allocate(2 * Long.BYTES + paddingBytes)
        .putLong(recordCount)
        .putLong(hash)
        .array();
  }

  @Override
  public SlicedTask beginSnapshot(WireWriter output) {
    byte[] snapshot = takeSnapshot();
    return createSlicedTask(() -> output.writeRaw(snapshot));
  }

  /** The state stays wrong until the last slice, so an entry that is applied too early fails. */
  @Override
  public SlicedTask beginRestore(@Nullable ByteBuffer snapshot) {
    recordCount = -1;
    uncommitted.clear();
    return createSlicedTask(() -> ShardStateMachine.super.beginRestore(snapshot));
  }

  private SlicedTask createSlicedTask(Runnable lastSlice) {
    int[] remainingSlices = {loop.getRandom().nextInt(1, 20)};
    return _ -> {
      assertThat(closed).isFalse();
      if (--remainingSlices[0] == 0) {
        lastSlice.run();
      }
      return remainingSlices[0] == 0;
    };
  }

  @Override
  public void restoreSnapshot(byte @Nullable [] snapshot) {
    assertThat(leading).isFalse();
    ByteBuffer bytes = ByteBuffer.wrap(snapshot == null ? new byte[2 * Long.BYTES] : snapshot);
    recordCount = bytes.getLong();
    hash = bytes.getLong();
    uncommitted.clear();
    history.recordCommit(replica.getLeaderEpoch(), recordCount, hash);
  }

  @Override
  public void flush() {
    assertThat(leading).isTrue();
    if (bufferedValues.isEmpty()) {
      return;
    }
    WireWriter records = new WireWriter();
    for (long value : bufferedValues) {
      records.writeLong(value).writeRaw(new byte[RECORD_BYTES - Long.BYTES]);
    }
    ByteBuffer state = new WireWriter().writeLong(hash).getView();
    long index =
        replica.append(
            state,
            records.getView(),
            bufferedValues.size(),
            loop.getClock().getHostMillis(),
            loop.getClock().getAppendTime());
    uncommitted.add(new Position(index, recordCount, hash, List.copyOf(bufferedValues)));
    bufferedValues.clear();
  }

  @Override
  public void onLeadershipAcquired() {
    assertThat(leading).isFalse();
    assertThat(replica.getCommitOffset()).isEqualTo(recordCount);
    leading = true;
    history.recordLeader(replica.getLeaderEpoch(), recordCount);
  }

  @Override
  public void onLeadershipLost() {
    assertThat(leading).isTrue();
    assertThat(bufferedValues).isEmpty();
    leading = false;
    uncommitted.clear();
  }

  @Override
  public void onCommit(long commitIndex) {
    while (!uncommitted.isEmpty() && uncommitted.element().index() <= commitIndex) {
      Position position = uncommitted.remove();
      history.recordCommit(replica.getLeaderEpoch(), position.recordCount(), position.hash());
      long offset = position.recordCount() - position.ownValues().size();
      for (long value : position.ownValues()) {
        history.recordAcknowledgment(offset++, value);
      }
    }
  }

  @Override
  public void onWritable() {
    writableSignalCount++;
  }

  @Override
  public void close() {
    assertThat(leading).isFalse();
    closed = true;
  }

  private void addValue(long value) {
    hash = 31 * hash + value;
    recordCount++;
  }
}
