package io.onelog.session.shard;

import io.onelog.core.ShardId;
import io.onelog.replication.Replica;
import io.onelog.session.protocol.SourceMessage;
import io.onelog.session.routing.RouteTarget;
import io.onelog.session.state.ActiveSubscription;
import io.onelog.session.state.DeliveryOptions;
import io.onelog.session.state.Operation;
import io.onelog.session.state.Session;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the live records that match a shard's subscriptions into references in its inboxes. */
final class InboxRouter implements RouteTarget {
  private final SessionMetrics metrics;
  private final Replica replica;
  private final OperationLog log;
  private final StreamCursors cursors;
  private final InboxPolicy policy;
  private final AttachmentTable attachments;
  private final Dispatcher dispatcher;
  private final ShareGroups groups;

  // The outcome of the record being routed.
  private final List<Operation.Recipient> recipients = new ArrayList<>();
  private final List<Long> overflowedSessionIds = new ArrayList<>();
  private final List<Session> routedGroups = new ArrayList<>();
  private final List<Attachment> recipientAttachments = new ArrayList<>();
  private final List<Attachment> overflowedAttachments = new ArrayList<>();

  InboxRouter(
      ShardContext context,
      Replica replica,
      OperationLog log,
      StreamCursors cursors,
      InboxPolicy policy,
      AttachmentTable attachments,
      Dispatcher dispatcher,
      ShareGroups groups) {
    this.groups = groups;
    this.metrics = context.metrics();
    this.replica = replica;
    this.log = log;
    this.cursors = cursors;
    this.policy = policy;
    this.attachments = attachments;
    this.dispatcher = dispatcher;
  }

  @Override
  public boolean isWritable() {
    return replica.isWritable();
  }

  @Override
  public long @Nullable [] getPositions(int streamId) {
    return cursors.getPositions(streamId);
  }

  @Override
  public boolean isWaitingForPositions(int streamId) {
    return cursors.isPinned(streamId);
  }

  @Override
  public void routeMessage(
      ShardId source, SourceMessage message, List<ActiveSubscription> matches) {
    int start = 0;
    for (int end = 1; end <= matches.size(); end++) {
      Session session = matches.get(start).getSession();
      if (end == matches.size() || !matches.get(end).getSession().equals(session)) {
        addSession(session, source, message, matches.subList(start, end));
        start = end;
      }
    }
    if (recipients.isEmpty() && overflowedSessionIds.isEmpty()) {
      return;
    }
    log.appendOperation(
        new Operation.Route(source, message.offset(), recipients, overflowedSessionIds));
    for (Attachment attachment : recipientAttachments) {
      dispatcher.addRoutedMessage(attachment, message);
    }
    overflowedAttachments.forEach(dispatcher::scheduleRefill);
    routedGroups.forEach(groups::onRouted);
    routedGroups.clear();
    recipients.clear();
    overflowedSessionIds.clear();
    recipientAttachments.clear();
    overflowedAttachments.clear();
  }

  @Override
  public void onPositionsAdvanced(int streamId) {
    cursors.completeBarriers(streamId);
  }

  @Override
  public void onStreamsChanged() {
    cursors.reconcileStreams();
  }

  private void addSession(
      Session session, ShardId source, SourceMessage message, List<ActiveSubscription> matches) {
    DeliveryOptions options = InboxPolicy.mergeSubscriptions(matches, message.message());
    if (options == null || session.findBacklogCursor(source) != null) {
      return;
    }
    if (options.qos() == 0 && !session.isConnected()) {
      metrics.offlineQos0Messages.increment();
      return;
    }
    boolean hasRoom = policy.hasRoomForLiveRecord(session);
    if (hasRoom) {
      recipients.add(new Operation.Recipient(session.getSessionId(), options));
    } else {
      metrics.inboxOverflows.increment();
      overflowedSessionIds.add(session.getSessionId());
    }
    Attachment attachment = attachments.findActiveAttachment(session);
    if (attachment != null) {
      (hasRoom ? recipientAttachments : overflowedAttachments).add(attachment);
    } else if (session.isShareGroup()) {
      routedGroups.add(session);
    }
  }
}
