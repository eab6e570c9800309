package io.onelog.server.api;

import java.util.List;

/**
 * The response of {@code POST /v1/data-loss}. It describes the state before the request.
 *
 * @param possibleLosses what the cluster gives up by continuing without the nodes
 * @param pendingWork empty once nothing waits for the nodes
 */
public record DataLossReport(List<String> possibleLosses, List<String> pendingWork) {
  /** The request's body. Unless {@code accept} is true, nothing changes. */
  public record Selection(List<Integer> nodeIds, boolean accept) {}
}
