package io.onelog.stream.server.retained;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The state machine of a shard, from which the retained messages of a device can be removed. */
public interface RetainedRemover {
  /**
   * Removes the messages that {@link RetainedChange.Removal} describes. Their records stay in the
   * log.
   *
   * @param callback gets true once the removal is committed, or false if it must be repeated
   */
  void removeRetainedMessages(
      long clientKey, @Nullable String keyTopic, Consumer<Boolean> callback);
}
