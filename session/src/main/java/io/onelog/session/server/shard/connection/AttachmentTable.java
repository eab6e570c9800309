package io.onelog.session.server.shard.connection;

import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionMap;
import org.jspecify.annotations.Nullable;

/** The latest attachment of each connected session. It stays here after its channel closes. */
public final class AttachmentTable {

  private final SessionMap<Attachment> attachments = new SessionMap<>();
  private final DeliveryControl deliveries;
  private final AttachRequester requester;

  public AttachmentTable(DeliveryControl deliveries, AttachRequester requester) {
    this.requester = requester;

    this.deliveries = deliveries;
  }

  @Nullable Attachment findAttachment(Session session) {
    return attachments.findValue(session);
  }

  /** As {@link #findAttachment}, but requests a missing one. */
  @Nullable Attachment findOrRequestAttachment(Session session) {
    Attachment attachment = findAttachment(session);
    if (attachment == null) {
      requester.requestAttachment(session);
    }
    return attachment;
  }

  public @Nullable Attachment findActiveAttachment(Session session) {
    Attachment attachment = findOrRequestAttachment(session);
    return attachment != null && attachment.isActive() ? attachment : null;
  }

  /** Returns the channel, open or not, on which the connection of {@code session} last was. */
  @Nullable GatewayChannel findLastChannel(Session session) {
    Attachment attachment = findAttachment(session);
    return attachment == null ? requester.findContinuingChannel(session) : attachment.channel;
  }

  /** Returns the open channel of the connection of {@code session}, which may be unattached. */
  public @Nullable GatewayChannel findOpenChannel(Session session) {
    GatewayChannel channel = findLastChannel(session);
    return channel != null && channel.isOpen() ? channel : null;
  }

  AttachRequester getRequester() {
    return requester;
  }

  /** Attaches {@code session} to {@code channel}, in place of any earlier attachment. */
  Attachment attachSession(Session session, GatewayChannel channel, long connectionId) {
    detachSession(session);
    Attachment attachment = new Attachment(session, channel, connectionId);
    attachments.putValue(session, attachment);
    channel.addAttachment(attachment);
    return attachment;
  }

  /** Ends and returns the attachment of {@code session}, if it has one. */
  @Nullable Attachment detachSession(Session session) {
    requester.cancelRequest(session);
    Attachment attachment = attachments.removeValue(session);
    if (attachment != null) {
      attachment.setPhase(AttachmentPhase.DETACHED);
      attachment.channel.removeAttachment(attachment);
      deliveries.onDetached(attachment);
    }
    return attachment;
  }
}
