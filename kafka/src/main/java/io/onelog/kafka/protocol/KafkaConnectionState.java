package io.onelog.kafka.protocol;

import io.onelog.metadata.CommitOrigin;

/** What handlers remember about a connection from one request to the next. */
public final class KafkaConnectionState {
  private final long connectionId;
  private long acceptedAtVersion;
  private final long acceptedAtNanos;
  private long earliestFetchResponseNanos;
  private int exhaustedFetchCount;
  private boolean redirectRequested;

  /** {@code acceptedAtVersion} is the last controller version that this node has received. */
  KafkaConnectionState(long connectionId, long acceptedAtVersion, long acceptedAtNanos) {
    this.connectionId = connectionId;
    this.acceptedAtVersion = acceptedAtVersion;
    this.acceptedAtNanos = acceptedAtNanos;
  }

  public long getAcceptedAtNanos() {
    return acceptedAtNanos;
  }

  /** Treats the connection as accepted at {@code version}, at which its client still used it. */
  public void setAcceptedAtVersion(long version) {
    acceptedAtVersion = version;
  }

  public CommitOrigin createCommitOrigin(int memberEpoch) {
    return new CommitOrigin(connectionId, memberEpoch, acceptedAtVersion);
  }

  /** Returns the time before which the next Fetch is not answered. */
  public long getEarliestFetchResponseNanos() {
    return earliestFetchResponseNanos;
  }

  public void setEarliestFetchResponseNanos(long nanos) {
    earliestFetchResponseNanos = nanos;
  }

  /** Returns how many consecutive fetches found no records in a shard without a quorum. */
  public int getExhaustedFetchCount() {
    return exhaustedFetchCount;
  }

  public void setExhaustedFetchCount(int count) {
    exhaustedFetchCount = count;
  }

  /** Makes the next Metadata response name other nodes for the shards that have no quorum. */
  public void requestRedirect() {
    redirectRequested = true;
  }

  /** Returns and clears the flag of {@link #requestRedirect}. */
  public boolean takeRedirectRequest() {
    boolean requested = redirectRequested;
    redirectRequested = false;
    return requested;
  }
}
