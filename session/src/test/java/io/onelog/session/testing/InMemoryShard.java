package io.onelog.session.testing;

import io.onelog.core.ShardId;
import io.onelog.core.codec.FormatHeader;
import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.core.time.AppendTime;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.TopicTemplate;
import io.onelog.replication.ShardStateMachine;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.storage.Entry;
import io.onelog.storage.EntryType;
import io.onelog.stream.server.retained.RetainedChange;
import io.onelog.stream.server.retained.RetainedSource;
import io.onelog.testkit.Simulator;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * One log that all replicas of a shard share. A test decides when entries commit, and how many
 * uncommitted ones survive a change of leader.
 */
public final class InMemoryShard {
  public Duration commitDelay = Duration.ofMillis(2);

  final ShardId shardId;
  final TopicTemplate template;
  final List<Entry> entries = new ArrayList<>();
  final Map<Integer, InMemoryReplica> replicas = new TreeMap<>();
  final Map<Integer, Long> deletionOffsets = new TreeMap<>();
  long deletionNumber;
  int leaderId;
  int leaderEpoch = 1;
  int commitIndex;
  long logStartOffset;
  long localStartOffset;
  Duration storeDelay = Duration.ZERO;
  boolean cached = true;
  boolean writable = true;
  boolean leaderAvailable = true;
  boolean readable = true;

  private final Simulator simulator;
  private boolean commitsHeld;

  /** The retained messages as of the last appended entry. Null until there is one. */
  private InMemoryRetainedShard appendedState;

  InMemoryShard(Simulator simulator, ShardId shardId, TopicTemplate template, int leaderId) {
    this.template = template;
    this.simulator = simulator;
    this.shardId = shardId;
    this.leaderId = leaderId;
  }

  public int getLeaderId() {
    return leaderId;
  }

  public ShardStateMachine getLeaderStateMachine() {
    return replicas.get(leaderId).getStateMachine();
  }

  /** Applies {@code change} to the retained messages of every replica. */
  public void applyRetainedChange(RetainedChange change) {
    for (InMemoryReplica replica : replicas.values()) {
      ((RetainedSource) replica.getStateMachine()).getRetainedTable().addChange(change);
    }
  }

  /** Logs {@code operation} as a released version did. A failover that keeps it must follow. */
  public <T> void appendReleasedOperation(Class<T> type, T operation) {
    WireWriter writer = new WireWriter().writeByte(2);
    RecordCodec.of(type).write(writer, operation);
    appendEntry(writer.getView(), ByteBuffer.allocate(0), 0, Entry.NO_TIMESTAMP, AppendTime.NONE);
  }

  public int getEntryCount() {
    return entries.size();
  }

  /** Decodes the log of a session shard. */
  public List<SessionOperation> listOperations() {
    RecordCodec<SessionOperation> codec = RecordCodec.of(SessionOperation.class);
    List<SessionOperation> operations = new ArrayList<>();
    for (Entry entry : entries) {
      WireReader reader =
          new FormatHeader(7, 7).read(new WireReader(entry.sliceState()), new VersionGate());
      while (reader.hasRemaining()) {
        operations.add(codec.read(reader));
      }
    }
    return operations;
  }

  public long getStateBytes() {
    return entries.stream().mapToLong(entry -> entry.sliceState().remaining()).sum();
  }

  public int getUncommittedCount() {
    return entries.size() - commitIndex;
  }

  /** Stops or resumes commits. */
  public void setCommitsHeld(boolean held) {
    commitsHeld = held;
    scheduleCommit();
  }

  /** Empties the followers' state, which then stays behind, or lets them catch up. */
  public void setFollowersLagging(boolean isLagging) {
    replicas.values().stream()
        .filter(replica -> !replica.isLeader())
        .forEach(replica -> replica.setLagging(isLagging));
  }

  /** Sets whether reads are served from memory, or asynchronously. */
  public void setCached(boolean cached) {
    this.cached = cached;
  }

  /** Sets whether the leader can confirm its leadership, and whether any replica serves reads. */
  public void setAvailable(boolean leaderAvailable, boolean readable) {
    this.leaderAvailable = leaderAvailable;
    this.readable = readable;
  }

  public void setWritable(boolean writable) {
    this.writable = writable;
    if (writable) {
      replicas.get(leaderId).notifyWritable();
    }
  }

  /** Makes the shard writable before its state machine is told, as replication may. */
  public void setWritableWithoutNotification() {
    writable = true;
  }

  /** Deletes every committed record, as retention does if it may delete unread data. */
  public void deleteRecords() {
    logStartOffset = getEndOffset(commitIndex);
  }

  /** Loses the committed entries after {@code entryCount}. A failover must follow. */
  public void rollBackLog(int entryCount) {
    replicas.get(leaderId).resignLeadership();
    entries.subList(entryCount, entries.size()).clear();
    commitIndex = 0;
    if (shardId.streamId() == StreamInfo.SESSION_STREAM_ID) {
      replicas.values().forEach(replica -> replica.restoreSnapshot(null));
    }
    commitIndex = entryCount;
  }

  long getEndOffset(int index) {
    return index == 0 ? 0 : entries.get(index - 1).getEndOffset();
  }

  void appendRecords(ByteBuffer records, int recordCount, long maxTimestamp) {
    if (appendedState == null) {
      appendedState = new InMemoryRetainedShard(this);
    }
    appendEntry(
        appendedState.logReplacements(records, AppendTime.fromTimestamp(maxTimestamp)),
        records,
        recordCount,
        maxTimestamp,
        AppendTime.fromTimestamp(maxTimestamp));
    if (replicas.containsKey(leaderId)) {
      replicas.get(leaderId).notifyAppend(entries.getLast());
    }
  }

  long appendEntry(
      ByteBuffer state,
      ByteBuffer records,
      int recordCount,
      long maxTimestamp,
      AppendTime appendTime) {
    entries.add(
        new Entry()
            .encode(
                ByteBuffer.allocate(Entry.computeLength(state.remaining(), records.remaining())),
                EntryType.DATA,
                leaderEpoch,
                entries.size() + 1,
                getEndOffset(entries.size()),
                recordCount,
                maxTimestamp,
                appendTime,
                state,
                records));
    scheduleCommit();
    return entries.size();
  }

  /**
   * Deposes the leader, keeps {@code keptCount} of the uncommitted entries, and commits them. The
   * deposed replica is rebuilt from a snapshot, so later failovers also test that format.
   */
  void changeLeader(int newLeaderId, int keptCount) {
    InMemoryReplica deposed = replicas.get(leaderId);
    if (deposed != null) {
      deposed.resignLeadership();
    }
    entries.subList(Math.min(entries.size(), commitIndex + keptCount), entries.size()).clear();
    leaderId = newLeaderId;
    leaderEpoch++;
    commitsHeld = false;
    commitIndex = entries.size();
    InMemoryReplica successor = replicas.get(newLeaderId);
    successor.applyCommittedEntries();
    if (deposed != null && shardId.streamId() == 0) {
      deposed.restoreSnapshot(successor.getStateMachine().takeSnapshot());
    }
    successor.acquireLeadership();
  }

  private void scheduleCommit() {
    int index = entries.size();
    int epoch = leaderEpoch;
    simulator.schedule(
        commitDelay,
        () -> {
          if (!commitsHeld && epoch == leaderEpoch && index > commitIndex) {
            commitIndex = index;
            replicas.values().forEach(InMemoryReplica::notifyCommit);
          }
        });
  }

  /** Moves the committed records to an object store. */
  public void evictRecords() {
    localStartOffset = getEndOffset(commitIndex);
  }

  /** Sets how long each later read of an evicted record takes. */
  public void setStoreDelay(Duration delay) {
    storeDelay = delay;
  }
}
