package io.onelog.replication.remote;

/** Whether a read would have to wait for the object store. */
public enum PrefetchStatus {
  /** A read that starts in this loop task does not wait for the store. */
  READY,
  /** The records are being loaded. */
  LOADING,
  /** The latest attempt to load the records has failed. Later calls cause further attempts. */
  FAILED
}
