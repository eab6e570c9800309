package io.onelog.session.server.source;

import io.onelog.core.ShardId;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.StreamKind;
import io.onelog.replication.Replica;
import io.onelog.replication.ReplicaManager;
import io.onelog.session.server.protocol.CommitOffsets;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Sends {@link CommitOffsets} to the nodes that may lead a session shard: to this loop's
 * counterpart there, which shares them with the other loops. A lost message costs only precision.
 */
public final class CommitOffsetAnnouncer {
  private final Messenger messenger;
  private final MetadataView metadataView;
  private final ReplicaManager replicas;
  private final Map<ShardId, CommitOffsets.Position> announcedOffsets = new HashMap<>();
  private long roundCount;

  /** Creates an announcer of the stream shards in {@code replicas}. */
  public CommitOffsetAnnouncer(
      Messenger messenger, MetadataView metadataView, ReplicaManager replicas) {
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
    for (Replica replica : replicas.getReplicas()) {
      CommitOffsets.Position position =
          new CommitOffsets.Position(replica.getLeaderEpoch(), replica.getCommitOffset());
      if (!StreamKind.fromStreamId(replica.getShardId().streamId()).isInternal()
          && replica.canServeReads()
          && !position.equals(announcedOffsets.put(replica.getShardId(), position))) {
        changed.put(replica.getShardId(), position);
      }
    }

    StreamInfo sessionStream = metadataView.getMetadata().getSessionStream();
    if (sessionStream != null && !changed.isEmpty()) {
      CommitOffsets message = new CommitOffsets(changed);
      int instance = messenger.getLocalEndpoint().instance();
      sessionStream.shards().stream()
          .flatMap(shard -> shard.replicas().stream())
          .distinct()
          .forEach(nodeId -> messenger.send(new Endpoint(nodeId, instance), message));
    }
  }
}
