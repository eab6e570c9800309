package io.onelog.systemtests.fault.load;

/** The request and connection timeouts of the Java Kafka clients of a fault test. */
public enum ClientTimeouts {
  /** {@link KafkaSettings#REQUEST_TIMEOUT}, which causes many retries during each fault. */
  SHORT,
  /** The clients' defaults, with which a request that a node holds stalls its client. */
  DEFAULT
}
