package io.onelog.session.server.shard.listing;

import io.onelog.session.server.state.SessionSummary;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * All selected sessions in a range of client ids, in ascending order.
 *
 * @param nextAfter the inclusive end of the range, after which the listing continues; null if the
 *     range has no end. It equals the request's start while a shard builds its index.
 */
public record SessionPage(List<SessionSummary> sessions, @Nullable String nextAfter) {
  /** Returns the first {@code maxCount} sessions of the range that all of {@code pages} cover. */
  public static SessionPage mergePages(Collection<SessionPage> pages, int maxCount) {
    String endClientId =
        pages.stream()
            .map(SessionPage::nextAfter)
            .filter(Objects::nonNull)
            .min(Comparator.naturalOrder())
            .orElse(null);
    List<SessionSummary> sessions =
        pages.stream()
            .flatMap(page -> page.sessions().stream())
            .filter(each -> endClientId == null || each.clientId().compareTo(endClientId) <= 0)
            .sorted(Comparator.comparing(SessionSummary::clientId))
            .toList();
    return sessions.size() <= maxCount
        ? new SessionPage(sessions, endClientId)
        : new SessionPage(sessions.subList(0, maxCount), sessions.get(maxCount - 1).clientId());
  }
}
