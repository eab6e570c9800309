package io.onelog.stream.server.shard;

import io.onelog.core.codec.ProtocolConstant;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.MetadataView;
import io.onelog.stream.mapping.TopicResolver;
import io.onelog.stream.protocol.ShardBatch;
import java.time.Duration;

/**
 * Finds the publishes that a gateway has sent to the catch-all stream because its metadata lacked
 * their topic's stream.
 */
final class MisroutedPublishDetector {
  /** For this long after a stream's creation, a live gateway's publishes count as in flight. */
  @ProtocolConstant private static final Duration GRACE_PERIOD = Duration.ofSeconds(1);

  private final MetadataView view;
  private final TopicResolver resolver;

  /** The grace period of every lower stream id has ended. */
  private int firstRecentStreamId;

  private int nextStreamId;

  MisroutedPublishDetector(EventLoop loop, MetadataView view, TopicResolver resolver) {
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

  /** Checks the current publish of a gateway's {@code batch} for a catch-all shard. */
  boolean isMisrouted(ShardBatch batch) {
    int streamId = resolver.findOwnerOfCatchAllKey(batch.readRecordKey());
    return streamId != TopicResolver.NO_STREAM
        && (streamId < firstRecentStreamId || !view.getMetadata().isAlive(batch.getWriterNodeId()));
  }
}
