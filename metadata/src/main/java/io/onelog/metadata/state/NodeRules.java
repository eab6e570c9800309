package io.onelog.metadata.state;

import static io.onelog.metadata.ShardInfo.NO_NODE;
import static java.util.Objects.requireNonNull;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.CommandResult.Status;
import io.onelog.metadata.FetchOffload;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.VoterSet;
import io.onelog.metadata.state.NodeSession.AppliedBatch;
import java.util.List;
import java.util.Map;

/** Registration, liveness and demotion of nodes. */
public final class NodeRules {
  private NodeRules() {}

  /**
   * Commits the next incarnation. The compare-and-set on the previous one keeps a delayed request
   * of a dead process from displacing its successor.
   */
  static CommandResult registerNode(
      ControllerState state, long bootId, Command.RegisterNode command) {
    int nodeId = command.descriptor().id();
    NodeInfo previous = state.getNode(nodeId);
    long previousIncarnation = previous == null ? 0 : previous.incarnation();
    if (command.previousIncarnation() != previousIncarnation) {
      return CommandResult.createFailure(
          Status.CONFLICT, "nodeId=" + nodeId + " is in incarnation=" + previousIncarnation);
    }
    String refusal = NodeAdmission.findRefusal(state.getMetadata(), command.descriptor());
    if (refusal != null) {
      return CommandResult.createFailure(Status.UNSAFE, refusal);
    }
    MembershipRules.recordReplicationFactor(state, true);
    VoterRules.updateAddress(state, command.descriptor());
    NodeSession session = state.sessions.get(nodeId);
    boolean isDiskReplaced = session != null && session.diskId() != command.diskId();
    if (session == null || session.bootId() != bootId) {
      StopLeaseRules.endLease(state, nodeId);
      state.setMembership(state.getMembership().withDemotion(nodeId, null));
      state.sessions.put(
          nodeId, new NodeSession(bootId, command.diskId(), AppliedBatch.NONE, AppliedBatch.NONE));
    }
    long incarnation = Math.max(previousIncarnation, state.retiredIncarnation) + 1;
    // A renewed incarnation must not send the node's Kafka clients away.
    Map<String, Integer> sitePorts =
        previous == null ? Map.of() : previous.descriptor().kafkaSitePorts();
    state.putNode(
        new NodeInfo(command.descriptor().withKafkaSitePorts(sitePorts), incarnation, true));
    state.updateShardsOf(
        nodeId,
        shard ->
            isDiskReplaced
                ? ShardRules.markDamaged(shard, nodeId)
                : ShardRules.revokeAuthority(shard, nodeId));
    StreamRules.createInitialStreams(state);
    EventStreamRules.createEventStreams(state);
    return CommandResult.createSuccess(incarnation);
  }

  static CommandResult setKafkaSitePorts(
      ControllerState state, int nodeId, Map<String, Integer> ports) {
    NodeInfo node = requireNonNull(state.getNode(nodeId));
    state.putNode(
        new NodeInfo(
            node.descriptor().withKafkaSitePorts(ports), node.incarnation(), node.alive()));
    return CommandResult.OK;
  }

  static CommandResult setFetchOffload(ControllerState state, int nodeId, FetchOffload offload) {
    NodeInfo node = requireNonNull(state.getNode(nodeId));
    state.putNode(new NodeInfo(node.descriptor(), node.incarnation(), node.alive(), offload));
    return CommandResult.OK;
  }

  /**
   * Returns the live nodes that could take over the leaderships of {@code node}, and {@code node}
   * itself. An idle voter is no standard for a busy storage node.
   */
  public static List<NodeInfo> listComparableNodes(ClusterMetadata metadata, NodeInfo node) {
    return node.hasRole(NodeRole.STORAGE)
        ? metadata.getLiveNodes(NodeRole.STORAGE)
        : metadata.getLiveNodes(NodeRole.CONTROLLER).stream()
            .filter(other -> metadata.getMembership().voters().contains(other.id()))
            .toList();
  }

  /** Returns whether most comparable nodes would remain to carry the load without {@code node}. */
  public static boolean mayDemote(ClusterMetadata metadata, NodeInfo node) {
    return node.alive()
        && VoterSet.isMajority(
            listComparableNodes(metadata, node).stream().map(NodeInfo::id).toList(),
            id -> id != node.id() && !metadata.getMembership().isDemoted(id));
  }

  static void setDemotion(ControllerState state, ControllerRecord.SetDemotion record) {
    NodeInfo node = state.getNode(record.nodeId());
    boolean isDemoting = record.demotion() != null;
    if (node != null
        && node.incarnation() == record.incarnation()
        && isDemoting != state.getMembership().isDemoted(node.id())
        && (!isDemoting || mayDemote(state.getMetadataWithoutStreams(), node))) {
      state.setMembership(state.getMembership().withDemotion(node.id(), record.demotion()));
    }
  }

  /** Records liveness. A death starts the elections of all the node's shards in the same entry. */
  static void setLiveness(ControllerState state, ControllerRecord.SetLiveness record) {
    NodeInfo node = state.getNode(record.nodeId());
    if (node == null
        || node.incarnation() != record.incarnation()
        || node.alive() == record.alive()) {
      return;
    }
    state.putNode(node.withAlive(record.alive()));
    if (!record.alive()) {
      state.updateShardsOf(
          node.id(),
          shard -> shard.leaderId() == node.id() ? shard.withElection(NO_NODE, NO_NODE) : shard);
    }
  }
}
