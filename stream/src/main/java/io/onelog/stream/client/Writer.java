package io.onelog.stream.client;

import io.onelog.core.ShardId;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** One epoch of an idempotent writer: its channels, one per shard, and their shared byte limit. */
final class Writer {
  /** The epoch of an endpoint's writer until its node has registered. */
  static final long UNKNOWN_EPOCH = 0;

  private final WriteDispatcher dispatcher;
  private final long id;
  private final Long2ObjectHashMap<Channel> channels = new Long2ObjectHashMap<>();
  private long epoch;
  private long bufferedBytes;
  private boolean isCancelled;

  Writer(WriteDispatcher dispatcher, long id, long epoch) {
    this.dispatcher = dispatcher;
    this.id = id;
    this.epoch = epoch;
  }

  long getId() {
    return id;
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
    Channel channel = findChannel(shard);
    if (channel == null) {
      channel = new Channel(dispatcher, this, shard);
      channels.put(shard.toLong(), channel);
    }
    return channel;
  }

  @Nullable Channel findChannel(ShardId shard) {
    return channels.get(shard.toLong());
  }

  void removeChannel(ShardId shard) {
    channels.remove(shard.toLong());
  }

  List<Channel> copyChannels() {
    return new ArrayList<>(channels.values());
  }

  long getBufferedBytes() {
    return bufferedBytes;
  }

  void addBufferedBytes(int deltaBytes) {
    bufferedBytes += deltaBytes;
  }

  /** Returns whether a channel that holds {@code channelBytes} may take another publish. */
  boolean allowsGrowth(int channelBytes) {
    PublishConfig config = dispatcher.getConfig();
    return channelBytes < config.maxShardBufferBytes()
        && (bufferedBytes < config.maxBufferBytes()
            || (long) channelBytes * channels.size() < config.maxBufferBytes());
  }

  boolean isCancelled() {
    return isCancelled;
  }

  void cancel() {
    isCancelled = true;
    channels.values().forEach(Channel::close);
    channels.clear();
  }
}
