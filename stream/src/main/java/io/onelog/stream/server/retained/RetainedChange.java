package io.onelog.stream.server.retained;

import static io.onelog.core.codec.ClusterVersion.V4;

import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.metadata.TopicTemplate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change of a {@link RetainedTable}. It takes effect when the record at {@link #getOffset} is
 * committed.
 */
public sealed interface RetainedChange {
  RecordCodec<RetainedChange> CODEC = RecordCodec.of(RetainedChange.class);

  long getOffset();

  @TypeId(1)
  record Update(RetainedTable.Stored stored, RetainedTable.Policy policy, long clientKey)
      implements RetainedChange {
    @Override
    public long getOffset() {
      return stored.offset();
    }
  }

  /**
   * Removes the messages below {@code endOffset} that {@code clientKey} published, and those on
   * {@code keyTopic} or another with its key.
   */
  @TypeId(2)
  record Removal(long endOffset, long clientKey, @Nullable String keyTopic)
      implements RetainedChange {
    @Override
    public long getOffset() {
      return endOffset - 1;
    }
  }

  /**
   * The change at {@code offset} removed the message of {@code topic}. Occurs only in snapshots.
   */
  @TypeId(6)
  record PendingTombstone(String topic, long offset) implements RetainedChange {
    @Override
    public long getOffset() {
      return offset;
    }
  }

  /**
   * Removes the pending tombstones of {@code checkedHashes} below {@code checkedOffset}, and adds
   * permanent ones for {@code inheritedHashes}.
   */
  @TypeId(7)
  record TombstoneCollection(
      long endOffset, long checkedOffset, long[] checkedHashes, long[] inheritedHashes)
      implements RetainedChange {
    @Override
    public long getOffset() {
      return endOffset - 1;
    }
  }

  /**
   * The stream {@code streamId} has taken over the topics of {@code template}, on which this shard
   * has messages below {@code endOffset}.
   */
  @TypeId(4)
  record Transfer(long endOffset, int streamId, TopicTemplate template) implements RetainedChange {
    public boolean includesMessage(String topic, long offset) {
      return offset < endOffset && template.matches(topic);
    }

    @Override
    public long getOffset() {
      return endOffset - 1;
    }
  }

  /** Removes the messages of the {@link Transfer} to {@code streamId}, which has been deleted. */
  @TypeId(5)
  record TransferRemoval(long endOffset, int streamId) implements RetainedChange {
    @Override
    public long getOffset() {
      return endOffset - 1;
    }
  }

  /** Ends the {@link Transfer} to {@code streamId}, whose creation the controller has lost. */
  @TypeId(21)
  record TransferCancellation(long endOffset, int streamId) implements RetainedChange {
    @Override
    public long getOffset() {
      return endOffset - 1;
    }
  }

  /** Removes one batch of the earliest messages that expired before {@code nowMs}. */
  @TypeId(8)
  record Expiry(long endOffset, long nowMs) implements RetainedChange {
    @Override
    public long getOffset() {
      return endOffset - 1;
    }
  }

  /**
   * Removes the messages of {@code topics} below {@code checkedOffset}, which a newer stream has
   * superseded.
   */
  @TypeId(20)
  record Supersession(long endOffset, long checkedOffset, List<String> topics)
      implements RetainedChange {
    @Override
    public long getOffset() {
      return endOffset - 1;
    }
  }

  /**
   * As a {@link Supersession}, but the messages only stop counting against the quota. A
   * subscription that started before the newer stream's change may still need them.
   */
  @TypeId(22)
  record QuotaRelease(long endOffset, long checkedOffset, List<String> topics)
      implements RetainedChange {
    @Override
    public long getOffset() {
      return endOffset - 1;
    }
  }

  /**
   * The offset of the first change of each topic in {@code topicHashes}. Occurs only in snapshots.
   */
  @TypeId(23)
  record FirstChanges(long[] topicHashes, long[] offsets) implements RetainedChange {
    @Override
    public long getOffset() {
      return -1;
    }
  }

  /** A change of the {@link InheritanceArchive}. */
  @Since(V4)
  sealed interface ArchiveChange extends RetainedChange {
    long endOffset();

    @Override
    default long getOffset() {
      return endOffset() - 1;
    }
  }

  /** Copies the messages that the next {@link TransferRemoval} of {@code streamId} removes. */
  @Since(V4)
  @TypeId(2501)
  record TransferArchival(long endOffset, int streamId, long elapsedMillis)
      implements ArchiveChange {}

  /** Returns the archived messages of {@code originalId}, which is restored as {@code streamId}. */
  @Since(V4)
  @TypeId(2502)
  record ArchiveRestoration(long endOffset, int streamId, int originalId)
      implements ArchiveChange {}

  /** Removes the messages that were archived before {@code elapsedMillis}. */
  @Since(V4)
  @TypeId(2503)
  record ArchiveExpiry(long endOffset, long elapsedMillis) implements ArchiveChange {}

  /**
   * Adds {@code messages} to the archive of a stream. Occurs only in snapshots.
   *
   * @param streamId the stream's latest id
   */
  @Since(V4)
  @TypeId(2504)
  record ArchivePart(int originalId, int streamId, long elapsedMillis, List<Update> messages)
      implements ArchiveChange {
    @Override
    public long endOffset() {
      return 0;
    }
  }
}
