package io.onelog.server.api;

import io.onelog.metadata.NodeLink;
import io.onelog.server.admin.QueryResult.NodeReport;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Finds the cut links in the nodes' reports. */
final class CutLinks {
  private CutLinks() {}

  /** Returns the links between answering nodes that one end has missed for {@code minDuration}. */
  static List<NodeLink> listCutLinks(Map<Integer, NodeReport> reports, Duration minDuration) {
    Set<NodeLink> links =
        new TreeSet<>(
            Comparator.comparingInt(NodeLink::lowerId).thenComparingInt(NodeLink::higherId));
    reports.forEach(
        (nodeId, report) ->
            report
                .cutLinkDurationsMs()
                .forEach(
                    (otherId, durationMs) -> {
                      if (reports.containsKey(otherId) && durationMs >= minDuration.toMillis()) {
                        links.add(NodeLink.between(nodeId, otherId));
                      }
                    }));
    return List.copyOf(links);
  }
}
