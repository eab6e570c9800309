package io.onelog.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.StreamInfo;
import io.onelog.session.server.shard.leader.SessionShard;
import io.onelog.session.server.shard.listing.SessionFilter;
import io.onelog.session.server.shard.listing.SessionPage;
import io.onelog.session.server.state.SessionSummary;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.InMemoryShard;
import io.onelog.session.testing.SessionCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SessionListingTest {
  private final SessionCluster cluster = new SessionCluster();
  private final List<InMemoryShard> shards =
      IntStream.range(0, SessionCluster.SHARD_COUNT)
          .mapToObj(index -> cluster.getShard(new ShardId(StreamInfo.SESSION_STREAM_ID, index)))
          .toList();
  private final List<SessionPage> pages = new ArrayList<>();

  @Test
  void shouldListEachSessionOnceWhenEveryPageHasNewLeaders() {
    List<String> expectedIds = IntStream.range(100, 140).mapToObj(index -> "d" + index).toList();
    expectedIds.reversed().forEach(id -> new Device(cluster, id).connect(0).disconnect());

    List<String> listedIds = new ArrayList<>();
    for (String after = ""; after != null; ) {
      SessionPage page = listPage(SessionFilter.ALL, after, 7);
      page.sessions().forEach(session -> listedIds.add(session.clientId()));
      after = page.nextAfter();
      shards.forEach(shard -> cluster.failOver(shard, 0));
      cluster.runForSeconds(1);
    }

    assertThat(listedIds).isEqualTo(expectedIds);
  }

  @Test
  void shouldApplyEachFilter() {
    new Device(cluster, "a-early").connect(0).subscribe("devices/a-early/commands", 1).disconnect();
    long firstDisconnectMs =
        listPage(SessionFilter.ALL, "", 9).sessions().getFirst().disconnectedAtMs();
    cluster.runForSeconds(5);
    new Device(cluster, "a-late").connect(0).disconnect();
    new Device(cluster, "a").connect(0).subscribe("$share/g/other", 1);
    new Device(cluster, "b").connect(0);
    cluster.publish("devices/a-early/commands", 1, "on");
    cluster.settle();

    assertThat(listIds(SessionFilter.ALL)).containsExactly("a", "a-early", "a-late", "b");
    assertThat(listIds(new SessionFilter("a", null, null, null)))
        .containsExactly("a", "a-early", "a-late");
    assertThat(listIds(new SessionFilter("a-l", null, null, null))).containsExactly("a-late");
    assertThat(listIds(new SessionFilter("", true, null, null))).containsExactly("a", "b");
    assertThat(listIds(new SessionFilter("", false, null, false))).containsExactly("a-late");
    assertThat(listIds(new SessionFilter("", null, firstDisconnectMs, null)))
        .containsExactly("a-early");
    assertThat(listIds(new SessionFilter("", null, firstDisconnectMs - 1, null))).isEmpty();
    assertThat(listIds(new SessionFilter("", null, null, true))).containsExactly("a-early");
  }

  @Test
  void shouldCountQueuedBroadcastAsPending() {
    List<String> expectedIds = IntStream.range(10, 40).mapToObj(index -> "d" + index).toList();
    expectedIds.forEach(id -> new Device(cluster, id).connect(0).subscribe("all", 1).disconnect());
    cluster.publish("all", 1, "stop");
    cluster.settle();

    assertThat(listIds(new SessionFilter("", null, null, true))).isEqualTo(expectedIds);
    assertThat(listPage(SessionFilter.ALL, "", 99).sessions()).anyMatch(SessionSummary::hasBacklog);
  }

  @Test
  void shouldNotListSessionBeforeItsCommit() {
    InMemoryShard shard = cluster.getSessionShard("d1");
    shard.setCommitsHeld(true);
    new Device(cluster, "d1").startConnect(0);
    cluster.settle();

    requestPage(shard, SessionFilter.ALL, "", 9);
    cluster.settle();

    assertThat(pages).isEmpty();
  }

  @Test
  void shouldNotAnswerWithoutConfirmedLeadership() {
    cluster.settle();
    shards.getFirst().setAvailable(false, true);

    requestPage(shards.getFirst(), SessionFilter.ALL, "", 9);
    cluster.settle();

    assertThat(pages).isEmpty();
  }

  private List<String> listIds(SessionFilter filter) {
    SessionPage page = listPage(filter, "", 99);
    assertThat(page.nextAfter()).isNull();
    return page.sessions().stream().map(SessionSummary::clientId).toList();
  }

  private SessionPage listPage(SessionFilter filter, String after, int maxCount) {
    pages.clear();
    // With less than maxCount from each shard, the shards' ranges end at different ids.
    shards.forEach(shard -> requestPage(shard, filter, after, maxCount / 3));
    cluster.runUntil(() -> pages.size() == shards.size());
    return SessionPage.mergePages(pages, maxCount);
  }

  private void requestPage(InMemoryShard shard, SessionFilter filter, String after, int maxCount) {
    ((SessionShard) shard.getLeaderStateMachine())
        .getLister()
        .listSessions(filter, after, maxCount, pages::add, () -> {});
  }
}
