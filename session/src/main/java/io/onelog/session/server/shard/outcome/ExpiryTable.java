package io.onelog.session.server.shard.outcome;

import io.onelog.core.ShardId;
import io.onelog.core.time.AgeReference;
import io.onelog.metadata.StreamConfig;
import io.onelog.session.protocol.DeliveryResult;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.shard.outbox.CommandCache;
import io.onelog.stream.mapping.MessageProperties;
import java.util.HashMap;
import java.util.Map;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The expiry of the records that sessions without a connection refer to, so that each is read once.
 * It forgets a record that a whole pass has not asked for. Records beyond its limit are transient:
 * they last until the next lookup.
 */
final class ExpiryTable {
  /** {@code seconds} is the record's own interval, so a change of its stream's default applies. */
  private record Expiry(long startMs, long seconds, boolean isUndecided) {}

  private static final Expiry DELETED = new Expiry(Long.MIN_VALUE, 0, false);
  private static final Expiry ABORTED = new Expiry(Long.MIN_VALUE, 1, false);

  /** The record, and its slots in the tables of two passes. */
  private static final int RECORD_BYTES = 80;

  private static final int MIN_RECORD_COUNT = 1024;

  private final SessionShardContext context;
  private final Map<CommandCache.Key, Expiry> transientRecords = new HashMap<>();
  private long maxRecordCount = MIN_RECORD_COUNT;
  private long recordCount;
  private Map<ShardId, Long2ObjectHashMap<Expiry>> current = new HashMap<>();
  private Map<ShardId, Long2ObjectHashMap<Expiry>> previous = new HashMap<>();

  ExpiryTable(SessionShardContext context) {
    this.context = context;
  }

  void finishPass() {
    previous = current;
    current = new HashMap<>();
    recordCount = 0;
    transientRecords.clear();
  }

  /**
   * Must precede the results of a lookup.
   *
   * @param chargedCount the records that the table may keep in addition to {@code allowanceBytes}
   */
  void removeTransientRecords(long allowanceBytes, long chargedCount) {
    transientRecords.clear();
    maxRecordCount = Math.max(MIN_RECORD_COUNT, chargedCount + allowanceBytes / RECORD_BYTES);
  }

  /** As {@link #containsRecord}, which must precede it, for a record that is not transient. */
  boolean containsLastingRecord(ShardId source, long offset) {
    Long2ObjectHashMap<Expiry> known = current.get(source);
    return known != null && known.containsKey(offset);
  }

  boolean containsRecord(ShardId source, long offset) {
    return findExpiry(source, offset) != null;
  }

  /** {@code command} is null if the record is deleted. */
  void putRecord(ShardId source, long offset, @Nullable SourceMessage command) {
    if (command != null && command.isAborted()) {
      putExpiry(source, offset, ABORTED);
      return;
    }
    putExpiry(
        source,
        offset,
        command == null || command.hasUnknownOutcome()
            ? DELETED
            : new Expiry(
                command.expiryStartMs(),
                command.message().properties().expirySeconds(),
                command.isUndecided()));
  }

  /**
   * Returns why the record can no longer be delivered, or null if it can or is not in the table.
   */
  @Nullable DeliveryResult findResult(ShardId source, long offset) {
    Expiry expiry = findExpiry(source, offset);
    if (ABORTED.equals(expiry)) {
      return DeliveryResult.ABORTED;
    }
    if (DELETED.equals(expiry) || context.logReader().isSourceDeleted(source)) {
      return DeliveryResult.DELETED;
    }
    if (expiry == null) {
      return null;
    }
    long seconds =
        expiry.seconds() == MessageProperties.NO_EXPIRY
            ? context.logReader().getDefaultExpirySeconds(source.streamId())
            : expiry.seconds();
    AgeReference now = context.loop().getClock().getMessageRemovalReference();
    return seconds != StreamConfig.UNLIMITED
            && now.nowMillis() > SourceMessage.computeExpiryMs(expiry.startMs(), seconds, now)
        ? DeliveryResult.EXPIRED
        : null;
  }

  private @Nullable Expiry findExpiry(ShardId source, long offset) {
    Long2ObjectHashMap<Expiry> known = current.get(source);
    Expiry expiry = known == null ? null : known.get(offset);
    if (expiry == null && !transientRecords.isEmpty()) {
      expiry = transientRecords.get(new CommandCache.Key(source, offset));
    }
    if (expiry == null) {
      known = previous.get(source);
      expiry = known == null ? null : known.get(offset);
      if (expiry != null && expiry.isUndecided()) {
        // Its transaction may have been aborted since the previous pass.
        return null;
      }
      if (expiry != null) {
        putExpiry(source, offset, expiry);
      }
    }
    return expiry;
  }

  private void putExpiry(ShardId source, long offset, Expiry expiry) {
    if (recordCount >= maxRecordCount) {
      transientRecords.put(new CommandCache.Key(source, offset), expiry);
    } else if (current.computeIfAbsent(source, _ -> new Long2ObjectHashMap<>()).put(offset, expiry)
        == null) {
      recordCount++;
    }
  }
}
