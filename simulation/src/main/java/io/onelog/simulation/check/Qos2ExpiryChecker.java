package io.onelog.simulation.check;

import io.onelog.simulation.history.Event;
import java.time.Duration;

/** An expired QoS 2 message is delivered only if a gateway can have sent it before its expiry. */
final class Qos2ExpiryChecker extends Checker {
  /** Covers the error of the nodes' clocks. */
  private static final long TOLERANCE_NANOS = Duration.ofSeconds(5).toNanos();

  Qos2ExpiryChecker() {
    super("qos2-expiry");
  }

  @Override
  public void onEvent(Event event) {
    if (event instanceof Event.ExpiredMessageDelivered delivered) {
      require(
          delivered.earliestSendNanos() <= delivered.deadlineNanos() + TOLERANCE_NANOS,
          "an unsent message was delivered after its expiry: ",
          delivered);
    }
  }
}
