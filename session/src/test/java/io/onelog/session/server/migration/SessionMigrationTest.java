package io.onelog.session.server.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.WireWriter;
import io.onelog.security.Principal;
import io.onelog.session.EndReason;
import io.onelog.session.Subscription;
import io.onelog.session.Will;
import io.onelog.session.server.state.BacklogCursor;
import io.onelog.session.server.state.ConnectionState;
import io.onelog.session.server.state.RetainedScan;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardState;
import io.onelog.session.server.state.SubscriptionIndex;
import io.onelog.session.testing.SessionCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SessionMigrationTest {
  private static final ShardId SOURCE = new ShardId(1, 0);
  private static final Will WILL =
      new Will(SessionCluster.createMessage("status", 1, "offline"), 30);

  private final SessionShardState state = new SessionShardState(0, new SubscriptionIndex());
  private final SessionMigration migration = new SessionMigration(state);
  private final long sessionId = state.getNextConnectionEpoch();

  @BeforeEach
  void connectSession() {
    applyEntry(
        new SessionOperation.SetCursors(1, new long[] {7}),
        new SessionOperation.Connect(
            "c", sessionId, sessionId, 1, 1, 0, 60, null, Principal.ANONYMOUS));
  }

  @Test
  void shouldKeepRemainingExpiryWithoutOutages() {
    applyEntry(
        new RetiredOperation.Heartbeat(100_000, 0),
        new RetiredOperation.Disconnect(sessionId, 100_000, 60, true, 0),
        new RetiredOperation.ExtendExpiry(sessionId, 2),
        new RetiredOperation.Heartbeat(200_000, 80_000));
    migration.listFinalOperations().forEach(state::apply);

    assertThat(state.findSession("c").getConnectionState())
        .isEqualTo(new ConnectionState.Offline(EndReason.UNKNOWN, 100_000, -18_000, 100_000));
  }

  @Test
  void shouldRestartExpiryThatWasNotMeasured() {
    applyEntry(
        new RetiredOperation.Heartbeat(100_000, 0),
        new RetiredOperation.Disconnect(sessionId, 100_000, 60, true, 0),
        new RetiredOperation.Heartbeat(110_000, 0),
        new RetiredOperation.SuspendHeartbeats());

    assertThat(migration.listFinalOperations()).isEmpty();
  }

  @Test
  void shouldMakeRestoredWillDueAfterAmendedDisconnect() {
    var suspended =
        new RetiredOperation.SuspendedWill(WILL, Principal.ANONYMOUS, 1, 0, 90, 5, false, 0);
    applyEntry(
        new RetiredOperation.SetSuspendedWill(sessionId, suspended, null),
        new RetiredOperation.MarkSocket(sessionId, true),
        new RetiredOperation.Disconnect(sessionId, 10, 60, true, 0),
        new RetiredOperation.RestoreWill(sessionId),
        new RetiredOperation.Disconnect(sessionId, 20, 90, true, 0),
        new SessionOperation.TriggerWill(sessionId));

    assertThat(state.getEndedConnections().getDueWills().get(sessionId).message().topic())
        .isEqualTo("status");
    assertThat(state.findSession("c").getExpirySeconds()).isEqualTo(90);
  }

  @Test
  void shouldResolveDeferredStartsInTheirLoggedOrder() {
    for (String filter : List.of("a", "b")) {
      applyEntry(
          new SessionOperation.Subscribe(sessionId, Subscription.of(filter, 1)),
          new RetiredOperation.DeferStart(
              sessionId, filter, Map.of(SOURCE, new RetiredOperation.StartPosition(1, 9))));
    }
    applyEntry(
        new SessionOperation.StartRetainedScan(sessionId, 1, "a", List.of(SOURCE)),
        new SessionOperation.SetCursors(1, new long[] {20}),
        new RetiredOperation.ResolveStart(sessionId, SOURCE, 8),
        new RetiredOperation.ResolveStart(sessionId, SOURCE, 9));

    BacklogCursor cursor = state.findSession("c").findBacklogCursor(SOURCE);
    assertThat(cursor.startOffsets()).isEqualTo(Map.of("a", 8L, "b", 9L));
    assertThat(cursor.retainedScans().values()).containsExactly(new RetainedScan("a", "", 8));
  }

  private void applyEntry(Object... operations) {
    WireWriter writer = new WireWriter().writeByte(2);
    for (Object operation : operations) {
      if (operation instanceof RetiredOperation retired) {
        RecordCodec.of(RetiredOperation.class).write(writer, retired);
      } else {
        RecordCodec.of(SessionOperation.class).write(writer, (SessionOperation) operation);
      }
    }
    migration.applyEntry(writer.getView());
  }
}
