package io.onelog.session.shard;

import io.onelog.core.ShardId;
import io.onelog.replication.Replica;
import io.onelog.session.protocol.Chunk;
import io.onelog.session.protocol.KeyFilter;
import io.onelog.session.protocol.Selection;
import io.onelog.session.protocol.SourceMessage;
import io.onelog.session.routing.StreamInterest;
import io.onelog.session.state.ActiveSubscription;
import io.onelog.session.state.BacklogCursor;
import io.onelog.session.state.DeliveryOptions;
import io.onelog.session.state.InboxEntry;
import io.onelog.session.state.Operation;
import io.onelog.session.state.Session;
import io.onelog.stream.mapping.TopicFilter;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Refills the inboxes of connected sessions from their own cursors, one source at a time in
 * rotation, until each cursor reaches the position of the shard and live routing takes over.
 */
final class BacklogReader {
  private final ShardContext context;
  private final Replica replica;
  private final OperationLog log;
  private final MessageCache cache;
  private final StreamCursors cursors;
  private final InboxPolicy policy;
  private final Consumer<Attachment> onRefilled;
  private final Set<Attachment> scheduled = new LinkedHashSet<>();

  BacklogReader(
      ShardContext context,
      Replica replica,
      OperationLog log,
      MessageCache cache,
      StreamCursors cursors,
      InboxPolicy policy,
      Consumer<Attachment> onRefilled) {
    this.context = context;
    this.replica = replica;
    this.log = log;
    this.cache = cache;
    this.cursors = cursors;
    this.policy = policy;
    this.onRefilled = onRefilled;
  }

  void scheduleRefill(Attachment attachment) {
    scheduled.add(attachment);
  }

  void resumeRefills() {
    List<Attachment> due = List.copyOf(scheduled);
    scheduled.clear();
    due.stream().filter(Attachment::isActive).forEach(this::refillInbox);
  }

  /** Starts a read if the session has a backlog, its inbox has room and no read is running. */
  void refillInbox(Attachment attachment) {
    Session session = attachment.session;
    if (attachment.readingBacklog || !policy.needsRefill(session)) {
      return;
    }
    BacklogCursor cursor = session.getBacklog().iterator().next();
    ShardId source = cursor.source();
    StreamInterest interest = context.router().getInterests().findInterest(source.streamId());
    if (interest == null || !replica.isWritable()) {
      scheduleRefill(attachment);
      return;
    }
    attachment.readingBacklog = true;
    List<ActiveSubscription> subscriptions = session.getSubscriptions();
    KeyFilter filter = interest.createKeyFilter(subscriptions);
    // The read has no end offset, because the position moves on while it runs.
    Selection selection =
        Selection.ofRange(cursor.offset(), Long.MAX_VALUE, filter, policy.getFreeCount(session));
    context
        .logReader()
        .readRecords(
            source,
            selection,
            attachment::isActive,
            chunk -> {
              attachment.readingBacklog = false;
              BacklogCursor current = session.findBacklogCursor(source);
              // A subscription added meanwhile may name keys that the read did not ask for.
              if (current != null
                  && current.offset() == chunk.fromOffset()
                  && subscriptions.equals(session.getSubscriptions())) {
                appendChunk(attachment, current, chunk);
              }
              onRefilled.accept(attachment);
            });
  }

  private void appendChunk(Attachment attachment, BacklogCursor cursor, Chunk chunk) {
    Session session = attachment.session;
    ShardId source = cursor.source();
    long nextOffset = Math.min(chunk.nextOffset(), cursors.getPosition(source));
    long firstSequence = session.getInbox().getEndSequence();
    int freeCount = policy.getFreeCount(session);
    List<InboxEntry> entries = new ArrayList<>();
    for (SourceMessage message : chunk.messages()) {
      if (message.offset() >= nextOffset || entries.size() >= freeCount) {
        nextOffset = Math.min(nextOffset, message.offset());
        break;
      }
      DeliveryOptions options = matchSubscriptions(session, cursor, message);
      if (options != null) {
        cache.offerMessage(attachment, firstSequence + entries.size(), message);
        entries.add(new InboxEntry(source, message.offset(), options, false));
      }
    }
    // Whether the session has caught up is decided against the logged cursor.
    cursors.checkpointStream(source.streamId());
    log.appendOperation(new Operation.Refill(session.getSessionId(), source, entries, nextOffset));
  }

  private static @Nullable DeliveryOptions matchSubscriptions(
      Session session, BacklogCursor cursor, SourceMessage message) {
    List<ActiveSubscription> matches = new ArrayList<>(1);
    for (ActiveSubscription subscription : session.getSubscriptions()) {
      if (TopicFilter.matches(subscription.getFilter(), message.message().topic())
          && cursor.hasStarted(subscription.getFilter(), message.offset())) {
        matches.add(subscription);
      }
    }
    return InboxPolicy.mergeSubscriptions(matches, message.message());
  }
}
