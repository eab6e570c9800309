package io.onelog.server.api;

import java.util.List;

/**
 * The response to an operator's declaration, which a client repeats until it has taken effect.
 *
 * @param pendingWork empty once it has
 */
public record DeclarationReport(List<String> pendingWork) {
  /** The body of {@code PUT /v1/nodes/{id}/address}. */
  public record Address(String address) {}

  /** The body of {@code POST /v1/cluster/start-without}. */
  public record AbsentNodes(List<Integer> nodeIds) {}
}
