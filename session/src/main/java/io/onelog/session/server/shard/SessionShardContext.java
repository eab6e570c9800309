package io.onelog.session.server.shard;

import io.onelog.core.codec.VersionGate;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.capacity.StateBudget;
import io.onelog.session.SessionConfig;
import io.onelog.session.server.routing.LogReader;
import io.onelog.session.server.routing.Router;
import io.onelog.session.server.source.CommitOffsetConfirmer;
import io.onelog.session.server.state.SubscriptionIndex;
import io.onelog.stream.client.FenceClient;

/** What all session shards of a shard loop share. */
public record SessionShardContext(
    EventLoop loop,
    VersionGate versionGate,
    SessionConfig config,
    SessionMetrics metrics,
    MetadataView metadataView,
    SessionAccess access,
    SubscriptionIndex subscriptionIndex,
    Router router,
    LogReader logReader,
    CommitOffsetConfirmer offsetConfirmer,
    FenceClientFactory fenceClients,
    StateBudget sessionBudget,
    StateBudget inboxBudget,
    int maxEntryBytes) {

  /** Creates the {@link FenceClient} of one leader epoch of one session shard. */
  @FunctionalInterface
  public interface FenceClientFactory {
    /** Returns a client that has sent nothing yet. */
    FenceClient createFenceClient(int sessionShardIndex, int leaderEpoch);
  }
}
