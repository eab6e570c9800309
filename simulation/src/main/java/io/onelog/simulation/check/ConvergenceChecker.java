package io.onelog.simulation.check;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.replication.ReadListener;
import io.onelog.replication.Replica;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.history.Event;
import io.onelog.simulation.history.History;
import io.onelog.simulation.history.Records;
import io.onelog.storage.Entry;
import io.onelog.storage.IoClass;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/**
 * Once faults stop, every group reads and commits the whole log, and every replica can read all of
 * its records from disk.
 */
final class ConvergenceChecker extends Checker {
  private static final int READ_BYTES = 64 << 10;

  private final History history;
  private final SimulatedCluster cluster;
  private final Map<String, Map<TopicPartition, Long>> committedOffsets = new TreeMap<>();
  private final Map<Replica, ReplicaScan> scans = new HashMap<>();

  ConvergenceChecker(History history, SimulatedCluster cluster) {
    super("convergence");
    this.history = history;
    this.cluster = cluster;
  }

  @Override
  public void onEvent(Event event) {
    if (event instanceof Event.CommitAcknowledged commit) {
      committedOffsets
          .computeIfAbsent(commit.group(), _ -> new HashMap<>())
          .put(commit.partition(), commit.offset());
    }
  }

  @Override
  public @Nullable String findObligation() {
    String obligation = null;
    for (TopicPartition partition : cluster.getShape().getPartitions()) {
      long endOffset = history.getEndOffset(partition);
      for (var group : committedOffsets.entrySet()) {
        if (group.getValue().getOrDefault(partition, -1L) != endOffset) {
          obligation =
              group.getKey()
                  + " has committed offset="
                  + group.getValue().get(partition)
                  + " of "
                  + partition
                  + ", which ends at "
                  + endOffset;
        }
      }
      ShardId shardId = cluster.getShardId(partition);
      for (SimulatedNode node : cluster.getNodes()) {
        Replica replica = node.getReplica(shardId);
        if (replica != null && !replica.listUnreadableSpans().isEmpty()) {
          obligation =
              "node %d reports unreadable entries of %s: %s"
                  .formatted(node.getId(), partition, replica.listUnreadableSpans());
        }
        if (replica != null
            && !scans
                .computeIfAbsent(replica, _ -> new ReplicaScan(node, replica, partition))
                .continueScan(endOffset)) {
          obligation =
              "node "
                  + node.getId()
                  + " cannot read "
                  + partition
                  + " up to offset="
                  + endOffset
                  + ": commitOffset="
                  + replica.getCommitOffset()
                  + ", endOffset="
                  + replica.getEndOffset()
                  + ", readOffset="
                  + requireNonNull(scans.get(replica)).offset;
        }
      }
    }
    return obligation;
  }

  /** Reads one replica's retained records into the history, where they are compared. */
  private final class ReplicaScan implements ReadListener {
    private final SimulatedNode node;
    private final Replica replica;
    private final TopicPartition partition;
    private long offset;
    private boolean isReading;

    ReplicaScan(SimulatedNode node, Replica replica, TopicPartition partition) {
      this.node = node;
      this.replica = replica;
      this.partition = partition;
    }

    /** Returns whether the replica ends at {@code endOffset} and has been read up to there. */
    boolean continueScan(long endOffset) {
      readNextEntries();
      return offset == endOffset && replica.getEndOffset() == endOffset;
    }

    @Override
    public boolean visitEntry(Entry entry) {
      Records.readRecords(
          history,
          node.getHost().getName(),
          partition,
          MemoryRecords.readableRecords(entry.sliceRecords()));
      return true;
    }

    @Override
    public void onReadCompleted(long nextOffset) {
      isReading = false;
      offset = nextOffset;
      readNextEntries();
    }

    @Override
    public void onReadFailed() {
      isReading = false;
    }

    private void readNextEntries() {
      offset = Math.max(offset, replica.getLogStartOffset());
      if (!isReading && offset < replica.getCommitOffset()) {
        isReading = true;
        replica.readRecords(offset, READ_BYTES, IoClass.HISTORICAL, this);
      }
    }
  }
}
