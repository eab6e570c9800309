package io.onelog.tiering.keys;

import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.loop.BudgetedJob;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.Replica;
import io.onelog.replication.ReplicaManager;
import io.onelog.replication.remote.CandidateSpans;
import io.onelog.replication.remote.RecordQuery;
import io.onelog.stream.record.Decompressor;
import io.onelog.tiering.format.BlockKeys;
import io.onelog.tiering.layout.ShardDirectory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Indexes the committed records of one loop's replicas by key and time, followers included, and
 * searches both tiers. It runs on a timer, so a commit does nothing for it.
 */
public final class KeyIndexer {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(250);
  private static final Duration FAILURE_BACKOFF = Duration.ofSeconds(10);
  private static final int MAX_READS_IN_FLIGHT = 4;

  /** The live ranges of a loop together hold the keys of at most this many files. */
  private static final int MAX_LIVE_FILE_COUNT = 16;

  private final EventLoop loop;
  private final VersionGate versionGate;
  private final KeyIndexConfig config;
  private final KeyIndexFiles files;
  private final ReplicaManager replicas;
  private final MetadataView metadataView;
  private final KeyExtractor extractor;
  private final GapFiller gapFiller;
  private final BudgetedJob job;
  private final Map<ShardId, ShardKeyIndex> indexes = new LinkedHashMap<>();
  private final Queue<ShardKeyIndex> dueIndexes = new ArrayDeque<>();

  /** The indexes whose read is in flight, or has failed recently. */
  private final Set<ShardKeyIndex> busyIndexes = new HashSet<>();

  private int readsInFlight;

  /** Starts indexing on the loop of {@code environment}. */
  public KeyIndexer(
      Environment environment,
      KeyIndexConfig config,
      KeyIndexFiles files,
      ReplicaManager replicas,
      MetadataView metadataView,
      Supplier<Decompressor> decompressors) {
    this.loop = environment.loop();
    this.versionGate = environment.getVersionGate();
    this.config = config;
    this.files = files;
    this.replicas = replicas;
    this.metadataView = metadataView;
    extractor = new KeyExtractor(loop, files, config.blockBytes(), decompressors);
    gapFiller = new GapFiller(config, extractor, indexes.values());
    job = new BudgetedJob(loop, this::indexNextShard);
    if (config.rangeKeyCount() > 0) {
      loop.schedulePeriodic(TICK_INTERVAL, this::onTick);
    }
  }

  /**
   * Runs one step of a search from {@code fromOffset}, which must be a visible offset of {@code
   * replica}. {@code callback} may run during the call, and gets null if the store cannot be read.
   */
  public void findSpans(
      Replica replica,
      RecordQuery query,
      long fromOffset,
      Consumer<@Nullable CandidateSpans> callback) {
    ShardKeyIndex index = indexes.get(replica.getShardId());
    if (fromOffset < replica.getLogStartOffset()) {
      // Compacted copies have no index.
      callback.accept(CandidateSpans.ofUnindexed(fromOffset, replica.getLogStartOffset()));
    } else if (fromOffset < replica.getLocalStartOffset()) {
      replica.findRemoteSpans(query, fromOffset, callback);
    } else if (index != null && index.getReplica().equals(replica)) {
      index.findSpans(query, fromOffset, callback);
    } else {
      callback.accept(CandidateSpans.ofUnindexed(fromOffset, replica.getCommitOffset()));
    }
  }

  private void onTick() {
    if (dueIndexes.isEmpty() && versionGate.isActive(ClusterVersion.V3)) {
      indexes.values().removeIf(index -> isRemoved(index.getReplica()));
      replicas.getReplicas().forEach(this::addIndexIfMissing);
      dueIndexes.addAll(indexes.values());
      gapFiller.onTick();
    }
    job.runSteps();
  }

  private boolean isRemoved(Replica replica) {
    return !replica.equals(replicas.getReplica(replica.getShardId()));
  }

  private void addIndexIfMissing(Replica replica) {
    ShardId shardId = replica.getShardId();
    if (indexes.containsKey(shardId) || !replica.canServeReads()) {
      return;
    }
    StreamInfo stream = metadataView.getMetadata().getStream(shardId.streamId());
    ShardDirectory directory = ShardDirectory.find(metadataView.getMetadata(), shardId);
    if (stream != null && !stream.isInternal() && directory != null) {
      indexes.put(shardId, new ShardKeyIndex(loop, files, replica, directory));
    }
  }

  private boolean indexNextShard() {
    if (dueIndexes.isEmpty() || readsInFlight == MAX_READS_IN_FLIGHT) {
      return false;
    }
    ShardKeyIndex index = dueIndexes.remove();
    OpenRange live = busyIndexes.contains(index) ? null : index.validateRanges();
    long commitOffset = index.getReplica().getCommitOffset();
    if (live == null || live.getEndOffset() >= commitOffset) {
      return true;
    }
    long lagCount = commitOffset - live.getEndOffset();
    List<BlockKeys> cached = extractor.readCachedKeys(index.getReplica(), live.getEndOffset());
    if (cached != null && !cached.isEmpty()) {
      addBlocks(index, live, cached);
    } else if (cached == null && lagCount > 2L * config.rangeKeyCount()) {
      index.restartLiveRange(commitOffset);
    } else if (cached != null || lagCount >= config.getMinDiskReadLength()) {
      startRead(index, live, commitOffset);
    }
    return true;
  }

  private void startRead(ShardKeyIndex index, OpenRange live, long commitOffset) {
    readsInFlight++;
    busyIndexes.add(index);
    extractor.readKeys(
        index.getReplica(),
        live.getEndOffset(),
        commitOffset,
        blocks -> {
          readsInFlight--;
          if (blocks == null) {
            loop.schedule(FAILURE_BACKOFF, () -> busyIndexes.remove(index));
          } else {
            busyIndexes.remove(index);
            if (live.equals(index.validateRanges())) {
              addBlocks(index, live, blocks);
            }
          }
          job.scheduleSteps();
        });
  }

  private void addBlocks(ShardKeyIndex index, OpenRange live, List<BlockKeys> blocks) {
    int sizeBytes = 0;
    for (BlockKeys block : blocks) {
      sizeBytes += block.getEntryBytes();
      live.addBlock(block, config.blockBytes());
    }
    int maxKeyCount =
        Math.clamp(
            (long) config.rangeKeyCount() * MAX_LIVE_FILE_COUNT / Math.max(1, indexes.size()),
            config.getMinDiskReadLength(),
            config.rangeKeyCount());
    if (live.isFull(maxKeyCount) && index.isValid(live)) {
      loop.getWorkBudget().exhaust();
      index.restartLiveRange(live.getEndOffset());
    }
    // A shard that has nearly caught up waits for the next tick.
    if (sizeBytes > config.blockBytes() / 2 || loop.getWorkBudget().isExhausted()) {
      dueIndexes.add(index);
    }
  }
}
