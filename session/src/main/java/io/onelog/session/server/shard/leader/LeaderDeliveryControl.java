package io.onelog.session.server.shard.leader;

import io.onelog.session.InFlightLimits;
import io.onelog.session.protocol.SessionRequest;
import io.onelog.session.server.shard.connection.Attachment;
import io.onelog.session.server.shard.connection.DeliveryControl;
import io.onelog.session.server.shard.delivery.Dispatcher;
import io.onelog.session.server.shard.delivery.ReceiverTable;
import io.onelog.session.server.shard.sharing.ShareMembers;
import io.onelog.session.server.state.Session;

/** Passes the changes of connections to the parts that deliver messages. */
record LeaderDeliveryControl(ReceiverTable receivers, Dispatcher dispatcher, ShareMembers members)
    implements DeliveryControl {
  @Override
  public void onAccepted(Attachment attachment, InFlightLimits limits) {
    dispatcher.dispatchAfterConnect(receivers.addReceiver(attachment, limits));
  }

  @Override
  public void onEstablished(Attachment attachment) {
    dispatcher.dispatchInbox(receivers.getReceiver(attachment));
    members.requestReports(attachment.session);
  }

  @Override
  public void onReattached(Attachment attachment, SessionRequest.Attach request) {
    dispatcher.restorePosition(receivers.addReceiver(attachment, request.limits()), request);
    members.requestReports(attachment.session);
  }

  @Override
  public void onDetached(Attachment attachment) {
    receivers.removeReceiver(attachment);
  }

  @Override
  public void onEndLogged(Session session) {
    members.requestReports(session);
  }

  @Override
  public long getStartedSequence(Session session) {
    return receivers.getStartedSequence(session);
  }
}
