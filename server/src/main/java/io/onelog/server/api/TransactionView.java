package io.onelog.server.api;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.server.http.ApiRequest;
import io.onelog.server.http.Permission;
import io.onelog.transaction.protocol.Transaction;
import io.onelog.transaction.protocol.TransactionalId;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A transactional id in {@code GET /v1/transactions}.
 *
 * @param state as Kafka names it
 * @param ageMs since the transaction began; null unless it is active
 * @param partitions by stream name
 */
public record TransactionView(
    String id,
    String state,
    long producerId,
    int producerEpoch,
    int timeoutMs,
    @Nullable Long ageMs,
    Map<String, List<Integer>> partitions,
    List<String> groups) {
  /** The body of {@code GET /v1/transactions}. */
  public record Listing(List<TransactionView> transactions) {}

  /** Omits the streams and groups that the caller of {@code request} may not describe. */
  static TransactionView describeId(
      ApiRequest request, TransactionalId id, ClusterMetadata metadata, long nowMs) {
    Transaction transaction = id.transaction();
    Map<String, List<Integer>> partitions = new TreeMap<>(transaction.listPartitions(metadata));
    partitions.keySet().removeIf(name -> !request.isVisible(Permission.DESCRIBE_STREAM, name));
    return new TransactionView(
        id.name(),
        id.getState().getKafkaName(),
        id.producer().producerId(),
        id.producer().epoch(),
        id.timeoutMs(),
        id.getState().isActive()
            ? Long.valueOf(Math.max(0, nowMs - transaction.startedAtMs()))
            : null,
        partitions,
        transaction.groupIds().stream()
            .filter(group -> request.isVisible(Permission.DESCRIBE_GROUP, group))
            .toList());
  }
}
