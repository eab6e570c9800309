package io.onelog.session.server.shard.connection;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.ShardInfo;
import io.onelog.session.protocol.SessionEvent;
import io.onelog.session.server.shard.SessionShardContext;
import java.util.Collection;

/**
 * Tells gateways which streams the leader knows. A connection publishes only to those, and its
 * successor uses the catch-all stream only once its gateway knows them too. See
 * journal/2721-streams-known-to-the-session-shard.md.
 */
public final class StreamAnnouncer {
  private final SessionShardContext context;
  private final ShardId shardId;
  private final int leaderEpoch;
  private final Collection<GatewayChannel> channels;

  /** It is 0 before the first announcement. */
  private int nextStreamId;

  /** {@code channels} is a view of the open ones. */
  public StreamAnnouncer(
      SessionShardContext context,
      ShardId shardId,
      int leaderEpoch,
      Collection<GatewayChannel> channels) {
    this.context = context;
    this.shardId = shardId;
    this.leaderEpoch = leaderEpoch;
    this.channels = channels;
    announceChanges();
  }

  public void onChannelOpened(GatewayChannel channel) {
    if (nextStreamId > 0) {
      channel.sendEvent(new SessionEvent.StreamsKnown(nextStreamId));
    }
  }

  /** Only an image that has this leader precedes the election of every later one. */
  public void announceChanges() {
    ClusterMetadata metadata = context.metadataView().getMetadata();
    if (metadata.getNextStreamId() == nextStreamId
        || !context.versionGate().isActive(ClusterVersion.V4)) {
      return;
    }
    ShardInfo shard = metadata.getShard(shardId);
    if (shard != null && shard.leaderEpoch() == leaderEpoch) {
      nextStreamId = metadata.getNextStreamId();
      channels.forEach(this::onChannelOpened);
    }
  }
}
