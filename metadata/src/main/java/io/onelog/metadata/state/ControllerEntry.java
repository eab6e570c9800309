package io.onelog.metadata.state;

import java.util.List;

/**
 * The contents of one consensus log entry.
 *
 * @param runningTimeMs the time for which the cluster has had a controller. Expiry uses it, so
 *     neither a wall-clock jump nor a long shutdown expires anything.
 */
public record ControllerEntry(long runningTimeMs, List<ControllerRecord> records) {
  public static final VersionedCodec<ControllerEntry> CODEC =
      new VersionedCodec<>(ControllerEntry.class, 3, 4);
}
