package io.onelog.session.server.shard.delivery;

import io.onelog.core.ShardId;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.state.ActiveSubscription;
import io.onelog.session.server.state.FilterQueue;
import io.onelog.session.server.state.IndexEntry;
import io.onelog.session.server.state.PublishOptions;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardState;
import io.onelog.session.server.state.SubscriberSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Routes a record to the queues of its filters, at a cost that no number of subscribers changes.
 */
final class QueueWriter {
  private final SessionShardContext context;
  private final SessionShardState state;
  private final OperationLog log;
  private final InboxPolicy policy;
  private final QueueNotifier notifier;

  /** Creates a writer that calls {@code onRecordQueued} for each connected subscriber, in time. */
  QueueWriter(
      SessionShardContext context,
      SessionShardState state,
      OperationLog log,
      InboxPolicy policy,
      Consumer<Session> onRecordQueued) {
    this.context = context;
    this.state = state;
    this.log = log;
    this.policy = policy;
    notifier = new QueueNotifier(context.loop(), log::isClosed, onRecordQueued);
  }

  /**
   * A record that {@code isReported} is queued for every reader, whose outcome follows when it
   * takes the record.
   */
  void enqueueMessage(
      ShardId source, SourceMessage message, List<IndexEntry> matches, boolean isReported) {
    PublishOptions options = PublishOptions.of(message.message());
    List<String> filters = new ArrayList<>();
    for (IndexEntry match : matches) {
      if (countReceivers(match, source, options.qos()) > 0
          || (isReported && hasReader(match, source))) {
        filters.add(match.getFilter());
      }
    }
    if (filters.isEmpty()) {
      return;
    }
    log.appendOperation(new SessionOperation.Enqueue(source, message.offset(), options, filters));
    context.metrics().queuedRecords.increment();
    context.logReader().getCache().putMessage(source, message);
    filters.forEach(this::compactQueueIfFull);
    matches.forEach(notifier::notifySubscribers);
  }

  /**
   * Also counts the subscriptions that lose the message because it is QoS 0 and they are offline.
   */
  private int countReceivers(IndexEntry match, ShardId source, int qos) {
    if (match instanceof SubscriberSet set) {
      int count = qos == 0 ? set.getConnected().getSize() : set.getReaderCount();
      context.metrics().offlineQos0Messages.increment(set.getSize() - count);
      return count;
    }
    ActiveSubscription subscription = (ActiveSubscription) match;
    Session session = subscription.getSession();
    if (session.findBacklogCursor(source) != null) {
      return 0;
    }
    int count = session.isConnected() || Math.min(qos, subscription.getOptions().qos()) > 0 ? 1 : 0;
    context.metrics().offlineQos0Messages.increment(1 - count);
    return count;
  }

  private static boolean hasReader(IndexEntry match, ShardId source) {
    return match instanceof ActiveSubscription subscription
        ? subscription.isReadingQueue()
            && subscription.getSession().findBacklogCursor(source) == null
        : ((SubscriberSet) match).getReaderCount() > 0;
  }

  private void compactQueueIfFull(String filter) {
    FilterQueue queue = Objects.requireNonNull(state.getQueues().getQueuesByFilter().get(filter));
    if (queue.needsCompaction(policy.getQueueCapacity())) {
      log.appendOperation(new SessionOperation.CompactQueue(filter));
      context.metrics().queueCompactions.increment();
      context.loop().getWorkBudget().exhaust();
    }
  }
}
