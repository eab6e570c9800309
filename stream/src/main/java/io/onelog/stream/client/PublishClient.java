package io.onelog.stream.client;

import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.metadata.MetadataView;
import io.onelog.stream.mapping.Publication;
import io.onelog.transport.Messenger;
import org.jspecify.annotations.Nullable;

/**
 * Appends MQTT messages to their shards. Publishes and releases reach a shard once each and in
 * submission order, across any number of leader changes. They are retried without a time limit.
 * When a stream grows, a publish follows its key to the new shard, ahead of later ones.
 *
 * <p>A write names its connection by {@code sessionId} and {@code connectionEpoch}. If the session
 * is open in the shard (see {@link FenceClient}), an older epoch is fenced and a newer epoch raises
 * the fence. A publish with a {@linkplain Publication#setSender sender} is also fenced once a newer
 * connection of its client id has published to the shard, whatever their sessions.
 */
public interface PublishClient {
  /** The {@code sessionId} of a publish that is never fenced. */
  long NO_SESSION = 0;

  /** The {@code packetId} of a publish that the shard does not deduplicate. */
  int NO_PACKET_ID = 0;

  /** Creates the client of a gateway. An endpoint may have only one client per boot. */
  static PublishClient create(
      Environment environment, PublishConfig config, Messenger messenger, MetadataView view) {
    return new WriteDispatcher(environment, config, messenger, view).getPublishClient();
  }

  /**
   * Returns the shard of the topic of {@code publication}, and stores the record key in it. It
   * allocates nothing, and is cheaper than a cache per connection.
   *
   * @return null while no stream covers the topic, which is transient: the cluster has not created
   *     its default streams yet
   */
  @Nullable ShardId resolve(Publication publication);

  /** Returns whether the part of the buffer for {@code shard} has room for another publish. */
  boolean hasCapacity(ShardId shard);

  /** Runs {@code callback} once, never from within this call, when {@code shard} has capacity. */
  void awaitCapacity(ShardId shard, Runnable callback);

  /**
   * Returns whether the buffer that all shards share has room for a publish of {@code sizeBytes}.
   * It always has for one within an equal share per shard, which {@link #hasCapacity} bounds.
   */
  boolean hasSharedCapacity(int sizeBytes);

  /**
   * Runs {@code callback} once, never from within this call, when {@link #hasSharedCapacity} holds
   * for any size.
   */
  void awaitSharedCapacity(Runnable callback);

  /**
   * Copies {@code publication} into the buffer. The caller bounds the buffer by checking {@link
   * #hasCapacity} and {@link #hasSharedCapacity} first.
   *
   * @param shard the result of {@link #resolve} for the current topic of {@code publication}
   * @param packetId the QoS 2 packet id to hold, or {@link #NO_PACKET_ID}. A resend of the message
   *     that holds it appends nothing. An id for a session that is not open in the shard is fenced.
   * @return false, with no later completion, if the record exceeds {@link
   *     PublishConfig#maxRecordBytes} or the limit of a storage node
   */
  boolean publish(
      ShardId shard,
      Publication publication,
      long sessionId,
      long connectionEpoch,
      int packetId,
      PublishListener listener,
      int token);

  /**
   * Releases {@code packetId} in {@code shard}, whether or not it is held there. It needs no
   * capacity. A session that is not open in the shard is fenced.
   */
  void release(
      ShardId shard,
      long sessionId,
      long connectionEpoch,
      int packetId,
      PublishListener listener,
      int token);

  /**
   * Returns whether another gateway, or this one at an earlier time, may have resolved to {@code
   * otherShard} a topic that now resolves to {@code shard}.
   */
  boolean mayShareTopic(ShardId shard, ShardId otherShard);

  /** Returns the lowest stream id that is newer than the metadata of {@link #resolve}. */
  int getNextStreamId();

  /** Returns the number of stream deletions in the metadata of {@link #resolve}. */
  int getDeletedStreamCount();

  boolean isCatchAll(ShardId shard);

  /**
   * Asks whether {@code publication} is a resend of the message that holds {@code packetId} in
   * {@code shard}, and fences older connections there. The outcome is {@link
   * PublishOutcome#PACKET_ID_HELD} if so, and otherwise as for a release.
   */
  void probe(
      ShardId shard,
      Publication publication,
      long sessionId,
      long connectionEpoch,
      int packetId,
      PublishListener listener,
      int token);

  /**
   * As {@link #probe}, but asks whether the session holds more than {@code knownCount} packet ids.
   */
  void probeHeldCount(
      ShardId shard,
      long sessionId,
      long connectionEpoch,
      int knownCount,
      PublishListener listener);
}
