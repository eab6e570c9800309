package io.onelog.session.server.state;

import io.onelog.core.ShardId;
import io.onelog.session.Subscription;
import org.jspecify.annotations.Nullable;

/** A session's subscription. If no other in its shard has the filter, it is its own index entry. */
public final class ActiveSubscription extends IndexEntry {
  /** The queue position of a QoS 0 subscription without a connection, for which nothing is kept. */
  static final long NOT_READING = Long.MAX_VALUE;

  private final Session session;
  private Subscription options;

  /** The set that stands for this subscription in the index, if there is one. */
  @Nullable SubscriberSet set;

  /** Whether the {@link #set} lists this subscription as connected. */
  boolean listedAsConnected;

  /**
   * The records of the filter's queue below this sequence are taken, or predate the subscription.
   */
  long queuePosition = NOT_READING;

  /** Null unless records that were routed under earlier options may be pending. */
  @Nullable ReplacedOptions replaced;

  private int countedVersion;

  ActiveSubscription(Session session, Subscription options) {
    this.session = session;
    this.options = options;
  }

  public Session getSession() {
    return session;
  }

  @Override
  public int getShardIndex() {
    return SessionIds.getShardIndex(session.getSessionId());
  }

  /** Returns a number that belongs to the index's listener. It is not replicated. */
  public int getCountedVersion() {
    return countedVersion;
  }

  public void setCountedVersion(int countedVersion) {
    this.countedVersion = countedVersion;
  }

  @Override
  public String getFilter() {
    return options.filter();
  }

  public Subscription getOptions() {
    return options;
  }

  /** Returns the options that the subscription had when the record at {@code offset} was routed. */
  public Subscription getOptionsAt(ShardId source, long offset) {
    return replaced != null && replaced.coversRecord(source, offset) ? replaced.options() : options;
  }

  /** Returns the options that the subscription had when {@code sequence} was queued. */
  Subscription getQueuedOptions(long sequence) {
    return replaced != null && sequence < replaced.endSequence() ? replaced.options() : options;
  }

  /**
   * Returns whether the subscription keeps its position in its filter's queue without a connection.
   */
  public boolean readsQueueOffline() {
    return options.qos() > 0 || getQueuedOptions(queuePosition).qos() > 0;
  }

  /** Returns whether a record that is queued now waits for this subscription. */
  public boolean isReadingQueue() {
    return queuePosition != NOT_READING;
  }

  /** Returns the filter's queue if it may have records that this subscription has yet to take. */
  @Nullable FilterQueue findUnreadQueue() {
    FilterQueue queue = set == null ? null : set.queue;
    return queue != null && queuePosition < queue.getEndSequence() ? queue : null;
  }

  /** Keeps the instance of the filter, which the index and the session's cursors share. */
  void setOptions(Subscription updated) {
    options =
        new Subscription(
            getFilter(),
            updated.qos(),
            updated.noLocal(),
            updated.retainAsPublished(),
            updated.retainHandling(),
            updated.identifier());
  }
}
