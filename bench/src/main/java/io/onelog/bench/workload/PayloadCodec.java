package io.onelog.bench.workload;

/**
 * Creates and verifies self-describing payloads. Immutable. A payload of another run or flow is
 * invalid. Encoding is deterministic: a retransmission needs no stored copy.
 */
public sealed interface PayloadCodec permits RandomPayloadCodec, JsonPayloadCodec {
  /** Returns the payload of message {@code sequence} of {@code device}. */
  byte[] encode(int device, int sequence);

  /** Returns whether {@code payload} is an intact payload of this codec's run and flow. */
  boolean isValid(byte[] payload);

  /** Returns the device of a valid {@code payload}. */
  int getDevice(byte[] payload);

  /** Returns the sequence number of a valid {@code payload}. */
  int getSequence(byte[] payload);
}
