package io.onelog.metadata.load;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Demotion;
import io.onelog.metadata.protocol.LatencyReport;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** The last {@link LatencyReport}s of every node, as one voter has received them. */
final class LatencyHistory {
  static final int REPORT_COUNT = 6;

  static final int REPEATED_REPORT_COUNT = 2;

  /** With one observer, either end of the link may be the slow one. */
  private static final int MIN_OBSERVER_COUNT = 2;

  private static final class Window {
    final ArrayDeque<LatencyReport> reports = new ArrayDeque<>();
    long receivedNanos;
    long totalReportCount;

    /** Returns the delay that {@code reportCount} reports have reached. */
    long findDelayNanos(int reportCount, ToLongFunction<LatencyReport> getDelay) {
      long[] delays = reports.stream().mapToLong(getDelay).sorted().toArray();
      return delays.length < reportCount ? 0 : delays[delays.length - reportCount];
    }
  }

  private final SortedMap<Integer, Window> windows = new TreeMap<>();

  void addReport(int nodeId, LatencyReport report, long nowNanos) {
    Window window = windows.computeIfAbsent(nodeId, _ -> new Window());
    window.receivedNanos = nowNanos;
    window.totalReportCount++;
    window.reports.add(report);
    if (window.reports.size() > REPORT_COUNT) {
      window.reports.remove();
    }
  }

  /** Returns the reports of {@code nodeId} since it last started or was dead. */
  long countReports(int nodeId) {
    Window window = windows.get(nodeId);
    return window == null ? 0 : window.totalReportCount;
  }

  /** Forgets the nodes that are dead, or have not reported since {@code minReceivedNanos}. */
  void removeAbsentNodes(ClusterMetadata metadata, long minReceivedNanos) {
    windows
        .entrySet()
        .removeIf(
            entry ->
                !metadata.isAlive(entry.getKey())
                    || entry.getValue().receivedNanos < minReceivedNanos);
  }

  /**
   * Returns, by node id, the delay that {@code reportCount} of the last reports have reached. It
   * omits nodes with an incomplete history, so nothing from before a node's death or start counts.
   */
  Map<Integer, Long> findDelaysNanos(Demotion.Cause cause, int reportCount) {
    Map<Integer, Window> complete = new TreeMap<>(windows);
    complete.values().removeIf(window -> window.reports.size() < REPORT_COUNT);
    if (cause == Demotion.Cause.ROUND_TRIP) {
      return findRoundTripsNanos(complete, reportCount);
    }
    ToLongFunction<LatencyReport> getDelay =
        cause == Demotion.Cause.DISK ? LatencyReport::syncNanos : LatencyReport::loopNanos;
    Map<Integer, Long> delays = new TreeMap<>();
    complete.forEach(
        (nodeId, window) -> delays.put(nodeId, window.findDelayNanos(reportCount, getDelay)));
    return delays;
  }

  /**
   * A slow node sees all its peers as slow, so most observers must have seen a delay repeatedly.
   * Half of them suffice for its persistence, because packet loss stalls each connection at other
   * times.
   */
  private static Map<Integer, Long> findRoundTripsNanos(
      Map<Integer, Window> complete, int reportCount) {
    Map<Integer, List<Window>> observers = new TreeMap<>();
    for (Window observer : complete.values()) {
      observer
          .reports
          .getLast()
          .roundTripNanos()
          .keySet()
          .forEach(id -> observers.computeIfAbsent(id, _ -> new ArrayList<>()).add(observer));
    }
    Map<Integer, Long> delays = new TreeMap<>();
    observers.forEach(
        (nodeId, windows) -> {
          if (windows.size() >= MIN_OBSERVER_COUNT && complete.containsKey(nodeId)) {
            long repeatedNanos =
                sortRoundTrips(windows, nodeId, REPEATED_REPORT_COUNT)[(windows.size() - 1) / 2];
            long persistentNanos = sortRoundTrips(windows, nodeId, reportCount)[windows.size() / 2];
            delays.put(nodeId, Math.min(repeatedNanos, persistentNanos));
          }
        });
    return delays;
  }

  private static long[] sortRoundTrips(List<Window> observers, int nodeId, int reportCount) {
    return observers.stream()
        .mapToLong(
            observer ->
                observer.findDelayNanos(
                    reportCount, report -> report.roundTripNanos().getOrDefault(nodeId, 0L)))
        .sorted()
        .toArray();
  }
}
