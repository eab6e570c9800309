package io.onelog.stream.client;

import io.onelog.core.ShardId;
import io.onelog.core.ShardMap;
import io.onelog.core.codec.VersionGate;
import io.onelog.stream.protocol.ChannelHeader;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** One epoch of an idempotent writer: its channels, one per shard, and their shared byte limit. */
final class Writer {
  /** The epoch of an endpoint's writer until its node has registered. */
  static final long UNKNOWN_EPOCH = 0;

  final ChannelRerouter rerouter;

  private final WriteDispatcher dispatcher;
  private final long id;
  private final ShardMap<Channel> channels = new ShardMap<>();
  private final Queue<Runnable> capacityWaiters = new ArrayDeque<>(0);
  private OperationStore store = new OperationStore();
  private int channelCount;
  private long epoch;

  private boolean isCancelled;

  Writer(WriteDispatcher dispatcher, long id, long epoch) {
    this.dispatcher = dispatcher;
    this.id = id;
    this.epoch = epoch;
    rerouter =
        new ChannelRerouter(
            this, publication -> dispatcher.getPublishClient().resolve(publication));
  }

  long getId() {
    return id;
  }

  boolean isSessionShard() {
    return ChannelHeader.isSessionShardWriter(id);
  }

  VersionGate getVersionGate() {
    return dispatcher.versionGate;
  }

  long getEpoch() {
    return epoch;
  }

  /** Sets an unknown epoch. A known one stays, because sequences are relative to it. */
  void initializeEpoch(long newEpoch) {
    if (epoch == UNKNOWN_EPOCH) {
      epoch = newEpoch;
    }
  }

  Channel getOrCreateChannel(ShardId shard) {
    Channel channel = findChannel(shard.streamId(), shard.index());
    if (channel == null) {
      channel = new Channel(dispatcher, this, store, shard);
      channels.put(shard, channel);
      channelCount++;
    }
    return channel;
  }

  @Nullable Channel findChannel(int streamId, int shardIndex) {
    return channels.get(streamId, shardIndex);
  }

  void removeChannel(ShardId shard) {
    channels.remove(shard);
    channelCount--;
  }

  List<Channel> copyChannels() {
    return channels.copyValues();
  }

  long getBufferedBytes() {
    return store.getSizeBytes();
  }

  long getSubmittedBytes() {
    return store.getTotalBytes();
  }

  void shrinkIfEmpty() {
    store.shrinkIfEmpty();
  }

  /** Returns whether a channel that holds {@code channelBytes} may take another publish. */
  boolean allowsGrowth(int channelBytes) {
    PublishConfig config = dispatcher.getConfig();
    return channelBytes < config.maxShardBufferBytes()
        && (getBufferedBytes() < config.maxBufferBytes()
            || (long) channelBytes * channelCount < config.maxBufferBytes());
  }

  /** One shard alone does not reach this limit, so its stall delays no other shard. */
  boolean hasSharedCapacity(int sizeBytes) {
    PublishConfig config = dispatcher.getConfig();
    return getBufferedBytes() < (long) config.maxBufferBytes() + config.maxRecordBytes()
        || (long) sizeBytes * channelCount < config.maxBufferBytes();
  }

  void addCapacityWaiter(Runnable waiter) {
    capacityWaiters.add(waiter);
  }

  void resumeCapacityWaiters() {
    while (!capacityWaiters.isEmpty() && hasSharedCapacity(Integer.MAX_VALUE)) {
      capacityWaiters.remove().run();
    }
  }

  boolean isCancelled() {
    return isCancelled;
  }

  void cancel() {
    isCancelled = true;
    copyChannels().forEach(Channel::close);
    channels.clear();
    store = new OperationStore();
  }
}
