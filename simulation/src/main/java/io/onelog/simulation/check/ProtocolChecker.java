package io.onelog.simulation.check;

import io.onelog.simulation.history.Event;

/**
 * No fault makes the cluster break a wire protocol, or refuse a valid request with a final error.
 */
final class ProtocolChecker extends Checker {
  ProtocolChecker() {
    super("protocol");
  }

  @Override
  public void onEvent(Event event) {
    require(!(event instanceof Event.InvalidResponse), event);
  }
}
