package io.onelog.bench.metrics;

/** The events that workers count. */
public enum Counter {
  /** Devices that completed their first subscription. */
  DEVICES_SUBSCRIBED,
  /** Successful CONNACK packets. */
  CONNECTS,
  /** Connection attempts that ended without a successful CONNACK. */
  CONNECT_FAILURES,
  /** Established MQTT connections that were lost. */
  DISCONNECTS,
  /** Reconnects that received Session Present = 1. */
  SESSIONS_RESUMED,
  /** PUBLISH packets resent with DUP. */
  RETRANSMISSIONS,
  /** Readings acknowledged by PUBACK, PUBREC or a Produce response, or written at QoS 0. */
  READINGS_ACKNOWLEDGED,
  /** Distinct readings consumed, summed over the groups. */
  READINGS_CONSUMED,
  /** Bytes of the keys and values that scanners read. */
  BYTES_SCANNED,
  /** Commands acknowledged to the dispatcher. */
  COMMANDS_ACKNOWLEDGED,
  /** Distinct commands received by devices. */
  COMMANDS_RECEIVED,
  /** Outcomes of this run's commands that the coordinator has read. */
  OUTCOMES_READ,
  /** Partition assignments that a consumer received after its first. */
  REBALANCES,
  /** Offset commits that failed; the next commit supersedes them. */
  COMMIT_FAILURES
}
