package io.onelog.core.codec;

/** A feature needs a later {@link ClusterVersion}. The message is fit for a client. */
public final class InactiveVersionException extends RuntimeException {
  InactiveVersionException(String feature, ClusterVersion required, ClusterVersion active) {
    super(
        "%s needs cluster version %d, and the cluster is at version %d; upgrade every node, then run `onelog upgrade finalize`"
            .formatted(feature, required.getNumber(), active.getNumber()));
  }
}
