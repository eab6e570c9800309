package io.onelog.session.server.shard.delivery;

import io.onelog.core.loop.Cancellable;
import io.onelog.session.server.protocol.MessagePage;
import io.onelog.session.server.protocol.Selection;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.state.InboxEntry;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionDescription;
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

  /** Gives {@code onResult} the sequences of the expired ones in the page at {@code startIndex}. */
  static void startSearch(
      SessionShardContext context,
      ExpiryResolver expiries,
      Session session,
      int startIndex,
      Consumer<Set<Long>> onResult) {
    if (session.getInbox().getEntryCount() <= startIndex) {
      onResult.accept(Set.of());
      return;
    }
    ExpiredEntrySearch search = new ExpiredEntrySearch(context, expiries, session, onResult);
    Arrays.stream(session.getInbox().listSequences())
        .skip(startIndex)
        .limit(SessionDescription.MAX_LISTED_DELIVERIES)
        .forEach(search::readEntry);
  }

  private void readEntry(long sequence) {
    InboxEntry entry = Objects.requireNonNull(session.getInbox().getEntry(sequence));
    pendingReadCount++;
    context
        .logReader()
        .readRecords(
            entry.source(),
            Selection.ofOffsets(new long[] {entry.offset()}),
            () -> pendingReadCount > 0,
            page -> checkEntry(sequence, entry, page));
  }

  private void checkEntry(long sequence, InboxEntry entry, MessagePage page) {
    for (SourceMessage message : page.messages()) {
      if (message.offset() == entry.offset()
          && !session.getInbox().isReportedSent(sequence)
          && expiries
              .resolveExpiry(session, sequence, entry, message)
              .hasExpired(context.loop().getClock().getDeliveryReference())) {
        expiredSequences.add(sequence);
      }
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
