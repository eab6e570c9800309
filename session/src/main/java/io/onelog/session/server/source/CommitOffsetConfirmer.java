package io.onelog.session.server.source;

import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.VersionGate;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.ShardInfo;
import io.onelog.replication.Replica;
import io.onelog.replication.ReplicaManager;
import io.onelog.session.server.protocol.ConfirmedOffsetQuery;
import io.onelog.stream.server.shard.SubscriptionBarrier;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Sends, relays and answers a shard loop's {@link ConfirmedOffsetQuery} messages. They give a
 * subscription its start in a shard whose leader did not answer the barrier.
 */
public final class CommitOffsetConfirmer {
  private final VersionGate versionGate;
  private final Messenger messenger;
  private final MetadataView metadataView;
  private final ReplicaManager replicas;
  private final Set<ShardId> requestedSources = new TreeSet<>();
  private final Map<ShardId, ConfirmedOffsetQuery.Reply> latestReplies = new HashMap<>();
  private long nextQueryId;

  /** Creates the confirmer and registers it with {@code messenger}. */
  public CommitOffsetConfirmer(
      Environment environment,
      Messenger messenger,
      MetadataView metadataView,
      ReplicaManager replicas) {
    this.versionGate = environment.getVersionGate();
    this.messenger = messenger;
    this.metadataView = metadataView;
    this.replicas = replicas;
    // A reply to an earlier boot of this node must not match a query of this one.
    nextQueryId = environment.loop().getRandom().nextLong(Long.MAX_VALUE / 2);
    messenger.register(ConfirmedOffsetQuery.class, this::handleQuery);
    messenger.register(ConfirmedOffsetQuery.Reply.class, (_, reply) -> handleReply(reply));
  }

  /** Returns the lowest id of the queries that are sent after this call. */
  public long getNextQueryId() {
    return nextQueryId;
  }

  /**
   * Returns the answer to a query from {@code minQueryId} on, if there is one, and has the next
   * tick query {@code source} again.
   */
  public ConfirmedOffsetQuery.@Nullable Reply pollReply(ShardId source, long minQueryId) {
    requestedSources.add(source);
    ConfirmedOffsetQuery.Reply reply = latestReplies.get(source);
    return reply != null && reply.query().queryId() >= minQueryId ? reply : null;
  }

  public void onTick() {
    ClusterMetadata metadata = metadataView.getMetadata();
    latestReplies.keySet().removeIf(source -> metadata.isStreamDeleted(source.streamId()));
    for (ShardId source : requestedSources) {
      ShardInfo shard = metadata.getShard(source);
      if (shard != null) {
        ConfirmedOffsetQuery query = new ConfirmedOffsetQuery(nextQueryId++, source, null);
        shard
            .replicas()
            .forEach(nodeId -> messenger.send(messenger.getShardEndpoint(nodeId, source), query));
      }
    }
    requestedSources.clear();
  }

  private void handleQuery(Endpoint sender, ConfirmedOffsetQuery query) {
    Replica replica = replicas.getReplica(query.source());
    ShardInfo shard = metadataView.getMetadata().getShard(query.source());
    if (replica != null && replica.isAvailableForRemovals()) {
      SubscriptionBarrier.runWhenSafe(replica, () -> answerQuery(sender, query, replica));
    } else if (query.origin() == null && shard != null && shard.hasLeader()) {
      messenger.send(
          messenger.getShardEndpoint(shard.leaderId(), query.source()), query.withOrigin(sender));
    }
  }

  private void answerQuery(Endpoint sender, ConfirmedOffsetQuery query, Replica replica) {
    long offset = replica.getCommitOffset();
    ConfirmedOffsetQuery.Handoff handoff = findHandoff(replica);
    replica.confirmLeadership(
        isConfirmed -> {
          if (isConfirmed) {
            messenger.send(
                sender,
                new ConfirmedOffsetQuery.Reply(
                    query, offset, findFirstInheritingStreamId(replica), handoff));
          }
        });
  }

  private ConfirmedOffsetQuery.@Nullable Handoff findHandoff(Replica leader) {
    if (!versionGate.isActive(ClusterVersion.V3)) {
      return null;
    }
    leader.getStateMachine().flush();
    return new ConfirmedOffsetQuery.Handoff(
        metadataView.getMetadata().getNextStreamId(), leader.getEndOffset());
  }

  private int findFirstInheritingStreamId(Replica replica) {
    return RetainedReader.getTable(replica).listTransferStreamIds().stream()
        .reduce(metadataView.getMetadata().getNextStreamId(), Math::min);
  }

  private void handleReply(ConfirmedOffsetQuery.Reply reply) {
    ConfirmedOffsetQuery query = reply.query();
    if (query.origin() != null) {
      // A node with an empty disk has yet to learn the version. The origin repeats the query.
      ConfirmedOffsetQuery.Handoff handoff =
          versionGate.isActive(ClusterVersion.V3) ? reply.handoff() : null;
      messenger.send(
          query.origin(),
          new ConfirmedOffsetQuery.Reply(
              query.withOrigin(null), reply.offset(), reply.firstInheritingStreamId(), handoff));
    } else if (query.queryId() < nextQueryId) {
      latestReplies.merge(
          query.source(),
          reply,
          (known, _) -> known.query().queryId() < query.queryId() ? reply : known);
    }
  }
}
