package io.onelog.metadata.service;

import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.consensus.ConsensusLog;
import io.onelog.metadata.controller.Controller;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;

/** Moves the controller's leadership away from a node that stops, so that no election times out. */
final class ControllerHandover {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final int POLLS_PER_SUCCESSOR = 25;
  private static final int MAX_SUCCESSOR_COUNT = 2;

  private final EventLoop loop;
  private final MetadataClient client;
  private final Controller controller;
  private final ConsensusLog log;

  ControllerHandover(
      EventLoop loop, MetadataClient client, Controller controller, ConsensusLog log) {
    this.loop = loop;
    this.client = client;
    this.controller = controller;
    this.log = log;
  }

  /** Runs {@code onDone} once this node does not lead, or no other voter has taken over. */
  void start(Runnable onDone) {
    ClusterMetadata metadata = client.getMetadata();
    List<Integer> successorIds =
        metadata.getMembership().voters().getNodeIds().stream()
            .filter(id -> id != client.getNodeId() && metadata.isAlive(id))
            .filter(id -> !metadata.getMembership().hasStopLease(id))
            .sorted(Comparator.comparing(metadata.getMembership()::isDemoted))
            .limit(MAX_SUCCESSOR_COUNT)
            .toList();
    pollLeadership(successorIds, 0, onDone);
  }

  private void pollLeadership(List<Integer> successorIds, int pollCount, Runnable onDone) {
    if (!controller.isLeader() || pollCount == successorIds.size() * POLLS_PER_SUCCESSOR) {
      onDone.run();
      return;
    }
    if (pollCount % POLLS_PER_SUCCESSOR == 0) {
      log.transferLeadership(successorIds.get(pollCount / POLLS_PER_SUCCESSOR));
    }
    loop.schedule(POLL_INTERVAL, () -> pollLeadership(successorIds, pollCount + 1, onDone));
  }
}
