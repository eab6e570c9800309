package io.onelog.metadata.ratis;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.core.codec.VersionGate;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Message;
import io.onelog.transport.Messenger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Which voters hear each other. A leader with a stalled disk gives way only if the others can form
 * a quorum without it. See journal/2728-slow-leader-that-joins-the-quorum.md.
 */
final class VoterLinks {
  /** Counts ticks and not time, so that a pause of this process makes no voter seem silent. */
  private static final int SILENT_TICK_COUNT = 4;

  /** Each voter sends it to all others at every tick. */
  @Since(ClusterVersion.V4)
  @TypeId(2371)
  record Contact(List<Integer> heardNodeIds) implements Message {}

  private record Report(List<Integer> heardNodeIds, long tick) {}

  private final Messenger messenger;
  private final VersionGate versionGate;
  private final Map<Integer, Report> reportsByNodeId = new HashMap<>();
  private List<Integer> otherVoterIds = List.of();
  private long tick;

  VoterLinks(Messenger messenger, VersionGate versionGate) {
    this.messenger = messenger;
    this.versionGate = versionGate;
  }

  void registerHandler() {
    messenger.register(
        Contact.class,
        (sender, contact) ->
            reportsByNodeId.put(sender.nodeId(), new Report(contact.heardNodeIds(), tick)));
  }

  void onTick(RatisVoter voter) {
    tick++;
    otherVoterIds =
        voter.getPeers().stream()
            .map(peer -> PeerIds.getNodeId(peer.getId()))
            .filter(nodeId -> nodeId != messenger.getLocalEndpoint().nodeId())
            .toList();
    if (versionGate.isActive(ClusterVersion.V4)) {
      Contact contact = new Contact(otherVoterIds.stream().filter(this::isHeard).toList());
      otherVoterIds.forEach(nodeId -> messenger.send(Endpoint.ofNode(nodeId), contact));
    }
  }

  /**
   * Returns false only if the reports show that no other voter reaches a quorum without this one.
   */
  boolean mayOthersFormQuorum() {
    return otherVoterIds.stream()
        .anyMatch(
            candidateId ->
                otherVoterIds.stream().filter(id -> mayReach(candidateId, id)).count()
                    > (otherVoterIds.size() + 1) / 2);
  }

  private boolean mayReach(int firstId, int secondId) {
    return firstId == secondId
        || !(hasReportedSilence(firstId, secondId) || hasReportedSilence(secondId, firstId));
  }

  /** The report of a voter that has fallen silent yields to a current one. */
  private boolean hasReportedSilence(int reporterId, int otherId) {
    Report report = reportsByNodeId.get(reporterId);
    return report != null
        && !report.heardNodeIds().contains(otherId)
        && (isHeard(reporterId) || !isHeard(otherId));
  }

  private boolean isHeard(int nodeId) {
    Report report = reportsByNodeId.get(nodeId);
    return report != null && tick - report.tick() <= SILENT_TICK_COUNT;
  }
}
