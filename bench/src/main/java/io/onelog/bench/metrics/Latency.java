package io.onelog.bench.metrics;

/** The measured latencies. Each begins at the scheduled send time of the message. */
public enum Latency {
  /** Ends at a reading's PUBACK, PUBREC or Produce response. */
  ACKNOWLEDGMENT("acknowledgment", 50),
  /** Ends when a device receives a command. */
  COMMAND("command", 200),
  /**
   * Ends when the dispatcher reads that a command was delivered. It has 200 ms after {@link
   * #COMMAND}.
   */
  OUTCOME("command outcome", 400),
  /** Ends when a consumer's poll returns a reading. */
  CONSUMER("publish-to-consumer", 1_000),
  /**
   * Ends when a device's event loop handles a due reading. It is included in the reading's other
   * latencies, and shows whether the load generator itself is overloaded.
   */
  GENERATOR_LAG("generator lag", 50),
  /** In a reconnect storm, {@link #ACKNOWLEDGMENT} on devices that never lost a connection. */
  CONNECTED_ACKNOWLEDGMENT("connected ack", 50),
  /** In a reconnect storm, {@link #COMMAND} on devices that never lost a connection. */
  CONNECTED_COMMAND("connected command", 200),
  /**
   * In a reconnect storm, begins at the loss of a connection instead. It is recorded at the next
   * CONNACK, and at the end of each reading and command that was due before that CONNACK.
   */
  RECOVERY("recovery", 10_000);

  private static final int CROSS_SITE_ACKNOWLEDGMENT_GATE_MS = 100;

  private final String label;
  private final int gateMs;

  Latency(String label, int gateMs) {
    this.label = label;
    this.gateMs = gateMs;
  }

  public String getLabel() {
    return label;
  }

  /** Returns the highest 99th percentile with which a run's figures count. */
  public int getGateMs(boolean spansSites) {
    boolean isAcknowledgment = this == ACKNOWLEDGMENT || this == CONNECTED_ACKNOWLEDGMENT;
    return spansSites && isAcknowledgment ? CROSS_SITE_ACKNOWLEDGMENT_GATE_MS : gateMs;
  }
}
