package io.onelog.kafka.transaction;

import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.protocol.KafkaCloseReason;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.kafka.protocol.ObservedTransaction;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.StagedOffsets;
import java.time.Duration;

/**
 * Closes the connection of an AddOffsetsToTxn that no offsets follow. librdkafka 2.14 caches a
 * group's coordinator after Metadata has dropped that node, and then sends nothing, without a
 * timeout, until one of its connections opens or closes. Confined to the main loop.
 */
final class OffsetsWatchdog {
  /** Every client sends TxnOffsetCommit at once. */
  private static final Duration OFFSETS_TIMEOUT = Duration.ofSeconds(2);

  private final ClusterView cluster;

  OffsetsWatchdog(ClusterView cluster) {
    this.cluster = cluster;
  }

  /** Call it when {@code request} has added the group, and has set the observed transaction. */
  void watchRequest(KafkaRequest request, String transactionalId, String groupId) {
    ObservedTransaction observed = request.getClientState().getObservedTransaction();
    cluster
        .getLoop()
        .schedule(
            OFFSETS_TIMEOUT,
            () -> {
              if (request.getClientState().getObservedTransaction().equals(observed)
                  && !hasStagedOffsets(transactionalId, groupId, observed.number())) {
                request.closeIdleConnection(
                    KafkaCloseReason.MISSING_OFFSETS,
                    "no TxnOffsetCommit has followed AddOffsetsToTxn for groupId=" + groupId);
              }
            });
  }

  private boolean hasStagedOffsets(String transactionalId, String groupId, long number) {
    GroupInfo group = cluster.getClient().getGroups().getGroup(groupId);
    StagedOffsets staged = group == null ? null : group.stagedOffsets().get(transactionalId);
    return staged != null && staged.transactionNumber() == number;
  }
}
