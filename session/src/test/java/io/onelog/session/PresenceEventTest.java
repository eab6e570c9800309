package io.onelog.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.EventSetting;
import io.onelog.metadata.StreamKind;
import io.onelog.metadata.capacity.HeapShare;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.InMemoryEvents;
import io.onelog.session.testing.InMemoryShard;
import io.onelog.session.testing.SessionCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PresenceEventTest {
  private final SessionCluster cluster = new SessionCluster();
  private final InMemoryEvents events = cluster.enableEvents();
  private final Device device = new Device(cluster, "d1");

  @Test
  void shouldReportConnectionsAndEndOfSession() {
    device.expirySeconds = 2;
    device.connect(0).dropConnection();
    cluster.settle();
    device.connect(1).connect(0).disconnect();
    cluster.runForSeconds(4);

    assertThat(events.formatPresence())
        .containsExactly(
            "d1 connected",
            "d1 disconnected socket_closed",
            "d1 connected",
            "d1 disconnected taken_over",
            "d1 connected",
            "d1 disconnected client_disconnect",
            "d1 session_ended");
    assertThat(events.getPresence().get(0))
        .containsEntry("session_present", "false")
        .containsEntry("gateway", "3");
    assertThat(events.getPresence().get(2))
        .containsEntry("session_present", "true")
        .containsEntry("gateway", "4")
        .containsEntry("connection_id", events.getPresence().get(3).get("connection_id"));
  }

  @Test
  void shouldReportLostGatewayAfterGracePeriod() {
    device.connect(0);
    cluster.restartGateway(0);
    cluster.runForSeconds(60);

    assertThat(events.formatPresence())
        .containsExactly("d1 connected", "d1 disconnected gateway_lost");
  }

  @Test
  void shouldReportLostGatewayBeforeNextConnection() {
    device.connect(0);
    cluster.restartGateway(0);
    cluster.settle();
    device.connect(1);
    cluster.runForSeconds(60);

    assertThat(events.formatPresence())
        .containsExactly("d1 connected", "d1 disconnected gateway_lost", "d1 connected");
  }

  @Test
  void shouldRepeatNothingAfterFailovers() {
    events.setRepliesLost(true);
    device.connect(0);
    for (int count = 0; count < 4; count++) {
      cluster.settle();
      cluster.failOver(cluster.getSessionShard("d1"), 0);
    }
    events.setRepliesLost(false);
    cluster.runForSeconds(60);

    assertThat(events.formatPresence()).containsExactly("d1 connected");
    assertThat(cluster.getCount("onelog.session.events.backlog")).isZero();
  }

  @Test
  void shouldNotForwardUncommittedEvent() {
    InMemoryShard shard = cluster.getSessionShard("d1");
    shard.setCommitsHeld(true);
    device.startConnect(0);
    cluster.settle();
    assertThat(events.getPresence()).isEmpty();

    cluster.failOver(shard, 0);
    cluster.runForSeconds(1);

    assertThat(events.formatPresence()).containsExactly("d1 connected");
  }

  @Test
  void shouldKeepBacklogForHourAndThroughSnapshots() {
    events.setAvailable(false);
    device.connect(0).disconnect();
    for (int count = 0; count < 4; count++) {
      cluster.runForSeconds(890);
      cluster.failOver(cluster.getSessionShard("d1"), 0);
    }
    cluster.runForSeconds(120);
    events.setAvailable(true);
    cluster.runForSeconds(1);

    assertThat(events.formatPresence())
        .containsExactly("d1 connected", "d1 disconnected client_disconnect", "d1 session_ended");
  }

  @Test
  void shouldCountEventsBeyondBoundInGap() {
    cluster.setShareBytes(HeapShare.SESSIONS, 1 << 20);
    events.setAvailable(false);
    for (int count = 0; count < 500; count++) {
      assertThat(device.connect(0).session).isNotNull();
    }
    cluster.failOver(cluster.getSessionShard("d1"), 0);
    events.setAvailable(true);
    cluster.runForSeconds(2);
    device.disconnect();

    List<Map<String, String>> presence = events.getPresence();
    int keptCount = presence.size() - 2;
    assertThat(presence.get(keptCount))
        .containsEntry("event", "gap")
        .containsEntry("count", Integer.toString(999 - keptCount))
        .doesNotContainKey("key");
    assertThat(presence.getLast()).containsEntry("reason", "client_disconnect");
    assertThat(cluster.getCount("onelog.session.events.lost")).isEqualTo(999 - keptCount);
  }

  @Test
  void shouldReportNewEventsAfterAcceptedLoss() {
    InMemoryShard shard = cluster.getSessionShard("d1");
    int entryCount = shard.getEntryCount();
    device.connect(0).disconnect();
    cluster.acceptLoss(shard, entryCount);
    device.connect(0);
    cluster.settle();

    assertThat(events.formatPresence())
        .containsExactly("d1 connected", "d1 disconnected client_disconnect", "d1 connected");
  }

  @Test
  void shouldReportOnlyGapForSwitchedOffPeriodAndNothingForSharedGroup() {
    cluster.setEvents(StreamKind.PRESENCE_EVENTS_ID, EventSetting.OFF);
    device.connect(0).connect(1);
    cluster.runForSeconds(2);
    cluster.failOver(cluster.getSessionShard("d1"), 0);
    cluster.runForSeconds(2);
    assertThat(events.getPresence()).isEmpty();

    cluster.setEvents(StreamKind.PRESENCE_EVENTS_ID, EventSetting.ON);
    device.subscribe("$share/g/a", 1);
    cluster.settle();

    assertThat(events.getPresence())
        .singleElement()
        .satisfies(
            gap -> assertThat(gap).containsEntry("event", "gap").containsEntry("count", "3"));
    assertThat(cluster.getCount("onelog.session.events.lost")).isZero();
  }
}
