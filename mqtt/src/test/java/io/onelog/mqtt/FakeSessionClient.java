package io.onelog.mqtt;

import io.onelog.core.loop.Cancellable;
import io.onelog.session.ConnectOptions;
import io.onelog.session.SessionClient;
import io.onelog.session.SessionHandle;
import io.onelog.session.SessionListener;
import java.util.List;

/** Records connects and announcements. */
record FakeSessionClient(
    List<FakeSession> sessions, List<String> announcedClientIds, List<String> queuedClientIds)
    implements SessionClient {
  @Override
  public SessionHandle connect(ConnectOptions options, SessionListener listener) {
    sessions.add(new FakeSession(options, listener));
    return sessions.getLast();
  }

  @Override
  public Cancellable announceConnect(String clientId, long turnStartNanos) {
    announcedClientIds.add(clientId);
    return () -> announcedClientIds.remove(clientId);
  }

  @Override
  public Cancellable reportQueuedConnect(String clientId, long arrivalNanos) {
    queuedClientIds.add(clientId);
    return () -> queuedClientIds.remove(clientId);
  }

  @Override
  public boolean flushEndReports() {
    return true;
  }
}
