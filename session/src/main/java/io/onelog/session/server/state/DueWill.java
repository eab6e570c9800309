package io.onelog.session.server.state;

import io.onelog.core.codec.AddedIn;
import io.onelog.stream.mapping.MqttMessage;

/**
 * A will that must be published, whatever happens to its session.
 *
 * @param isUnconfirmed whether its gateway was silent at a takeover and may hold a DISCONNECT. It
 *     is discarded unless that gateway reports during the drain.
 */
public record DueWill(
    long sessionId,
    long connectionEpoch,
    String clientId,
    MqttMessage message,
    @AddedIn(formatVersion = 5) boolean isUnconfirmed) {
  DueWill withUnconfirmed(boolean newIsUnconfirmed) {
    return new DueWill(sessionId, connectionEpoch, clientId, message, newIsUnconfirmed);
  }
}
