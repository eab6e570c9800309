package io.onelog.mqtt;

import io.onelog.core.ShardId;
import io.onelog.session.ClientState;
import io.onelog.session.ConnectOptions;
import io.onelog.session.Delivery;
import io.onelog.session.EndReason;
import io.onelog.session.SessionHandle;
import io.onelog.session.SessionInfo;
import io.onelog.session.SessionListener;
import io.onelog.session.SubscribeResult;
import io.onelog.session.Subscription;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/** Records the calls of one connection, and completes its requests when the test says so. */
final class FakeSession implements SessionHandle {
  static final long SESSION_ID = 70;
  static final long CONNECTION_EPOCH = 80;

  final ConnectOptions options;
  final SessionListener listener;
  final ClientState initialClientState;
  final List<String> calls = new ArrayList<>();
  final Queue<Runnable> pendingRequests = new ArrayDeque<>();
  boolean isWritable = true;
  boolean hasNoLocalSubscription;
  boolean hasOpenDelivery;
  int progressCount;
  boolean arePublishesHeld;
  int knownNextStreamId = Integer.MAX_VALUE;
  int inheritedNextStreamId;
  List<String> dueWillTopics = List.of();
  private boolean isDisconnected;

  FakeSession(ConnectOptions options, SessionListener listener) {
    this.options = options;
    this.listener = listener;
    this.initialClientState = listener.pollClientState();
  }

  /** Establishes the connection. The session is present if it has {@code usedShards}. */
  void accept(ShardId... usedShards) {
    if (listener.refuseIfPaused()) {
      return;
    }
    listener.onConnected(
        new SessionInfo(
            usedShards.length > 0,
            SESSION_ID,
            CONNECTION_EPOCH,
            Math.min(options.expirySeconds(), 3600),
            List.of(usedShards)));
  }

  void deliver(int packetId, int qos, int payloadBytes) {
    deliver(packetId, qos, payloadBytes, false);
  }

  void deliver(int packetId, int qos, int payloadBytes, boolean isDuplicate) {
    MqttMessage message =
        new MqttMessage("command", qos, false, new byte[payloadBytes], MessageProperties.NONE);
    listener.onDeliver(new Delivery(packetId, qos, isDuplicate, false, List.of(), message));
  }

  void deliver(String topic, int payloadBytes) {
    listener.onDeliver(
        new Delivery(
            0,
            0,
            false,
            false,
            List.of(),
            new MqttMessage(topic, 0, false, new byte[payloadBytes], MessageProperties.NONE)));
  }

  void completeRequest() {
    pendingRequests.remove().run();
  }

  @Override
  public void subscribe(
      List<Subscription> subscriptions, Consumer<List<SubscribeResult>> callback) {
    List<SubscribeResult> results =
        subscriptions.stream()
            .map(
                subscription ->
                    subscription.filter().equals("refused")
                        ? SubscribeResult.QUOTA_EXCEEDED
                        : SubscribeResult.GRANTED)
            .toList();
    pendingRequests.add(() -> callback.accept(results));
  }

  @Override
  public void unsubscribe(List<String> filters, Consumer<List<Boolean>> callback) {
    List<Boolean> results = filters.stream().map(filter -> !filter.equals("unknown")).toList();
    pendingRequests.add(() -> callback.accept(results));
  }

  @Override
  public void useShard(ShardId shard, Runnable callback) {
    calls.add("useShard " + (char) shard.index());
    pendingRequests.add(callback);
  }

  @Override
  public void reopenShards() {
    calls.add("reopenShards");
  }

  @Override
  public void acknowledge(int packetId) {
    calls.add("acknowledge " + packetId);
  }

  @Override
  public void markReceived(int packetId) {
    calls.add("markReceived " + packetId);
  }

  @Override
  public void reject(int packetId, int qos, int reasonCode) {
    calls.add("reject " + packetId + " qos=" + qos + " code=" + reasonCode);
  }

  @Override
  public void complete(int packetId) {
    calls.add("complete " + packetId);
  }

  @Override
  public void discard(Delivery delivery) {
    calls.add("discard " + delivery.packetId());
  }

  @Override
  public void setWritable(boolean writable) {
    isWritable = writable;
  }

  @Override
  public boolean hasNoLocalSubscription() {
    return hasNoLocalSubscription;
  }

  @Override
  public long getOwnershipEpoch() {
    return CONNECTION_EPOCH;
  }

  @Override
  public boolean isStreamKnownToShard(int streamId) {
    return streamId < knownNextStreamId;
  }

  @Override
  public int getInheritedNextStreamId() {
    return inheritedNextStreamId;
  }

  @Override
  public boolean arePublishesHeld() {
    return arePublishesHeld;
  }

  @Override
  public List<String> getDueWillTopics() {
    return dueWillTopics;
  }

  @Override
  public void disconnect(boolean publishWill, long expirySeconds) {
    if (!isDisconnected) {
      isDisconnected = true;
      calls.add("disconnect will=" + publishWill + " expiry=" + expirySeconds);
    }
  }

  @Override
  public void abort(EndReason reason) {
    disconnect(true, KEEP_EXPIRY);
  }

  @Override
  public void release() {
    if (!isDisconnected) {
      isDisconnected = true;
      calls.add("release");
    }
  }

  @Override
  public boolean hasOpenDelivery() {
    return hasOpenDelivery;
  }

  @Override
  public void onProgress() {
    progressCount++;
  }
}
