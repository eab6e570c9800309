package io.onelog.stream.server.shard;

import static io.onelog.core.codec.ClusterVersion.V3;

import io.onelog.core.codec.Since;
import io.onelog.metadata.StreamConfig;
import io.onelog.replication.Replica;
import io.onelog.stream.protocol.TransactionMarker;
import io.onelog.stream.record.MarkerBatch;
import io.onelog.stream.server.transaction.OpenTransaction;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Ends the transactions of a shard, for one leader epoch. */
@Since(V3)
final class MarkerAppender {
  /** The coordinator epoch of a marker that no coordinator has sent, as in Kafka's tools. */
  static final int NO_COORDINATOR_EPOCH = -1;

  private final StreamShardContext context;
  private final Replica replica;
  private final StreamShardState state;
  private final EntryAppender appender;
  private final Supplier<StreamConfig> config;
  private final ProducerClock clock;
  private final ProducerAdmission producerAdmission;

  MarkerAppender(
      StreamShardContext context,
      Replica replica,
      StreamShardState state,
      EntryAppender appender,
      Supplier<StreamConfig> config,
      ProducerClock clock,
      ProducerAdmission producerAdmission) {
    this.context = context;
    this.replica = replica;
    this.state = state;
    this.appender = appender;
    this.config = config;
    this.clock = clock;
    this.producerAdmission = producerAdmission;
  }

  /**
   * Appends {@code marker} unless the log has it, and tells {@code callback} whether it is
   * committed. A full disk accepts it too, because an open transaction holds back the readers that
   * hold back retention.
   */
  void handleMarker(TransactionMarker marker, Consumer<Boolean> callback) {
    if (!replica.isAvailableForRemovals()) {
      callback.accept(false);
      return;
    }
    OpenTransaction open = state.getTransactions().findOpenTransaction(marker.producerId());
    if (!state.getTransactions().hasEnded(marker.producerId(), marker.transactionNumber())
        && (open == null || open.number() <= marker.transactionNumber())) {
      abortEarlierTransaction(marker.producerId(), marker.transactionNumber());
      appendMarker(marker);
    }
    awaitCommit(callback);
  }

  /** Tells {@code callback} whether all markers so far are committed. */
  void awaitCommit(Consumer<Boolean> callback) {
    if (appender.getLastAcceptedIndex() <= replica.getCommitIndex()) {
      callback.accept(true);
    } else {
      appender.awaitCommit(new CallbackWaiter(callback));
    }
  }

  /** Aborts an open transaction before {@code transactionNumber}, whose marker has been lost. */
  void abortEarlierTransaction(long producerId, long transactionNumber) {
    OpenTransaction open = state.getTransactions().findOpenTransaction(producerId);
    if (open != null && open.number() < transactionNumber) {
      abortOrphan(open);
    }
  }

  /** Aborts {@code open}, for which no coordinator will send a marker. */
  void abortOrphan(OpenTransaction open) {
    context.metrics().orphanedTransactions.increment();
    appendMarker(
        new TransactionMarker(
            replica.getShardId(),
            open.producerId(),
            open.producerEpoch(),
            open.number(),
            NO_COORDINATOR_EPOCH,
            false));
  }

  private void appendMarker(TransactionMarker marker) {
    EntryBufferPool.EntryBuffer entry =
        appender.getEntryForBatch(0, config.get().messageExpiryStart());
    long offset = entry.batches().getEndOffset();
    long nowMillis = context.loop().getClock().getTimeMillis();
    entry
        .batches()
        .appendBatch(
            MarkerBatch.encodeMarker(
                marker.producerId(),
                marker.producerEpoch(),
                marker.coordinatorEpoch(),
                marker.isCommit(),
                nowMillis),
            nowMillis);
    state.getTransactionPart().addMarker(marker, offset, entry.changes());
    state
        .getTransactionPart()
        .limitAbortedRanges(producerAdmission.computeMaxAbortedCount(), entry.changes());
    state
        .getProducerPart()
        .raiseEpoch(
            marker.producerId(),
            marker.producerEpoch(),
            offset,
            clock.getLoggedTimeMs(),
            replica.getVersionGate(),
            entry.changes());
    (marker.isCommit() ? context.metrics().commitMarkers : context.metrics().abortMarkers)
        .increment();
    if (appender.isFull()) {
      appender.flush();
    }
  }
}
