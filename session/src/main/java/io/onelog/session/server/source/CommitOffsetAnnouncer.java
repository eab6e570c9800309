package io.onelog.session.server.source;

import io.onelog.core.ShardId;
import io.onelog.core.time.ClusterClock;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.Replica;
import io.onelog.replication.ReplicaManager;
import io.onelog.session.server.protocol.CommitOffsets;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Sends {@link CommitOffsets} to the nodes that may lead a session shard. A lost message costs only
 * precision.
 */
public final class CommitOffsetAnnouncer {
  private record Announcement(CommitOffsets.Position position, boolean isLeader) {}

  private final Messenger messenger;
  private final MetadataView metadataView;
  private final ReplicaManager replicas;
  private final Map<ShardId, Announcement> announcedOffsets = new HashMap<>();
  private final ClusterClock clock;
  private long roundCount;

  /** Creates an announcer of the stream shards in {@code replicas}. */
  public CommitOffsetAnnouncer(
      Messenger messenger, MetadataView metadataView, ReplicaManager replicas, ClusterClock clock) {
    this.clock = clock;
    this.messenger = messenger;
    this.metadataView = metadataView;
    this.replicas = replicas;
  }

  /** Runs one round. */
  public void announceOffsets() {
    if (roundCount++ % CommitOffsets.ROUNDS_PER_REPETITION == 0) {
      announcedOffsets.clear();
    }
    Map<ShardId, CommitOffsets.Position> changed = new LinkedHashMap<>();
    List<ShardId> ledShards = new ArrayList<>();
    for (Replica replica : replicas.getReplicas()) {
      CommitOffsets.Position position =
          new CommitOffsets.Position(replica.getLeaderEpoch(), replica.getCommitOffset());
      Announcement announcement = new Announcement(position, replica.isLeader());
      if (replica.canServeReads()
          && !announcement.equals(announcedOffsets.put(replica.getShardId(), announcement))) {
        changed.put(replica.getShardId(), position);
        if (replica.isLeader()) {
          ledShards.add(replica.getShardId());
        }
      }
    }

    StreamInfo sessionStream = metadataView.getMetadata().getSessionStream();
    if (sessionStream != null && !changed.isEmpty()) {
      CommitOffsets message = new CommitOffsets(changed, ledShards, clock.getMonotonicMillis());
      sessionStream.shards().stream()
          .flatMap(shard -> shard.replicas().stream())
          .distinct()
          .forEach(nodeId -> messenger.send(Endpoint.ofNode(nodeId), message));
    }
  }
}
