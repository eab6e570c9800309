package io.onelog.replication.node;

import io.onelog.core.ShardId;
import io.onelog.core.codec.WireReader;
import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.context.ReplicationEvent;
import io.onelog.replication.leader.GroupCommit;
import io.onelog.replication.leader.LeaderState;
import io.onelog.replication.log.EntryCursor;
import io.onelog.replication.protocol.Ack;
import io.onelog.replication.protocol.AckFrame;
import io.onelog.replication.protocol.Append;
import io.onelog.replication.protocol.AppendFrame;
import io.onelog.replication.protocol.EntryCheckRequest;
import io.onelog.replication.protocol.EntryCheckResponse;
import io.onelog.replication.protocol.RepairRequest;
import io.onelog.replication.protocol.RepairResponse;
import io.onelog.replication.protocol.RoleQuery;
import io.onelog.replication.protocol.SnapshotChunk;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Lane;
import io.onelog.transport.Messenger;
import io.onelog.transport.PeerListener;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** Passes messages and connection events from other nodes to the replicas that they concern. */
final class MessageRouter implements PeerListener {
  private final ReplicationContext context;
  private final ReplicaTable replicas;
  private final ReplicaOpener opener;
  private final GroupCommit groupCommit;
  private final IntHashSet connectedNodeIds = new IntHashSet();
  private final EntryCursor entryCursor = new EntryCursor(ByteBuffer.allocate(0));

  MessageRouter(
      ReplicationContext context,
      ReplicaTable replicas,
      ReplicaOpener opener,
      GroupCommit groupCommit) {
    this.context = context;
    this.replicas = replicas;
    this.opener = opener;
    this.groupCommit = groupCommit;
  }

  void registerWith(Messenger messenger) {
    messenger.addListener(this);
    messenger.register(AppendFrame.class, this::onAppendFrame);
    messenger.register(AckFrame.class, this::onAckFrame);
    messenger.register(RoleQuery.class, this::onRoleQuery);
    messenger.register(
        RoleQuery.Reply.class,
        (sender, reply) -> groupCommit.getChannel(sender.nodeId()).onRoleReply(reply));
    messenger.register(EntryCheckRequest.class, this::onEntryCheckRequest);
    messenger.register(
        SnapshotChunk.class,
        (sender, chunk) ->
            withReplica(
                chunk.shardId(),
                replica -> replica.getRole().onSnapshotChunk(sender.nodeId(), chunk)));
    messenger.register(
        RepairRequest.class,
        (sender, request) ->
            withReplica(
                request.shardId(),
                replica -> replica.getLog().getRepairer().onRequest(sender.nodeId(), request)));
    messenger.register(
        RepairResponse.class,
        (sender, response) ->
            withReplica(
                response.shardId(),
                replica -> replica.getLog().getRepairer().onResponse(sender.nodeId(), response)));
  }

  boolean isConnected(int nodeId) {
    return connectedNodeIds.contains(nodeId);
  }

  @Override
  public void onConnected(Endpoint peer) {
    if (peer.isMain()) {
      connectedNodeIds.add(peer.nodeId());
    }
    notifyLeaders(peer, LeaderState::onConnected);
  }

  @Override
  public void onDisconnected(Endpoint peer) {
    if (peer.isMain()) {
      connectedNodeIds.remove(peer.nodeId());
    }
    notifyLeaders(peer, LeaderState::onDisconnected);
  }

  @Override
  public void onBulkDisconnected(Endpoint peer) {
    notifyLeaders(peer, LeaderState::onBulkDisconnected);
  }

  private void notifyLeaders(Endpoint peer, ObjIntConsumer<LeaderState> event) {
    if (peer.isMain()) {
      replicas.streamLeaderships().forEach(leaderState -> event.accept(leaderState, peer.nodeId()));
    }
  }

  /** An append with a bad checksum is dropped; the leader's timeout or next append repairs that. */
  private void onAppendFrame(Endpoint sender, AppendFrame frame) {
    connectedNodeIds.add(sender.nodeId());
    WireReader reader = new WireReader(frame.appends());
    boolean hasEntries = false;
    while (reader.hasRemaining()) {
      Append append = Append.read(reader);
      ByteBuffer entries = Append.readEntries(reader);
      hasEntries |= entries.hasRemaining();
      ShardReplica replica = findReplica(append.shardId());
      if (!entryCursor.resetIfValid(entries, append.previousIndex() + 1)) {
        context.countEvent(ReplicationEvent.MALFORMED_MESSAGES);
      } else if (replica != null) {
        replica.getRole().onAppend(sender.nodeId(), append, entryCursor, frame.isCatchUp());
      } else {
        opener.onIgnoredAppend(append);
      }
    }
    context
        .getSyncScheduler()
        .onPeerFrame(sender.nodeId(), frame.roundTime(), frame.isPaced(), hasEntries);
  }

  private void onAckFrame(Endpoint sender, AckFrame frame) {
    groupCommit.getChannel(sender.nodeId()).setNodeState(frame);
    for (Ack ack : frame.acks()) {
      ShardReplica replica = findReplica(ack.shardId());
      if (replica != null) {
        replica.getRole().onAck(sender.nodeId(), frame.incarnation(), ack);
      }
    }
  }

  /** A node that has yet to learn the cluster version has no replica that could confirm. */
  private void onRoleQuery(Endpoint sender, RoleQuery query) {
    long roleVersion = context.getRoleVersion();
    if (roleVersion != 0) {
      context.send(
          sender.nodeId(),
          Lane.LIVE,
          new RoleQuery.Reply(
              query.queryId(), context.getMetadataClient().getIncarnation(), roleVersion));
    }
  }

  private void onEntryCheckRequest(Endpoint sender, EntryCheckRequest request) {
    ShardReplica replica = findReplica(request.shardId());
    if (replica == null
        || !replica.isLeader()
        || replica.getLeaderEpoch() != request.leaderEpoch()) {
      return;
    }
    boolean hasEntry = replica.getLog().hasEntry(request.index(), request.epoch());
    if (!hasEntry || request.index() <= replica.getCommitIndex()) {
      context.send(
          sender.nodeId(),
          Lane.LIVE,
          new EntryCheckResponse(request.shardId(), request.index(), request.epoch(), hasEntry));
    }
  }

  private void withReplica(ShardId shardId, Consumer<ShardReplica> action) {
    ShardReplica replica = findReplica(shardId);
    if (replica != null) {
      action.accept(replica);
    }
  }

  private @Nullable ShardReplica findReplica(ShardId shardId) {
    ShardReplica replica = replicas.getReplica(shardId);
    if (replica == null) {
      opener.openForMessage(shardId);
      replica = replicas.getReplica(shardId);
    }
    if (replica == null) {
      context.countEvent(ReplicationEvent.IGNORED_MESSAGES);
    }
    return replica;
  }
}
