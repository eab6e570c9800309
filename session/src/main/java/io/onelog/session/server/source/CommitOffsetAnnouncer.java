package io.onelog.session.server.source;

import io.onelog.core.ShardId;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.Replica;
import io.onelog.replication.ReplicaManager;
import io.onelog.session.server.protocol.CommitOffsets;
import io.onelog.transport.Messenger;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Sends {@link CommitOffsets} to the shard loops that may lead a session shard. A lost message
 * costs only precision.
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
      if (replica.getShardId().streamId() != StreamInfo.SESSION_STREAM_ID
          && replica.canServeReads()
          && !position.equals(announcedOffsets.put(replica.getShardId(), position))) {
        changed.put(replica.getShardId(), position);
      }
    }

    StreamInfo sessionStream = metadataView.getMetadata().getSessionStream();
    if (sessionStream != null && !changed.isEmpty()) {
      CommitOffsets message = new CommitOffsets(changed);
      IntStream.range(0, sessionStream.getShardCount())
          .boxed()
          .flatMap(
              index ->
                  sessionStream.shards().get(index).replicas().stream()
                      .map(
                          nodeId ->
                              messenger.getShardEndpoint(
                                  nodeId, new ShardId(sessionStream.id(), index))))
          .distinct()
          .forEach(endpoint -> messenger.send(endpoint, message));
    }
  }
}
