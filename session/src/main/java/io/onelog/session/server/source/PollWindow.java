package io.onelog.session.server.source;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.session.SessionConfig;
import io.onelog.session.protocol.MessageSizes;
import io.onelog.session.server.protocol.SourceMessage;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the messages in a node's poll replies that their receivers have yet to route. There is one
 * poll for each stream and peer, so the limit of a single poll is not enough. A message that does
 * not fit goes without its content, which each delivery then reads within the limits of reads.
 */
final class PollWindow {
  /** The window, as a fraction of the bytes of a node's reads in flight. */
  private static final int READ_BYTES_DIVISOR = 4;

  /** A full window shortens each reply by this factor. */
  private static final int FULL_WINDOW_WEIGHT = 32;

  /** A message up to this size costs less than a read of it. */
  private static final int MAX_SMALL_MESSAGE_BYTES = 512;

  /** Shared by the windows of all shard loops of a node. */
  private record NodeUsage(AtomicLong bytes) {}

  private final int maxReplyBytes;
  private final long maxBytes;
  private final Counter omittedPayloads;
  private final AtomicLong usedBytes;

  PollWindow(SessionConfig.Routing config, Environment environment) {
    usedBytes =
        environment.getShared(NodeUsage.class, () -> new NodeUsage(new AtomicLong())).bytes();
    omittedPayloads = environment.metrics().counter("onelog.session.polls.omitted.payloads");
    maxReplyBytes = config.maxReplyBytes();
    maxBytes = (long) maxReplyBytes * Math.max(2, config.maxReadsInFlight() / READ_BYTES_DIVISOR);
  }

  Reservation openReservation() {
    return new Reservation();
  }

  /** The budget of one poll's replies. */
  final class Reservation extends LogScanner.Budget {
    private long reservedBytes;
    private boolean isReleased;

    private Reservation() {
      super(maxReplyBytes);
    }

    @Override
    SourceMessage admitMessage(SourceMessage message) {
      long sizeBytes = MessageSizes.estimateBytes(message.message());
      boolean fits = sizeBytes <= maxReplyBytes && usedBytes.get() + sizeBytes <= maxBytes;
      chargeBytes(fits ? sizeBytes : FULL_WINDOW_WEIGHT * sizeBytes);
      if (!fits && sizeBytes > MAX_SMALL_MESSAGE_BYTES) {
        omittedPayloads.increment();
        return message.withoutContent();
      }
      reservedBytes += sizeBytes;
      usedBytes.addAndGet(sizeBytes);
      return message;
    }

    @Override
    boolean isSpent() {
      return isReleased || super.isSpent();
    }

    /** Returns whether the poll should end with its next reply, so that its bytes return soon. */
    boolean isWindowCongested() {
      return reservedBytes > 0 && usedBytes.get() > maxBytes / 2;
    }

    /** Returns the replies' bytes to the window. It may be called repeatedly. */
    void release() {
      isReleased = true;
      usedBytes.addAndGet(-reservedBytes);
      reservedBytes = 0;
    }
  }
}
