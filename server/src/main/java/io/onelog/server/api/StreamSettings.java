package io.onelog.server.api;

import static java.util.Objects.requireNonNullElse;

import io.onelog.metadata.CleanupConfig;
import io.onelog.metadata.EventSetting;
import io.onelog.metadata.ExpiryStart;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.TieringConfig;
import io.onelog.metadata.TopicTemplate;
import io.onelog.server.http.ApiException;
import io.onelog.server.http.ApiException.Code;
import org.jspecify.annotations.Nullable;

/**
 * The body of a request that creates or alters a stream. A null field keeps its current or default
 * value, and -1 switches a limit off.
 */
public record StreamSettings(
    @Nullable Integer shardCount,
    @Nullable String template,
    CleanupConfig.@Nullable Policy cleanupPolicy,
    @Nullable Long retentionMs,
    @Nullable Long retentionBytes,
    @Nullable Boolean deleteUnread,
    @Nullable Long maxUnreadMs,
    @Nullable Long maxUnreadBytes,
    @Nullable Long messageExpirySeconds,
    @Nullable ExpiryStart messageExpiryFrom,
    @Nullable Boolean remoteStorage,
    @Nullable Long localRetentionMs,
    @Nullable Long localRetentionBytes,
    @Nullable EventSetting events) {

  /** Returns {@code config} with these settings. The controller checks the retention limits. */
  StreamConfig applyTo(StreamConfig config) {
    CleanupConfig cleanup = config.cleanup();
    TieringConfig tiering = config.getTiering();
    try {
      return config
          .withTemplate(template == null ? config.template() : TopicTemplate.parse(template))
          .withCleanup(cleanup.withPolicy(requireNonNullElse(cleanupPolicy, cleanup.policy())))
          .withRetentionMs(requireNonNullElse(retentionMs, config.retentionMs()))
          .withRetentionBytes(requireNonNullElse(retentionBytes, config.retentionBytes()))
          .withDeleteUnread(requireNonNullElse(deleteUnread, config.deleteUnread()))
          .withMaxUnreadMs(requireNonNullElse(maxUnreadMs, config.maxUnreadMs()))
          .withMaxUnreadBytes(requireNonNullElse(maxUnreadBytes, config.maxUnreadBytes()))
          .withTiering(
              new TieringConfig(
                  requireNonNullElse(remoteStorage, tiering.isEnabled()),
                  requireNonNullElse(localRetentionMs, tiering.localRetentionMs()),
                  requireNonNullElse(localRetentionBytes, tiering.localRetentionBytes())))
          .withEvents(requireNonNullElse(events, config.events()))
          .withMessageExpiryStart(
              requireNonNullElse(messageExpiryFrom, config.messageExpiryStart()))
          .withMessageExpirySeconds(
              requireNonNullElse(messageExpirySeconds, config.messageExpirySeconds()));
    } catch (IllegalArgumentException e) {
      throw new ApiException(Code.INVALID_REQUEST, String.valueOf(e.getMessage()));
    }
  }
}
