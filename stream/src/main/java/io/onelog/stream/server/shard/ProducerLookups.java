package io.onelog.stream.server.shard;

import static java.util.Objects.requireNonNull;

import io.onelog.replication.Replica;
import io.onelog.stream.record.ProduceError;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds the batches of unknown producers while a leader reads their chains of the {@link
 * ProducerArchive}, and then passes them on in arrival order.
 */
final class ProducerLookups {
  private static final int HELD_BATCH_OVERHEAD_BYTES = 1_024;

  private final StreamShardContext context;
  private final Replica replica;
  private final EntryAppender appender;
  private final Listener listener;
  private final Map<Long, List<HeldBatch>> heldBatchesByProducer = new LinkedHashMap<>();

  /** The outcome of a lookup. */
  sealed interface Result {}

  record Found(ProducerArchive.Node node) implements Result {}

  enum Missing implements Result {
    /** The shard has never expired the producer. */
    NOT_EXPIRED,
    /** The rest of the chain is not in the log. */
    CHAIN_TRUNCATED
  }

  interface Listener {
    void onLookupCompleted(Result result, ProducedBatch batch, ProduceCallback callback);
  }

  private record HeldBatch(ProducedBatch batch, ProduceCallback callback, long sizeBytes) {}

  ProducerLookups(
      StreamShardContext context, Replica replica, EntryAppender appender, Listener listener) {
    this.context = context;
    this.replica = replica;
    this.appender = appender;
    this.listener = listener;
  }

  /** Copies {@code batch}, and starts a lookup at {@code headIndex} unless one is in progress. */
  void holdBatch(long producerId, long headIndex, ProducedBatch batch, ProduceCallback callback) {
    long sizeBytes =
        (long) HELD_BATCH_OVERHEAD_BYTES + batch.sent().remaining() + batch.converted().remaining();
    if (!context.budgets().tryReserveLookupBytes(sizeBytes)) {
      context.refuseBatch(
          callback, ProduceError.REQUEST_TIMED_OUT, "too many producer lookups are in progress");
      return;
    }
    List<HeldBatch> held =
        heldBatchesByProducer.computeIfAbsent(producerId, _ -> new ArrayList<>());
    held.add(new HeldBatch(batch.copyBytes(), callback, sizeBytes));
    if (held.size() == 1) {
      startLookup(producerId, headIndex);
    }
  }

  /** Refuses all held batches. Reads that complete later have no effect. */
  void close() {
    for (long producerId : List.copyOf(heldBatchesByProducer.keySet())) {
      releaseBatches(
          producerId,
          held ->
              context.refuseBatch(
                  held.callback(),
                  ProduceError.NOT_LEADER_OR_FOLLOWER,
                  "leadership ended during the lookup of producerId=" + producerId));
    }
  }

  private void startLookup(long producerId, long headIndex) {
    if (headIndex <= replica.getCommitIndex()) {
      readNode(producerId, headIndex);
      return;
    }
    appender.awaitCommit(
        new CommitWaiter() {
          @Override
          public void onCommitted() {
            readNode(producerId, headIndex);
          }

          @Override
          public void onAborted() {
            close();
          }
        });
  }

  private void readNode(long producerId, long entryIndex) {
    replica.readState(entryIndex, changes -> visitNode(producerId, changes));
  }

  private void visitNode(long producerId, @Nullable ByteBuffer changes) {
    if (!heldBatchesByProducer.containsKey(producerId)) {
      return;
    }
    ProducerArchive.Node node =
        changes == null || !changes.hasRemaining() ? null : ProducerPart.readArchiveNode(changes);
    if (node == null) {
      completeLookup(producerId, Missing.CHAIN_TRUNCATED);
    } else if (node.producerId() == producerId) {
      completeLookup(producerId, new Found(node));
    } else if (node.previousIndex() > ProducerArchive.CHAIN_END) {
      readNode(producerId, node.previousIndex());
    } else {
      completeLookup(producerId, describeChainEnd(node.previousIndex()));
    }
  }

  static Missing describeChainEnd(long endIndex) {
    return endIndex == ProducerArchive.CHAIN_END ? Missing.NOT_EXPIRED : Missing.CHAIN_TRUNCATED;
  }

  private void completeLookup(long producerId, Result result) {
    releaseBatches(
        producerId, held -> listener.onLookupCompleted(result, held.batch(), held.callback()));
  }

  private void releaseBatches(long producerId, Consumer<HeldBatch> action) {
    for (HeldBatch held : requireNonNull(heldBatchesByProducer.remove(producerId))) {
      context.budgets().releaseLookupBytes(held.sizeBytes());
      action.accept(held);
    }
  }
}
