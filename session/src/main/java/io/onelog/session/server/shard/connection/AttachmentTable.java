package io.onelog.session.server.shard.connection;

import io.onelog.session.InFlightLimits;
import io.onelog.session.server.shard.delivery.MessageCache;
import io.onelog.session.server.state.Session;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest attachment of each connected session. It stays here after its channel closes, since it
 * still bounds what the connection was sent.
 */
public final class AttachmentTable {

  private final Long2ObjectHashMap<Attachment> attachments = new Long2ObjectHashMap<>();
  private final MessageCache cache;

  public AttachmentTable(MessageCache cache) {

    this.cache = cache;
  }

  @Nullable Attachment findAttachment(Session session) {
    return attachments.get(session.getSessionId());
  }

  public @Nullable Attachment findActiveAttachment(Session session) {
    Attachment attachment = findAttachment(session);
    return attachment != null && attachment.isActive() ? attachment : null;
  }

  /**
   * Returns the sequence below which the connection of {@code session} may have been sent entries.
   */
  long getStartedSequence(Session session) {
    Attachment attachment = findAttachment(session);
    long endSequence = session.getLatestConnectionEndSequence();
    return attachment == null ? endSequence : Math.min(attachment.sendSequence, endSequence);
  }

  /** Attaches {@code session} to {@code channel}, in place of any earlier attachment. */
  Attachment attachSession(
      Session session, GatewayChannel channel, long connectionId, InFlightLimits limits) {
    detachSession(session);
    Attachment attachment = new Attachment(session, channel, connectionId, limits);
    attachments.put(session.getSessionId(), attachment);
    channel.addAttachment(attachment);
    return attachment;
  }

  /** Ends and returns the attachment of {@code session}, if it has one. */
  @Nullable Attachment detachSession(Session session) {
    Attachment attachment = attachments.remove(session.getSessionId());
    if (attachment != null) {
      attachment.setPhase(AttachmentPhase.DETACHED);
      attachment.channel.removeAttachment(attachment);
      cache.removeMessages(attachment);
    }
    return attachment;
  }
}
