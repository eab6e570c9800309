package io.onelog.stream.server.shard;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.ProtocolConstant;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.MetadataView;
import io.onelog.stream.mapping.TopicResolver;
import io.onelog.stream.protocol.OperationStatus;
import io.onelog.stream.protocol.ShardBatch;
import java.time.Duration;

/**
 * Finds the publishes that a gateway has sent to the catch-all stream because its metadata lacked
 * their topic's stream.
 */
final class MisroutedPublishDetector {
  /**
   * Before cluster version 3 a publish cannot follow its topic, so a live gateway's are accepted
   * for this long after a stream's creation.
   */
  @ProtocolConstant private static final Duration GRACE_PERIOD = Duration.ofSeconds(1);

  private final VersionGate versionGate;
  private final MetadataView view;
  private final TopicResolver resolver;

  /** The grace period of every lower stream id has ended. */
  private int firstRecentStreamId;

  private int nextStreamId;

  MisroutedPublishDetector(
      EventLoop loop, VersionGate versionGate, MetadataView view, TopicResolver resolver) {
    this.versionGate = versionGate;
    this.view = view;
    this.resolver = resolver;
    view.addListener(
        image -> {
          int endStreamId = image.getNextStreamId();
          if (endStreamId != nextStreamId) {
            nextStreamId = endStreamId;
            loop.schedule(GRACE_PERIOD, () -> firstRecentStreamId = endStreamId);
          }
        });
  }

  /** Checks the current publish of {@code batch} for a catch-all shard. */
  OperationStatus checkPublish(ShardBatch batch) {
    int streamId = resolver.findOwnerOfCatchAllKey(batch.readRecordKey());
    if (streamId == TopicResolver.NO_STREAM) {
      return OperationStatus.ACCEPTED;
    }
    if (!batch.isFromSessionShard() && !view.getMetadata().isAlive(batch.getWriterNodeId())) {
      return OperationStatus.MISROUTED;
    }
    if (versionGate.isActive(ClusterVersion.V3)) {
      return OperationStatus.TOPIC_MOVED;
    }
    return streamId < firstRecentStreamId && !batch.isFromSessionShard()
        ? OperationStatus.MISROUTED
        : OperationStatus.ACCEPTED;
  }
}
