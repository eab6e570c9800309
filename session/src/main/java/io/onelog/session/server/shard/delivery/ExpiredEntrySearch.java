package io.onelog.session.server.shard.delivery;

import io.onelog.core.loop.Cancellable;
import io.onelog.session.server.protocol.MessagePage;
import io.onelog.session.server.protocol.Selection;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.state.InboxEntry;
import io.onelog.session.server.state.Session;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Finds which inbox entries in one page of a session's description have expired. An entry does not
 * store its expiry, so this reads their records.
 */
final class ExpiredEntrySearch {
  /** An unavailable stream shard must not keep an operator from seeing the session. */
  private static final Duration READ_TIMEOUT = Duration.ofMillis(500);

  private final SessionShardContext context;
  private final ExpiryResolver expiries;
  private final Session session;
  private final Consumer<Set<Long>> onResult;
  private final Set<Long> expiredSequences = new HashSet<>();
  private final Cancellable timer;
  private int pendingReadCount;

  private ExpiredEntrySearch(
      SessionShardContext context,
      ExpiryResolver expiries,
      Session session,
      Consumer<Set<Long>> onResult) {
    this.context = context;
    this.expiries = expiries;
    this.session = session;
    this.onResult = onResult;
    timer = context.loop().schedule(READ_TIMEOUT, this::finishSearch);
  }

  /** Gives {@code onResult} those of {@code sequences} whose entries have expired. */
  static void startSearch(
      SessionShardContext context,
      ExpiryResolver expiries,
      Session session,
      long[] sequences,
      Consumer<Set<Long>> onResult) {
    if (sequences.length == 0) {
      onResult.accept(Set.of());
      return;
    }
    ExpiredEntrySearch search = new ExpiredEntrySearch(context, expiries, session, onResult);
    Arrays.stream(sequences).forEach(search::readEntry);
  }

  private void readEntry(long sequence) {
    InboxEntry entry = Objects.requireNonNull(session.getInbox().getEntry(sequence));
    startRead(sequence, entry, Selection.ofOffsets(new long[] {entry.offset()}));
  }

  private void startRead(long sequence, InboxEntry entry, Selection selection) {
    pendingReadCount++;
    context
        .logReader()
        .readRecords(
            entry.source(),
            selection,
            () -> pendingReadCount > 0,
            page -> checkEntry(sequence, entry, selection, page));
  }

  /** Like a delivery, it searches for the copy of a retained message whose record is gone. */
  private void checkEntry(long sequence, InboxEntry entry, Selection selection, MessagePage page) {
    SourceMessage message =
        page.messages().stream()
            .filter(each -> each.offset() == entry.offset())
            .findFirst()
            .orElse(null);
    if (message == null) {
      long searchOffset = selection.selectsLogMessages() ? entry.scanOffset() : page.nextOffset();
      if (entry.scanOffset() != InboxEntry.NOT_SCANNED
          && searchOffset != Long.MAX_VALUE
          && !context.logReader().isSourceDeleted(entry.source())) {
        startRead(sequence, entry, Selection.ofCopies(selection.offsets(), searchOffset));
      }
    } else if (!session.getInbox().isReportedSent(sequence)
        && expiries
            .resolveExpiry(session, sequence, entry, message)
            .hasExpired(context.loop().getClock().getDeliveryReference())) {
      expiredSequences.add(sequence);
    }
    if (--pendingReadCount == 0) {
      finishSearch();
    }
  }

  private void finishSearch() {
    pendingReadCount = 0;
    timer.cancel();
    onResult.accept(expiredSequences);
  }
}
