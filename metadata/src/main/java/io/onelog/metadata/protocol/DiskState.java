package io.onelog.metadata.protocol;

/** How far a process has got with the verification of its data directory. */
public enum DiskState {
  /** No node has vouched for the directory. */
  UNVERIFIED,
  /** The directory is known to be an older copy, and still has its voter id. */
  REFUTED,
  /** A node has vouched for the directory, which now needs a majority of such voters. */
  VOUCHED,
  /** The directory was empty or older. It has a new disk id, and no vote yet. */
  REPLACED,
  /** The directory keeps its votes, and the process has not registered yet. */
  VERIFIED,
  /** The process has registered with the controller. */
  REGISTERED,
  /** The directory holds a history that the cluster has abandoned, and is kept for export. */
  DIVERGED,

  /** An operator has declared the directory a copy, so no node can vouch for it. */
  RESTORED
}
