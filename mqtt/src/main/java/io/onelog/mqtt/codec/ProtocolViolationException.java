package io.onelog.mqtt.codec;

/**
 * Reports input that ends the client's connection. It has no stack trace, so that invalid input is
 * cheap to reject.
 */
public final class ProtocolViolationException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final ReasonCode reasonCode;

  public ProtocolViolationException(ReasonCode reasonCode, String message) {
    super(message, null, false, false);
    this.reasonCode = reasonCode;
  }

  /** Creates the exception for a packet that cannot be parsed. */
  public static ProtocolViolationException createMalformed(String message) {
    return new ProtocolViolationException(ReasonCode.MALFORMED_PACKET, message);
  }

  /** Creates the exception for a well-formed packet whose content or position is not allowed. */
  public static ProtocolViolationException createProtocolError(String message) {
    return new ProtocolViolationException(ReasonCode.PROTOCOL_ERROR, message);
  }

  public ReasonCode getReasonCode() {
    return reasonCode;
  }
}
