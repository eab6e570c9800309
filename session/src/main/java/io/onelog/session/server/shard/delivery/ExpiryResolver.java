package io.onelog.session.server.shard.delivery;

import io.onelog.metadata.StreamConfig;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.session.server.routing.LogReader;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.state.DefaultExpiries;
import io.onelog.session.server.state.FormerExpiry;
import io.onelog.session.server.state.InboxEntry;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionOperation;
import java.util.List;

/**
 * Applies a stream's default expiry to inbox entries. A drop is not committed before the next
 * delivery, so a crash can lose it. If the default were then raised, a dropped QoS 2 message would
 * follow a newer one. A default is therefore logged before a QoS 2 entry is judged by it, and an
 * entry in doubt keeps the default by which it may have been dropped.
 */
public final class ExpiryResolver {
  private final LogReader logReader;
  private final DefaultExpiries loggedDefaults;
  private final OperationLog log;
  private int uncommittedChangeCount;

  public ExpiryResolver(LogReader logReader, DefaultExpiries loggedDefaults, OperationLog log) {
    this.logReader = logReader;
    this.loggedDefaults = loggedDefaults;
    this.log = log;
  }

  /** Logs the defaults that have changed. The shard must be writable. */
  void logChangedDefaults() {
    List.copyOf(loggedDefaults.getSecondsByStreamId().keySet()).forEach(this::logDefault);
  }

  /** Returns false if {@code entry} must wait for the commit of its stream's default. */
  boolean checkOrLogDefault(InboxEntry entry) {
    if (entry.options().qos() < 2) {
      return true;
    }
    logDefault(entry.source().streamId());
    return uncommittedChangeCount == 0;
  }

  /**
   * Returns {@code message}, which {@code entry} at {@code sequence} refers to, with its expiry.
   */
  SourceMessage resolveExpiry(
      Session session, long sequence, InboxEntry entry, SourceMessage message) {
    int streamId = entry.source().streamId();
    long seconds = logReader.getDefaultExpirySeconds(streamId);
    if (session.isStartedExchange(sequence) && !session.getInbox().isReportedSent(sequence)) {
      for (FormerExpiry former : session.getInbox().getFormerExpiries()) {
        if (former.streamId() == streamId
            && sequence < former.endSequence()
            && (seconds == StreamConfig.UNLIMITED || former.seconds() < seconds)) {
          seconds = former.seconds();
        }
      }
    }
    return message.withDefaultExpirySeconds(seconds);
  }

  private void logDefault(int streamId) {
    long seconds = logReader.getDefaultExpirySeconds(streamId);
    if (seconds != loggedDefaults.getSeconds(streamId)) {
      log.appendOperation(new SessionOperation.SetDefaultExpiry(streamId, seconds));
      uncommittedChangeCount++;
      log.runAfterCommit(() -> uncommittedChangeCount--);
    }
  }
}
