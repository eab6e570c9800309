package io.onelog.stream.server.shard;

import io.onelog.core.loop.Cancellable;
import io.onelog.metadata.StreamKind;
import io.onelog.replication.Replica;
import io.onelog.stream.protocol.TransactionCheck;
import io.onelog.stream.protocol.TransactionalWrite;
import io.onelog.stream.server.transaction.OpenTransaction;
import io.onelog.stream.server.transaction.TransactionTable;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Asks the coordinators about the transactions that stay open on a leader, and aborts those that
 * will get no marker. Only an accepted loss or a restore leaves such a transaction.
 */
final class OrphanDetector {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);

  /** The oldest transactions are those that hold readers back. */
  private static final int MAX_CHECKS_PER_ROUND = 256;

  private final StreamShardContext context;
  private final Replica replica;
  private final TransactionTable transactions;
  private final MarkerAppender markers;
  private @Nullable Cancellable timer;
  private boolean isClosed;

  OrphanDetector(
      StreamShardContext context,
      Replica replica,
      TransactionTable transactions,
      MarkerAppender markers) {
    this.context = context;
    this.replica = replica;
    this.transactions = transactions;
    this.markers = markers;
  }

  void scheduleCheckIfNeeded() {
    if (timer == null && !isClosed && transactions.hasOpenTransactions()) {
      long endOffset = replica.getEndOffset();
      timer = context.loop().schedule(CHECK_INTERVAL, () -> checkTransactionsBelow(endOffset));
    }
  }

  void close() {
    isClosed = true;
    if (timer != null) {
      timer.cancel();
    }
  }

  private void checkTransactionsBelow(long offset) {
    timer = null;
    transactions.listOpenTransactions().stream()
        .takeWhile(open -> open.firstOffset() < offset)
        .limit(MAX_CHECKS_PER_ROUND)
        .forEach(this::checkTransaction);
    scheduleCheckIfNeeded();
  }

  private void checkTransaction(OpenTransaction open) {
    // A leader's metadata is at least as new as that with which the transaction was opened.
    if (context.view().getMetadata().getStream(StreamKind.TRANSACTIONS_ID) == null) {
      abortIfOpen(open);
      return;
    }
    context
        .coordinators()
        .checkTransaction(
            replica.getShardId(),
            new TransactionalWrite(open.transactionalId(), false),
            open.producerId(),
            open.producerEpoch(),
            reply -> {
              if (reply.status() == TransactionCheck.Status.INCLUDED
                  ? reply.transactionNumber() > open.number()
                  : reply.status() != TransactionCheck.Status.UNAVAILABLE) {
                abortIfOpen(open);
              }
            });
  }

  private void abortIfOpen(OpenTransaction open) {
    if (!isClosed
        && replica.isAvailableForRemovals()
        && open.equals(transactions.findOpenTransaction(open.producerId()))) {
      markers.abortOrphan(open);
    }
  }
}
