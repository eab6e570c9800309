package io.onelog.session.server.shard.listing;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.loop.WorkBudget;
import io.onelog.security.Principal;
import io.onelog.session.EndReason;
import io.onelog.session.server.state.ConnectionState;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardState;
import io.onelog.session.server.state.SessionSummary;
import io.onelog.session.server.state.SubscriptionIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class SessionScanTest {
  private final SessionShardState state = new SessionShardState(0, new SubscriptionIndex());
  private final NavigableSet<String> clientIds = new TreeSet<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private final WorkBudget budget = new WorkBudget(WorkBudget.DEFAULT_LIMIT);

  @Test
  void shouldBoundEachStepAndPageOfLargeShard() {
    while (clientIds.size() < 210_000) {
      addSession("d" + random.nextInt());
    }

    List<SessionPage> pages = listPages(new SessionFilter("", false, null, null), () -> {});

    assertThat(pages).hasSizeBetween(10, 30).allMatch(page -> page.sessions().isEmpty());
    assertThat(listIds(SessionFilter.ALL, () -> {})).isEqualTo(List.copyOf(clientIds));
    assertThat(listPages(new SessionFilter("d2001", null, null, null), () -> {})).hasSize(1);
  }

  @Test
  void shouldListEachLastingSessionOnceWhileOthersStartAndEnd() {
    for (int index = 0; index < 3000; index++) {
      addSession("d" + index + "-lasting");
      toggleSession();
    }

    List<String> listedIds = listIds(SessionFilter.ALL, this::toggleSession);

    assertThat(listedIds).isSorted().doesNotHaveDuplicates();
    assertThat(listedIds).filteredOn(id -> id.endsWith("-lasting")).hasSize(3000);
    assertThat(listIds(SessionFilter.ALL, () -> {})).isEqualTo(List.copyOf(clientIds));

    List.copyOf(clientIds.headSet("d8")).forEach(this::removeSession);
    addSession("d5");
    assertThat(listIds(SessionFilter.ALL, () -> {})).isEqualTo(List.copyOf(clientIds));
  }

  @Test
  void shouldEndPageEarlyForLongClientIds() {
    for (int index = 0; index < 10; index++) {
      addSession(index + "x".repeat(60_000));
    }

    assertThat(listPages(SessionFilter.ALL, () -> {}))
        .allMatch(page -> page.sessions().size() <= 2);
    assertThat(listIds(SessionFilter.ALL, () -> {})).hasSize(10);
  }

  private List<String> listIds(SessionFilter filter, Runnable betweenSteps) {
    return listPages(filter, betweenSteps).stream()
        .flatMap(page -> page.sessions().stream())
        .map(SessionSummary::clientId)
        .toList();
  }

  private List<SessionPage> listPages(SessionFilter filter, Runnable betweenSteps) {
    List<SessionPage> pages = new ArrayList<>();
    for (String after = ""; after != null; after = pages.getLast().nextAfter()) {
      SessionScan scan = new SessionScan(state, filter, after, 500);
      for (boolean hasWork = true; hasWork; betweenSteps.run()) {
        budget.reset();
        hasWork = scan.continueScan(budget);
        assertThat(budget.isExhausted()).isFalse();
      }
      pages.add(scan.getPage());
    }
    return pages;
  }

  private void toggleSession() {
    String clientId = "d" + random.nextInt(3000);
    if (clientIds.contains(clientId)) {
      removeSession(clientId);
    } else {
      addSession(clientId);
    }
  }

  private void addSession(String clientId) {
    if (clientIds.add(clientId)) {
      long id = state.getNextConnectionEpoch();
      state.apply(
          new SessionOperation.Connect(clientId, id, id, 1, id, 0, 60, null, Principal.ANONYMOUS));
    }
  }

  private void removeSession(String clientId) {
    clientIds.remove(clientId);
    long id = state.findSession(clientId).getSessionId();
    state.apply(
        new SessionOperation.EndConnection(
            id, new ConnectionState.Offline(EndReason.ADMINISTRATIVE_ACTION, 0, 0, 0), 0));
    state.apply(new SessionOperation.EndSession(id));
  }
}
