package io.onelog.session;

import io.onelog.core.ShardId;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * One connection's access to its session. Only the methods that end it may be called before {@link
 * SessionListener#onConnected}. After {@link #disconnect} or {@link SessionListener#onClosed}, no
 * method sends a request and no callback runs, except that {@link #disconnect} can still discard
 * the will after a takeover.
 *
 * <p>Calls that take a callback are executed one at a time, in order; the caller bounds how many it
 * queues. Acknowledgments of packet ids that are not in flight are ignored.
 */
public interface SessionHandle {
  /** The {@code expirySeconds} of {@link #disconnect} that keeps the interval given at connect. */
  long KEEP_EXPIRY = -1;

  /**
   * The longest time for which {@link PendingWork} makes others wait. A displaced connection's will
   * waits longer while unhandled input may hold a DISCONNECT, which the listener must bound.
   */
  Duration MAX_DRAIN_TIME = Duration.ofSeconds(5);

  /**
   * Adds or replaces subscriptions, whose filters the caller has validated. A subscription gets no
   * message acknowledged before this call, and every message published after the callback.
   *
   * @param callback receives one result per subscription once the change is committed
   */
  void subscribe(List<Subscription> subscriptions, Consumer<List<SubscribeResult>> callback);

  /**
   * Removes subscriptions. Messages that are already in the inbox are still delivered.
   *
   * @param callback receives, per filter, whether a subscription existed
   */
  void unsubscribe(List<String> filters, Consumer<List<Boolean>> callback);

  /**
   * Records that the session holds QoS 2 state in {@code shard}, and opens that state there. It
   * must complete before the session's first QoS 2 append to the shard.
   */
  void useShard(ShardId shard, Runnable callback);

  /**
   * Opens the session again in its used shards, for its later connections. It follows a fenced
   * write, because a shard that has lost entries may no longer know the session.
   */
  void reopenShards();

  /** Reports a successful PUBACK. */
  void acknowledge(int packetId);

  /**
   * Reports a successful PUBREC. {@link SessionListener#onRelease} follows. An unknown {@code
   * packetId} gets no PUBREL: it may belong to a delivery that is about to be repeated, which the
   * device would then take for a new message.
   */
  void markReceived(int packetId);

  /**
   * Reports a PUBACK ({@code qos} 1) or a PUBREC (2) with a failure code, which ends the exchange.
   */
  void reject(int packetId, int qos, int reasonCode);

  /** Reports a PUBCOMP. */
  void complete(int packetId);

  /**
   * Ends a QoS 1 or 2 delivery that was not sent, because it exceeds the device's packet size. A
   * QoS 2 resend continues with PUBREL.
   */
  void discard(Delivery delivery);

  /** Pauses or resumes deliveries. Those already on their way to the gateway still arrive. */
  void setWritable(boolean writable);

  /**
   * Returns whether the session has a no-local subscription. If so, the connection's publishes must
   * carry its session id as their {@code publisherId}, or they are delivered back to it.
   */
  boolean hasNoLocalSubscription();

  /**
   * Returns the latest epoch of the session shard at which the connection is known to have owned
   * the session.
   */
  long getOwnershipEpoch();

  /**
   * Returns whether writes to stream shards must wait for {@link
   * SessionListener#onPublishesResumed}, because an earlier connection's publishes or will are not
   * committed yet.
   */
  boolean arePublishesHeld();

  /**
   * Returns the topics of the earlier connections' wills that outlast {@link #arePublishesHeld}.
   * Publishes to their shards must wait for {@link SessionListener#onPublishesResumed}.
   */
  List<String> getDueWillTopics();

  /**
   * Returns whether the session shard knows {@code streamId}. A publish there must wait for that,
   * or the next connection could put a later one into the catch-all stream.
   */
  boolean isStreamKnownToShard(int streamId);

  /**
   * Returns an id above every stream that earlier connections have published to. A publish to the
   * catch-all stream must wait until the gateway knows those streams.
   */
  int getInheritedNextStreamId();

  /**
   * Ends the connection after a DISCONNECT.
   *
   * @param publishWill false after a normal DISCONNECT, which discards the will
   * @param expirySeconds the new session expiry interval, or {@link #KEEP_EXPIRY}
   */
  void disconnect(boolean publishWill, long expirySeconds);

  /** Ends the connection without a DISCONNECT, so that its will applies, even before CONNACK. */
  void abort(EndReason reason);

  /**
   * Ends the connection because the gateway is stopping. A will is treated as after the loss of the
   * gateway: it is published unless the device connects again within the grace period.
   */
  void release();

  /** Returns whether a QoS 1 or 2 delivery has been sent and is not complete. */
  boolean hasOpenDelivery();

  /** The result of {@link SessionListener#watchPendingWork} may have changed. */
  void onProgress();
}
