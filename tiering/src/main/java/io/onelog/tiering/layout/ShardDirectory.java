package io.onelog.tiering.layout;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.remote.RemoteRange;
import java.util.Locale;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one shard's objects, which sort by end offset.
 *
 * <pre>
 * streams/ID-UUID/SHARD-GENERATION/END_OFFSET-BASE_OFFSET-LAST_INDEX-LAST_EPOCH-WRITER_EPOCH-SEQUENCE.range
 * streams/ID-UUID/SHARD-GENERATION/END_OFFSET-BASE_OFFSET-LAST_INDEX-LAST_EPOCH-WRITER_EPOCH-SEQUENCE.manifest
 * </pre>
 *
 * @param shardId has the stream's {@linkplain StreamInfo#getOriginalId original id}
 */
public record ShardDirectory(ShardId shardId, UUID streamUuid, int logGeneration) {
  public static final String STREAMS_PREFIX = "streams/";

  /** Returns null if {@code metadata} lacks the shard. */
  public static @Nullable ShardDirectory find(ClusterMetadata metadata, ShardId shardId) {
    StreamInfo stream = metadata.getStoredStream(shardId.streamId());
    ShardInfo shard = stream == null ? null : stream.getShard(shardId.index());
    return stream == null || shard == null
        ? null
        : new ShardDirectory(
            new ShardId(stream.getOriginalId(), shardId.index()),
            stream.uuid(),
            shard.logGeneration());
  }

  /** Returns {@code ID-UUID/}. */
  public String getStreamDirectory() {
    return shardId.streamId() + "-" + streamUuid + "/";
  }

  public String getPrefix() {
    return STREAMS_PREFIX + getStreamDirectory() + shardId.index() + "-" + logGeneration + "/";
  }

  /** Returns a lower bound of the keys of the objects that end at or after {@code endOffset}. */
  public String getFirstKey(long endOffset) {
    return getPrefix() + String.format(Locale.ROOT, "%019d", endOffset);
  }

  public String getKey(RemoteRange range) {
    return getPrefix() + ObjectName.fromRange(range).format();
  }
}
