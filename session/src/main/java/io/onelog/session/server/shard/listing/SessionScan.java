package io.onelog.session.server.shard.listing;

import static java.util.Objects.requireNonNull;

import io.onelog.core.loop.WorkBudget;
import io.onelog.session.server.state.ClientIdIndex;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionShardState;
import io.onelog.session.server.state.SessionSummary;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fills one {@link SessionPage} of a shard. Its position is a client id, so the state may change
 * between its steps.
 */
public final class SessionScan {
  /** Bounds the time of a page whose filter selects little, or that has to build the index. */
  private static final int MAX_WORK_UNITS = 50_000;

  private static final int MAX_CLIENT_ID_CHARACTERS = 64 << 10;
  private static final int SESSIONS_PER_STEP = 32;
  private static final int UNITS_PER_INSERTION = 3;

  private final SessionShardState state;
  private final SessionFilter filter;
  private final int maxCount;
  private final List<SessionSummary> sessions = new ArrayList<>();
  private @Nullable String lastClientId;
  private long usedUnits;
  private long characterCount;

  /** Creates a scan for up to {@code maxCount} sessions whose client ids exceed {@code after}. */
  public SessionScan(SessionShardState state, SessionFilter filter, String after, int maxCount) {
    this.state = state;
    this.filter = filter;
    this.maxCount = maxCount;
    lastClientId = after;
  }

  public SessionPage getPage() {
    return new SessionPage(sessions, lastClientId);
  }

  /** Does one step, and returns whether the page needs another. */
  public boolean continueScan(WorkBudget budget) {
    long startUnits = budget.getUsedUnits();
    ClientIdIndex index = state.getOrCreateClientIdIndex();
    if (index.continueBuild()) {
      budget.charge(UNITS_PER_INSERTION);
    } else {
      visitSessions(index, budget);
    }
    usedUnits += budget.getUsedUnits() - startUnits;
    return lastClientId != null && !isFull() && usedUnits < MAX_WORK_UNITS;
  }

  private void visitSessions(ClientIdIndex index, WorkBudget budget) {
    // The least string that exceeds the last client id.
    String successor = lastClientId + '\0';
    List<String> clientIds =
        index.listClientIds(
            successor.compareTo(filter.prefix()) > 0 ? successor : filter.prefix(),
            SESSIONS_PER_STEP);
    if (clientIds.isEmpty()) {
      lastClientId = null;
    }
    for (String clientId : clientIds) {
      if (!clientId.startsWith(filter.prefix())) {
        lastClientId = null;
        return;
      }
      lastClientId = clientId;
      visitSession(requireNonNull(state.findSession(clientId)), budget);
      if (isFull() || budget.isExhausted()) {
        return;
      }
    }
  }

  private void visitSession(Session session, WorkBudget budget) {
    budget.charge(1 + session.getSubscriptions().size() / SESSIONS_PER_STEP);
    SessionSummary summary = SessionSummary.summarizeSession(session);
    if (!session.isShareGroup() && filter.matchesState(summary)) {
      sessions.add(summary);
      characterCount += summary.clientId().length();
    }
  }

  private boolean isFull() {
    return sessions.size() >= maxCount || characterCount >= MAX_CLIENT_ID_CHARACTERS;
  }
}
