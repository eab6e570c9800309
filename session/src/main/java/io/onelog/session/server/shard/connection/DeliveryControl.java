package io.onelog.session.server.shard.connection;

import io.onelog.session.InFlightLimits;
import io.onelog.session.protocol.SessionRequest;
import io.onelog.session.server.state.Session;

/** How the changes of a connection start and stop the deliveries to it. */
public interface DeliveryControl {
  /** The Connect of {@code attachment} is logged. */
  void onAccepted(Attachment attachment, InFlightLimits limits);

  /** Its gateway has been sent the answer. */
  void onEstablished(Attachment attachment);

  /** An established connection continues on a new channel, at the position of {@code request}. */
  void onReattached(Attachment attachment, SessionRequest.Attach request);

  void onDetached(Attachment attachment);

  /**
   * The end of {@code session} or of its connection, or that connection's final position, is
   * logged.
   */
  void onEndLogged(Session session);

  /**
   * Returns the sequence below which the connection of {@code session} may have been sent entries.
   */
  long getStartedSequence(Session session);
}
