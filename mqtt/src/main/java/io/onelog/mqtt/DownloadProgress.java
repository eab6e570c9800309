package io.onelog.mqtt;

import io.onelog.core.net.OutputState;
import org.jspecify.annotations.Nullable;

/**
 * Tracks when a client last received part of a backlog of output. A client that is busy with a slow
 * download may send no packet, and the kernel's send buffer hides its progress from the gateway's
 * queue. Acknowledgments without a backlog do not count, because the host of a hung client sends
 * those too.
 */
final class DownloadProgress {
  private long acknowledgedBytes;
  private boolean hadBacklog;
  private long lastProgressNanos = Long.MIN_VALUE;

  /** Returns the time of the last progress, or {@link Long#MIN_VALUE} if there has been none. */
  long recordSample(@Nullable OutputState state, long nowNanos) {
    if (state != null) {
      if (state.acknowledgedBytes() > acknowledgedBytes && (state.hasBacklog() || hadBacklog)) {
        lastProgressNanos = nowNanos - state.lastAcknowledgmentAgeNanos();
      }
      acknowledgedBytes = state.acknowledgedBytes();
      hadBacklog = state.hasBacklog();
    }
    return lastProgressNanos;
  }
}
