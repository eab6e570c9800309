package io.onelog.mqtt;

import io.onelog.core.ShardId;
import io.onelog.stream.client.PublishClient;
import io.onelog.stream.client.PublishListener;
import io.onelog.stream.client.PublishOutcome;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.stream.mapping.Publication;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Records writes and leaves their completion to the test. A topic's first letter is its shard. */
final class FakePublishClient implements PublishClient {
  /** An append, or a release if {@code message} is null. */
  record Write(
      ShardId shard,
      @Nullable MqttMessage message,
      long sessionId,
      long connectionEpoch,
      int packetId,
      PublishListener listener,
      int token) {
    void commit() {
      complete(PublishOutcome.COMMITTED);
    }

    void complete(PublishOutcome outcome) {
      listener.onComplete(token, outcome);
    }
  }

  final List<Write> writes = new ArrayList<>();
  final List<Long> publishAgesNanos = new ArrayList<>();
  final List<Write> probes = new ArrayList<>();

  /** Their {@code packetId} is the known count. */
  final List<Write> countProbes = new ArrayList<>();

  final Set<ShardId> olderShards = new HashSet<>();
  final Set<ShardId> fullShards = new HashSet<>();
  int sharedCapacityBytes = Integer.MAX_VALUE;
  boolean hasStreams = true;

  /** The newest stream, which has every topic. */
  boolean isCatchAll;

  int deletedStreamCount;

  int streamId = 1;

  Runnable onNextPublish = () -> {};
  int maxPayloadBytes = Integer.MAX_VALUE;
  final List<Runnable> capacityCallbacks = new ArrayList<>();

  static ShardId getShard(String topic) {
    return new ShardId(1, topic.charAt(0));
  }

  List<String> getTopics() {
    return writes.stream()
        .filter(write -> write.message() != null)
        .map(write -> write.message().topic())
        .toList();
  }

  void restoreCapacity() {
    fullShards.clear();
    sharedCapacityBytes = Integer.MAX_VALUE;
    List<Runnable> callbacks = List.copyOf(capacityCallbacks);
    capacityCallbacks.clear();
    callbacks.forEach(Runnable::run);
  }

  private int committedCount;

  /** Commits the writes that no earlier call has committed. */
  void commitAll() {
    for (int endIndex = writes.size(); committedCount < endIndex; ) {
      writes.get(committedCount++).commit();
    }
  }

  @Override
  public @Nullable ShardId resolve(Publication publication) {
    return hasStreams
        ? new ShardId(streamId, getShard(publication.getTopic().toString()).index())
        : null;
  }

  @Override
  public boolean hasCapacity(ShardId shard) {
    return !fullShards.contains(shard);
  }

  @Override
  public void awaitCapacity(ShardId shard, Runnable callback) {
    capacityCallbacks.add(callback);
  }

  @Override
  public boolean hasSharedCapacity(int sizeBytes) {
    return sizeBytes <= sharedCapacityBytes;
  }

  @Override
  public void awaitSharedCapacity(Runnable callback) {
    capacityCallbacks.add(callback);
  }

  @Override
  public boolean publish(
      ShardId shard,
      Publication publication,
      long sessionId,
      long connectionEpoch,
      int packetId,
      PublishListener listener,
      int token) {
    publishAgesNanos.add(publication.getAgeNanos());
    onNextPublish.run();
    onNextPublish = () -> {};
    return publication.getPayload().getLength() <= maxPayloadBytes
        && writes.add(
            new Write(
                shard,
                publication.toMessage(),
                sessionId,
                connectionEpoch,
                packetId,
                listener,
                token));
  }

  @Override
  public void release(
      ShardId shard,
      long sessionId,
      long connectionEpoch,
      int packetId,
      PublishListener listener,
      int token) {
    writes.add(new Write(shard, null, sessionId, connectionEpoch, packetId, listener, token));
  }

  @Override
  public boolean mayShareTopic(ShardId shard, ShardId otherShard) {
    return olderShards.contains(otherShard);
  }

  @Override
  public boolean isCatchAll(ShardId shard) {
    return isCatchAll;
  }

  @Override
  public int getDeletedStreamCount() {
    return deletedStreamCount;
  }

  @Override
  public int getNextStreamId() {
    return streamId + 1;
  }

  @Override
  public void probe(
      ShardId shard,
      Publication publication,
      long sessionId,
      long connectionEpoch,
      int packetId,
      PublishListener listener,
      int token) {
    probes.add(new Write(shard, null, sessionId, connectionEpoch, packetId, listener, token));
  }

  @Override
  public void probeHeldCount(
      ShardId shard,
      long sessionId,
      long connectionEpoch,
      int knownCount,
      PublishListener listener) {
    countProbes.add(new Write(shard, null, sessionId, connectionEpoch, knownCount, listener, 0));
  }
}
