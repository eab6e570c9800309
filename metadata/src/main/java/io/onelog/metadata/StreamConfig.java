package io.onelog.metadata;

import io.onelog.core.codec.AddedIn;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a stream.
 *
 * @param template fixed at creation
 * @param retentionMs the age after which records may be deleted, or {@link #UNLIMITED}
 * @param retentionBytes the size per shard above which records may be deleted, or {@link
 *     #UNLIMITED}
 * @param deleteUnread whether retention may delete records that a known reader has yet to read
 * @param messageExpirySeconds the MQTT message expiry of records that have none, or {@link
 *     #UNLIMITED}
 * @param messageExpiryStart applies to the records that Kafka producers append while it is set
 * @param isPinned whether balancing leaves the replicas and preferred leaders where they are
 * @param maxUnreadMs the age after which an expired record is deleted even if it is unread, or
 *     {@link #UNLIMITED}
 * @param maxUnreadBytes the size per shard above which expired records are deleted even if they are
 *     unread, or {@link #UNLIMITED}. Both limits bound the disk space of a stopped reader, and are
 *     off by default because that reader then misses records. Set them where writes matter more
 *     than complete reads (journal/35-group-protection-and-rewinds.md).
 * @param tieringOverride null for {@link TieringConfig#DEFAULT}
 * @param events see {@link StreamInfo#areEventsEnabled}
 * @param hasLevelWildcard follows from {@code template}. It keeps such a template from earlier
 *     builds, which would take its {@code +} for a literal level.
 * @param partitionsByEdgeNode whether the Sparkplug topics of one edge node share a shard. The
 *     controller sets it for the catch-all stream of a new cluster, and it never changes.
 */
public record StreamConfig(
    TopicTemplate template,
    long retentionMs,
    long retentionBytes,
    boolean deleteUnread,
    CleanupConfig cleanup,
    SegmentConfig segments,
    BatchConfig batches,
    long messageExpirySeconds,
    boolean isPinned,
    @AddedIn(formatVersion = 4, defaultValue = StreamConfig.UNLIMITED) long maxUnreadMs,
    @AddedIn(formatVersion = 4, defaultValue = StreamConfig.UNLIMITED) long maxUnreadBytes,
    @AddedIn(formatVersion = 6) ExpiryStart messageExpiryStart,
    @Since(ClusterVersion.V3) @Nullable TieringConfig tieringOverride,
    @Since(ClusterVersion.V3) EventSetting events,
    @Since(ClusterVersion.V3) boolean hasLevelWildcard,
    @Since(ClusterVersion.V3) boolean partitionsByEdgeNode) {

  /** The value of a retention limit that is switched off. */
  public static final long UNLIMITED = -1;

  /** The greatest interval that MQTT can carry. */
  public static final long MAX_MESSAGE_EXPIRY_SECONDS = 0xFFFF_FFFFL;

  public static final long DEFAULT_RETENTION_MS = Duration.ofDays(7).toMillis();

  /** Maps a message expiry outside the valid range, which earlier versions stored, into it. */
  public StreamConfig {
    hasLevelWildcard = template.hasLevelWildcard();
    messageExpirySeconds =
        messageExpirySeconds < 0
            ? UNLIMITED
            : Math.clamp(messageExpirySeconds, 1, MAX_MESSAGE_EXPIRY_SECONDS);
  }

  /** Creates the settings of a stream that is not compacted. */
  public StreamConfig(
      TopicTemplate template, long retentionMs, long retentionBytes, boolean deleteUnread) {
    this(
        template,
        retentionMs,
        retentionBytes,
        deleteUnread,
        CleanupConfig.DEFAULT,
        SegmentConfig.DEFAULT,
        BatchConfig.DEFAULT,
        UNLIMITED,
        false,
        UNLIMITED,
        UNLIMITED,
        ExpiryStart.APPEND,
        null,
        EventSetting.DEFAULT,
        template.hasLevelWildcard(),
        false);
  }

  /** Returns the default settings, with the template {@code $streams/NAME/{key}/#}. */
  public static StreamConfig createDefault(String streamName) {
    return new StreamConfig(
        TopicTemplate.createDefault(streamName), DEFAULT_RETENTION_MS, UNLIMITED, false);
  }

  /**
   * Returns the time after which a segment takes no more records. Half of the maximum compaction
   * lag may pass in the open segment, and the other half in a closed one.
   */
  public long getMaxSegmentOpenMs() {
    return cleanup.isCompacted()
        ? Math.min(segments.maxOpenMs(), cleanup.maxCompactionLagMs() / 2)
        : segments.maxOpenMs();
  }

  public TieringConfig getTiering() {
    return Objects.requireNonNullElse(tieringOverride, TieringConfig.DEFAULT);
  }

  public StreamConfig withTiering(TieringConfig newTiering) {
    return createCopy(
        copy ->
            copy.tieringOverride = newTiering.equals(TieringConfig.DEFAULT) ? null : newTiering);
  }

  public StreamConfig withTemplate(TopicTemplate newTemplate) {
    return createCopy(copy -> copy.template = newTemplate);
  }

  public StreamConfig withRetentionMs(long newRetentionMs) {
    return createCopy(copy -> copy.retentionMs = newRetentionMs);
  }

  public StreamConfig withRetentionBytes(long newRetentionBytes) {
    return createCopy(copy -> copy.retentionBytes = newRetentionBytes);
  }

  public StreamConfig withDeleteUnread(boolean newDeleteUnread) {
    return createCopy(copy -> copy.deleteUnread = newDeleteUnread);
  }

  public StreamConfig withMaxUnreadMs(long newMaxUnreadMs) {
    return createCopy(copy -> copy.maxUnreadMs = newMaxUnreadMs);
  }

  public StreamConfig withMaxUnreadBytes(long newMaxUnreadBytes) {
    return createCopy(copy -> copy.maxUnreadBytes = newMaxUnreadBytes);
  }

  public StreamConfig withCleanup(CleanupConfig newCleanup) {
    return createCopy(copy -> copy.cleanup = newCleanup);
  }

  public StreamConfig withSegments(SegmentConfig newSegments) {
    return createCopy(copy -> copy.segments = newSegments);
  }

  public StreamConfig withBatches(BatchConfig newBatches) {
    return createCopy(copy -> copy.batches = newBatches);
  }

  /** Throws {@link IllegalArgumentException} if the value is outside the valid range. */
  public StreamConfig withMessageExpirySeconds(long newMessageExpirySeconds) {
    if (newMessageExpirySeconds != UNLIMITED
        && (newMessageExpirySeconds < 1 || newMessageExpirySeconds > MAX_MESSAGE_EXPIRY_SECONDS)) {
      throw new IllegalArgumentException(
          "mqtt.message.expiry.seconds must be -1 or from 1 to %d, got '%d'"
              .formatted(MAX_MESSAGE_EXPIRY_SECONDS, newMessageExpirySeconds));
    }
    return createCopy(copy -> copy.messageExpirySeconds = newMessageExpirySeconds);
  }

  public StreamConfig withMessageExpiryStart(ExpiryStart newMessageExpiryStart) {
    return createCopy(copy -> copy.messageExpiryStart = newMessageExpiryStart);
  }

  public StreamConfig withEvents(EventSetting newEvents) {
    return createCopy(copy -> copy.events = newEvents);
  }

  public StreamConfig withPinned(boolean newIsPinned) {
    return createCopy(copy -> copy.isPinned = newIsPinned);
  }

  public StreamConfig withEdgeNodePartitioning(boolean isEnabled) {
    return createCopy(copy -> copy.partitionsByEdgeNode = isEnabled);
  }

  private StreamConfig createCopy(Consumer<MutableCopy> change) {
    MutableCopy copy = new MutableCopy();
    change.accept(copy);
    return new StreamConfig(
        copy.template,
        copy.retentionMs,
        copy.retentionBytes,
        copy.deleteUnread,
        copy.cleanup,
        copy.segments,
        copy.batches,
        copy.messageExpirySeconds,
        copy.isPinned,
        copy.maxUnreadMs,
        copy.maxUnreadBytes,
        copy.messageExpiryStart,
        copy.tieringOverride,
        copy.events,
        copy.template.hasLevelWildcard(),
        copy.partitionsByEdgeNode);
  }

  private final class MutableCopy {
    TopicTemplate template = StreamConfig.this.template;
    long retentionMs = StreamConfig.this.retentionMs;
    long retentionBytes = StreamConfig.this.retentionBytes;
    boolean deleteUnread = StreamConfig.this.deleteUnread;
    CleanupConfig cleanup = StreamConfig.this.cleanup;
    SegmentConfig segments = StreamConfig.this.segments;
    BatchConfig batches = StreamConfig.this.batches;
    long messageExpirySeconds = StreamConfig.this.messageExpirySeconds;
    boolean isPinned = StreamConfig.this.isPinned;
    long maxUnreadMs = StreamConfig.this.maxUnreadMs;
    long maxUnreadBytes = StreamConfig.this.maxUnreadBytes;
    ExpiryStart messageExpiryStart = StreamConfig.this.messageExpiryStart;
    @Nullable TieringConfig tieringOverride = StreamConfig.this.tieringOverride;
    EventSetting events = StreamConfig.this.events;
    boolean partitionsByEdgeNode = StreamConfig.this.partitionsByEdgeNode;
  }
}
