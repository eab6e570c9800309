package io.onelog.replication.node;

import io.onelog.core.ShardId;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.remote.RemoteStore;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the replicas of restored shards closed, and so from voting, until they hold their backups.
 */
final class PendingRestores {
  private static final Logger LOGGER = LoggerFactory.getLogger(PendingRestores.class);
  private static final int MAX_LOAD_COUNT = 8;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final ReplicationContext context;
  private final Consumer<ShardId> openReplica;
  private final SequencedSet<ShardId> waitingShardIds = new LinkedHashSet<>();
  private final Set<ShardId> loadingShardIds = new HashSet<>();
  private final Set<ShardId> loadedShardIds = new HashSet<>();
  private boolean hasReportedMissingStore;

  /** {@code openReplica} must call {@link #deferOpening} again. */
  PendingRestores(ReplicationContext context, Consumer<ShardId> openReplica) {
    this.context = context;
    this.openReplica = openReplica;
  }

  /** Returns whether the replica of {@code shardId} must stay closed for now. */
  boolean deferOpening(ShardId shardId, ShardInfo shard) {
    if (loadingShardIds.contains(shardId)) {
      return true;
    }
    if (loadedShardIds.remove(shardId) || !needsBackup(shard)) {
      waitingShardIds.remove(shardId);
      return false;
    }
    // A damaged store marks only the logs that exist before the last replica is opened.
    context.getStore().openLog(shardId.toLogId(shard.logGeneration()));
    waitingShardIds.add(shardId);
    startLoads();
    return true;
  }

  private boolean needsBackup(@Nullable ShardInfo shard) {
    return shard != null && shard.awaitsBackup() && shard.isIntactIsrMember(context.getNodeId());
  }

  private void startLoads() {
    RemoteStore store = context.getRemoteStore();
    if (store == null) {
      if (!hasReportedMissingStore) {
        LOGGER.error(
            "Cannot restore shardId={}, because this node has no object_store.url",
            waitingShardIds.getFirst());
      }
      hasReportedMissingStore = true;
      return;
    }
    for (ShardId shardId = pollLoadableShard(); shardId != null; shardId = pollLoadableShard()) {
      startLoad(store, shardId);
    }
  }

  /** A load holds several copies of its snapshot, so a loop loads one session shard at a time. */
  private @Nullable ShardId pollLoadableShard() {
    if (loadingShardIds.size() >= MAX_LOAD_COUNT) {
      return null;
    }
    boolean isLoadingSessions = loadingShardIds.stream().anyMatch(PendingRestores::holdsSessions);
    for (ShardId shardId : waitingShardIds) {
      if (!isLoadingSessions || !holdsSessions(shardId)) {
        waitingShardIds.remove(shardId);
        return shardId;
      }
    }
    return null;
  }

  private static boolean holdsSessions(ShardId shardId) {
    return shardId.streamId() == StreamInfo.SESSION_STREAM_ID;
  }

  private void startLoad(RemoteStore store, ShardId shardId) {
    loadingShardIds.add(shardId);
    ShardInfo shard = context.getMetadata().getShard(shardId);
    if (shard != null && needsBackup(shard)) {
      store
          .backups()
          .loadBackup(
              shardId,
              context.getStore().openLog(shardId.toLogId(shard.logGeneration())),
              () -> needsBackup(context.getMetadata().getShard(shardId)),
              isLoaded ->
                  context
                      .getLoop()
                      .schedule(
                          isLoaded ? Duration.ZERO : RETRY_DELAY,
                          () -> endLoad(shardId, isLoaded)));
    } else {
      context.getLoop().execute(() -> endLoad(shardId, false));
    }
  }

  private void endLoad(ShardId shardId, boolean isLoaded) {
    loadingShardIds.remove(shardId);
    if (isLoaded) {
      loadedShardIds.add(shardId);
    }
    openReplica.accept(shardId);
    startLoads();
  }
}
