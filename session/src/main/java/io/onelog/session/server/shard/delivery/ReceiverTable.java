package io.onelog.session.server.shard.delivery;

import static java.util.Objects.requireNonNull;

import io.onelog.session.InFlightLimits;
import io.onelog.session.server.shard.connection.AttachRequester;
import io.onelog.session.server.shard.connection.Attachment;
import io.onelog.session.server.shard.connection.GatewayChannel;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Receiver} of each attached session. It outlasts its channel, since it still bounds
 * what was sent.
 */
public final class ReceiverTable {
  private final SessionMap<Receiver> receivers = new SessionMap<>();
  private final MessageCache cache;
  private final AttachRequester attachRequester;

  public ReceiverTable(MessageCache cache, AttachRequester attachRequester) {
    this.attachRequester = attachRequester;
    this.cache = cache;
  }

  public Receiver addReceiver(Attachment attachment, InFlightLimits limits) {
    Receiver receiver = new Receiver(attachment, limits);
    receivers.putValue(attachment.session, receiver);
    return receiver;
  }

  /** Requires an {@code attachment} that is not detached. */
  public Receiver getReceiver(Attachment attachment) {
    return requireNonNull(receivers.findValue(attachment.session));
  }

  /** Also requests the connection of a session that has yet to be attached. */
  public @Nullable Receiver findActiveReceiver(Session session) {
    Receiver receiver = receivers.findValue(session);
    if (receiver == null) {
      attachRequester.requestAttachment(session);
    }
    return receiver != null && receiver.isActive() ? receiver : null;
  }

  public void removeReceiver(Attachment attachment) {
    cache.removeMessages(requireNonNull(receivers.removeValue(attachment.session)));
  }

  public void onChannelClosed(GatewayChannel channel) {
    channel.getAttachments().forEach(attachment -> cache.removeMessages(getReceiver(attachment)));
  }

  /**
   * Returns the sequence below which the connection of {@code session} may have been sent entries.
   */
  public long getStartedSequence(Session session) {
    Receiver receiver = receivers.findValue(session);
    long endSequence = session.getLatestConnectionEndSequence();
    return receiver == null ? endSequence : Math.min(receiver.sendSequence, endSequence);
  }
}
