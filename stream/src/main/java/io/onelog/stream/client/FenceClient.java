package io.onelog.stream.client;

import io.onelog.core.ShardId;
import io.onelog.stream.mapping.Publication;
import java.util.function.Consumer;

/**
 * Creates and removes sessions' QoS 2 state and wills' reservations in stream shards, for one
 * leader epoch of one session shard. Its requests reach a stream shard once each and in order, and
 * are retried until {@link #cancel}. Once a stream shard has accepted a request of a later leader
 * epoch it ignores this client, so a deposed leader cannot recreate a closed session.
 *
 * <p>{@code onDone} runs once the request is committed or the stream is deleted, and never from
 * within the submitting call.
 */
public interface FenceClient {
  /**
   * Opens {@code sessionId} in {@code shard}. An open session keeps its packet ids, and its fence
   * rises to at least {@code connectionEpoch}.
   */
  void openSession(ShardId shard, long sessionId, long connectionEpoch, Runnable onDone);

  /** Removes all state of {@code sessionId} from {@code shard}, if it has any. */
  void closeSession(ShardId shard, long sessionId, Runnable onDone);

  /**
   * Reserves space in {@code shard} for the retained {@code will}, which {@link #getPublishClient}
   * has resolved. {@code callback} gets false if the quota refuses it.
   *
   * @param reservationId not negative
   */
  void reserveWill(ShardId shard, long reservationId, Publication will, Consumer<Boolean> callback);

  /** Ends a reservation of {@link #reserveWill}, if {@code shard} has it. */
  void releaseWill(ShardId shard, long reservationId, Runnable onDone);

  /**
   * Returns a client whose publishes are ordered with this client's requests, and are ignored under
   * the same condition. It must not be used after {@link #cancel}.
   */
  PublishClient getPublishClient();

  /**
   * Stops retrying, drops all callbacks and ignores later requests. Requests that were already sent
   * may still commit.
   */
  void cancel();
}
