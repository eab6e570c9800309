package io.onelog.stream.server.shard;

import io.onelog.core.codec.WireWriter;
import io.onelog.metadata.capacity.StateBudget;
import io.onelog.replication.Replica;
import java.time.Duration;

/**
 * Bounds the producers that a shard keeps in memory. A producer that may still retry is never
 * expired to make room, because retention may soon delete its archived state. A new producer is
 * slowed down instead, and finally refused.
 */
final class ProducerAdmission {
  /** The default delivery timeout of librdkafka. That of the Java client is 2 minutes. */
  static final Duration MIN_IDLE_TIME = Duration.ofMinutes(5);

  /** Bounds the state changes that one batch adds to its entry. */
  private static final int MAX_EXPIRIES_PER_BATCH = 64;

  /** Bounds the producers that stay in every snapshot after their expiry time. */
  private static final int MAX_SMALL_TABLE_COUNT = 1_024;

  /** The used fraction of the room from which idle producers make room, and new ones are slowed. */
  private static final double CROWDED_RATIO = 0.5;

  /** Below the request timeouts of clients, of which the shortest default is 10 s. */
  private static final long MAX_REPLY_DELAY_MS = 8_000;

  private final StreamShardContext context;
  private final Replica replica;
  private final StreamShardState state;
  private final EntryAppender appender;
  private final StateBudget.Account account;

  ProducerAdmission(
      StreamShardContext context,
      Replica replica,
      StreamShardState state,
      EntryAppender appender,
      StateBudget.Account account) {
    this.context = context;
    this.replica = replica;
    this.state = state;
    this.appender = appender;
    this.account = account;
  }

  /** Expires the producers that are due, and returns whether {@code producerId} may append. */
  boolean admitProducer(long producerId, long loggedTimeMs) {
    ProducerTable producers = state.getProducers();
    boolean needsRoom = !producers.hasProducer(producerId) && isCrowded();
    long expiryMs = context.config().producerExpiry().toMillis();
    long idleMs = needsRoom ? Math.min(expiryMs, MIN_IDLE_TIME.toMillis()) : expiryMs;
    int expiredCount = 0;
    for (; expiredCount < MAX_EXPIRIES_PER_BATCH; expiredCount++) {
      long idleId = producers.findProducerIdleSince(loggedTimeMs - idleMs);
      if (idleId < 0 || idleId == producerId || (needsRoom ? !isCrowded() : isTableSmall())) {
        break;
      }
      expireProducer(idleId);
    }
    if (needsRoom && expiredCount == 0 && !hasRoom()) {
      account.countRefusal();
      return false;
    }
    return true;
  }

  /**
   * Returns the time between the commit of a new producer's first batch and its reply. That slows a
   * loop of short-lived producers to the rate at which they expire, so that others still find room.
   */
  Duration computeFirstReplyDelay(long loggedTimeMs) {
    if (state.getProducers().findProducerIdleSince(loggedTimeMs - MIN_IDLE_TIME.toMillis()) >= 0) {
      return Duration.ZERO;
    }
    double excess = Math.clamp((getUsedRatio() - CROWDED_RATIO) / (1 - CROWDED_RATIO), 0, 1);
    return Duration.ofMillis((long) (excess * excess * MAX_REPLY_DELAY_MS));
  }

  /** Returns whether {@link PinnedBatches} may grow without making the table crowded. */
  boolean hasRoomForPinnedBatch() {
    return getUsedRatio() < CROWDED_RATIO / 2;
  }

  /** Returns false if there is no memory for the producer of {@code node}. */
  boolean restoreProducer(ProducerArchive.Node node, long loggedTimeMs) {
    if (!admitProducer(node.producerId(), loggedTimeMs)) {
      return false;
    }
    WireWriter changes = appender.getOpenEntry().changes();
    if (node.firstSequence() != 0) {
      state.getProducerPart().setFirstSequence(node.producerId(), node.firstSequence(), changes);
    }
    for (ProducerTable.Batch batch : node.batches()) {
      state.getProducerPart().addProducerBatch(batch.withLoggedTime(loggedTimeMs), changes);
    }
    return true;
  }

  /** Moves the producer to the {@link ProducerArchive}, in an entry of its own. */
  private void expireProducer(long producerId) {
    appender.flush();
    WireWriter changes = new WireWriter();

    state
        .getProducerPart()
        .archiveProducer(
            state.getProducers().createArchiveNode(producerId, replica.getLastIndex() + 1),
            changes);
    state
        .getProducerPart()
        .boundUnknownTimestamps(producerId, context.loop().getClock().getTimeMillis(), changes);
    state.getProducerPart().expireProducer(producerId, changes);
    replica.requestFlush();
    replica.appendState(changes.getView());
    context.metrics().expiredProducers.increment();
  }

  private boolean isCrowded() {
    return !hasRoom() || getUsedRatio() > CROWDED_RATIO;
  }

  private double getUsedRatio() {
    return Math.max(
        (double) state.getProducers().getCount() / context.config().maxProducerCount(),
        account.getSharedOrReservedRatio());
  }

  /** A small table takes no memory from other shards, so an expiry would gain nothing. */
  private boolean isTableSmall() {
    return state.getProducers().getCount() <= MAX_SMALL_TABLE_COUNT
        && state.getProducers().getSizeBytes() <= account.getEqualPartBytes() / 2;
  }

  private boolean hasRoom() {
    account.setUsedBytes(state.getProducers().getSizeBytes());
    return state.getProducers().getCount() < context.config().maxProducerCount()
        && account.hasSharedOrReservedRoom(ProducerTable.PRODUCER_BYTES);
  }
}
