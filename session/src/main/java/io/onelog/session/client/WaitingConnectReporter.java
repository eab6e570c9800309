package io.onelog.session.client;

import static io.onelog.session.protocol.SessionRequest.ReportWaitingConnects.NONE;

import io.onelog.core.loop.Cancellable;
import io.onelog.session.protocol.SessionRequest.ReportWaitingConnects;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Tells one session shard the arrival of the oldest CONNECT that waits for it in this gateway. An
 * earlier arrival is reported at once, and a later one with the next heartbeat.
 */
final class WaitingConnectReporter {
  private final LongSupplier oldestChannelArrival;
  private final Consumer<ReportWaitingConnects> sender;

  /** The connects that have yet to reach the channel's own queue. */
  private final Map<Object, Long> arrivalNanosByToken = new HashMap<>();

  private long reportedNanos = NONE;

  /** {@code oldestChannelArrival} covers the channel's queue, and returns NONE if that is empty. */
  WaitingConnectReporter(
      LongSupplier oldestChannelArrival, Consumer<ReportWaitingConnects> sender) {
    this.oldestChannelArrival = oldestChannelArrival;
    this.sender = sender;
  }

  Cancellable addUpstreamConnect(long arrivalNanos) {
    Object token = new Object();
    arrivalNanosByToken.put(token, arrivalNanos);
    onConnectQueued(arrivalNanos);
    return () -> arrivalNanosByToken.remove(token);
  }

  void onConnectQueued(long arrivalNanos) {
    if (arrivalNanos < reportedNanos) {
      sendReport(arrivalNanos);
    }
  }

  /** Call it at each heartbeat, and before the replay on a new channel. */
  void refreshReport() {
    long oldestNanos =
        arrivalNanosByToken.values().stream().reduce(oldestChannelArrival.getAsLong(), Math::min);
    if (oldestNanos != NONE || reportedNanos != NONE) {
      sendReport(oldestNanos);
    }
  }

  private void sendReport(long oldestNanos) {
    reportedNanos = oldestNanos;
    sender.accept(new ReportWaitingConnects(oldestNanos));
  }
}
