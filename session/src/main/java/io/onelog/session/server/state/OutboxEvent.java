package io.onelog.session.server.state;

import static io.onelog.core.codec.ClusterVersion.V3;

import io.onelog.core.ShardId;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.session.EndReason;
import io.onelog.session.protocol.DeliveryResult;
import org.jspecify.annotations.Nullable;

/** An event in the form in which its session shard stores it. Times are cluster times. */
public sealed interface OutboxEvent {
  long timeMs();

  @Since(V3)
  @TypeId(1)
  record Connected(
      long timeMs,
      String clientId,
      long connectionEpoch,
      int gatewayNodeId,
      boolean isSessionPresent)
      implements OutboxEvent {}

  @Since(V3)
  @TypeId(2)
  record Disconnected(long timeMs, String clientId, long connectionEpoch, EndReason reason)
      implements OutboxEvent {}

  /** Names the session's last connection. */
  @Since(V3)
  @TypeId(3)
  record SessionEnded(long timeMs, String clientId, long connectionEpoch) implements OutboxEvent {}

  /**
   * What became of one command for one client.
   *
   * @param mayBeSent whether a connection may have been sent the command before this result
   * @param reasonCode see {@link DeliveryFailure#reasonCode}
   */
  @Since(V3)
  @TypeId(4)
  record Outcome(
      long timeMs,
      String clientId,
      DeliveryResult result,
      boolean mayBeSent,
      int reasonCode,
      CommandReference command)
      implements OutboxEvent {}

  /**
   * The result of those commands of a client, from {@code first} up to {@code endOffset}, that it
   * would have read from the log.
   *
   * @param clientId null for commands that were deleted before their subscribers were known
   * @param filter null if the result applies to all of its subscriptions
   */
  @Since(V3)
  @TypeId(5)
  record RangeOutcome(
      long timeMs,
      @Nullable String clientId,
      DeliveryResult result,
      CommandReference first,
      long endOffset,
      @Nullable String filter)
      implements OutboxEvent {}

  /** A command with {@code key} that has matched no subscription. */
  @Since(V3)
  @TypeId(6)
  record Unmatched(long timeMs, byte @Nullable [] key, CommandReference command)
      implements OutboxEvent {}

  /** Stands for {@code count} events, from {@code firstTimeMs} on, that were not stored. */
  @Since(V3)
  @TypeId(7)
  record Gap(long timeMs, long firstTimeMs, long count) implements OutboxEvent {}

  /**
   * The record that an event is about.
   *
   * @param details null if they have yet to be read from the record
   */
  record CommandReference(
      String streamName, ShardId source, long offset, @Nullable CommandDetails details) {}

  /** What an event repeats of its command. An unknown time or a missing expiry is 0. */
  record CommandDetails(long publishedAtMs, long expiresAtMs, byte @Nullable [] correlationData) {}
}
