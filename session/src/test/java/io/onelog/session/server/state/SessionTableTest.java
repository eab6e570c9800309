package io.onelog.session.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SessionTableTest {
  private final SessionTable table = new SessionTable(0);

  /** This many ids fill all segments, and about 20 pairs of them have equal hashes. */
  @Test
  void shouldFindEverySessionThroughGrowthAndRemovals() {
    SplittableRandom random = new SplittableRandom(1);
    List<Session> present = new ArrayList<>();
    List<Session> removed = new ArrayList<>();
    for (int number = 1; number <= 600_000; number++) {
      present.add(addSession(number));
      if (random.nextInt(4) == 0) {
        int index = random.nextInt(present.size());
        removed.add(present.set(index, present.getLast()));
        present.removeLast();
        table.removeSession(removed.getLast());
      }
    }

    assertThat(table.size()).isEqualTo(present.size());
    assertThat(present)
        .allMatch(session -> session.equals(table.findSession(session.getClientId())))
        .allMatch(session -> session.equals(table.findSession(session.getSessionId())));
    assertThat(removed)
        .allMatch(session -> table.findSession(session.getClientId()) == null)
        .allMatch(session -> table.findSession(session.getSessionId()) == null);
  }

  @Test
  void shouldVisitRemainingSessionsWhileTableChanges() {
    List<Session> sessions = List.of(addSession(1), addSession(2), addSession(3));
    Iterator<Session> iterator = table.iterator();
    List<Session> visited = new ArrayList<>(List.of(iterator.next()));
    table.removeSession(sessions.get(0));
    addSession(4);
    addSession(5);
    table.removeSession(sessions.get(1));
    iterator.forEachRemaining(visited::add);

    assertThat(visited).containsExactly(sessions.get(0), sessions.get(2));
  }

  @Test
  void shouldNotPassUnreadMessagesToNextSessionInSlot() {
    Session first = addSession(1);
    first
        .getInbox()
        .addEntry(new InboxEntry(new ShardId(1, 0), 0, DeliveryOptions.of(1, false), false));
    table.updateUnreadMessages(first);
    assertThat(table.listSessionsWithUnreadMessages()).containsExactly(first);

    table.removeSession(first);
    SessionMap<String> values = new SessionMap<>();
    values.putValue(addSession(2), "second");

    assertThat(table.listSessionsWithUnreadMessages()).isEmpty();
    assertThat(values.findValue(first)).isNull();
  }

  private Session addSession(long number) {
    Session session = new Session("device-" + number, number << 20);
    table.addSession(session);
    return session;
  }
}
