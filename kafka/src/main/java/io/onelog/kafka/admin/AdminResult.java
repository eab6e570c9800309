package io.onelog.kafka.admin;

import io.onelog.kafka.protocol.ErrorMessages;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.SiteRule;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** The outcome for one resource of an administrative request. */
record AdminResult(Errors error, @Nullable String message) {
  static final AdminResult OK = new AdminResult(Errors.NONE, null);

  static final AdminResult NO_CONTROLLER =
      new AdminResult(Errors.NOT_CONTROLLER, "this node cannot reach the controller");

  AdminResult {
    message = ErrorMessages.truncateMessage(message);
  }

  static AdminResult fromCommand(CommandResult result) {
    Errors error =
        switch (result.status()) {
          case OK -> Errors.NONE;
          case TIMEOUT, OVERLOADED, CONFLICT -> Errors.REQUEST_TIMED_OUT;
          case NOT_FOUND -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
          case ALREADY_EXISTS -> Errors.TOPIC_ALREADY_EXISTS;
          case INVALID_NAME -> Errors.INVALID_TOPIC_EXCEPTION;
          case INVALID_SHARD_COUNT -> Errors.INVALID_PARTITIONS;
          case INVALID_CONFIG -> Errors.INVALID_CONFIG;
          case INVALID_REPLICAS -> Errors.INVALID_REPLICA_ASSIGNMENT;
          case NOT_ENOUGH_NODES -> Errors.INVALID_REPLICATION_FACTOR;
          default -> Errors.POLICY_VIOLATION;
        };
    return result.isOk() ? OK : new AdminResult(error, result.message());
  }

  boolean isOk() {
    return error == Errors.NONE;
  }

  static AdminResult createInvalidConfig(IllegalArgumentException cause) {
    return new AdminResult(Errors.INVALID_CONFIG, cause.getMessage());
  }

  static AdminResult createUnknownPartition() {
    return new AdminResult(Errors.UNKNOWN_TOPIC_OR_PARTITION, "the partition does not exist");
  }

  /** Checks the replicas that a client has assigned to each of some partitions. */
  static AdminResult validateSites(ClusterMetadata metadata, List<List<Integer>> assignments) {
    for (List<Integer> replicas : assignments) {
      String refusal = SiteRule.findPlacementRefusal(metadata, replicas);
      if (refusal != null) {
        return new AdminResult(Errors.INVALID_REPLICA_ASSIGNMENT, refusal);
      }
    }
    return OK;
  }

  static AdminResult createUnknownTopic() {
    return new AdminResult(Errors.UNKNOWN_TOPIC_OR_PARTITION, "the topic does not exist");
  }
}
