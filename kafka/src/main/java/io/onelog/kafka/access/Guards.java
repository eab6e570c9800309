package io.onelog.kafka.access;

import static io.onelog.metadata.access.AccessOperation.DESCRIBE;
import static io.onelog.metadata.access.AccessOperation.MANAGE;
import static io.onelog.metadata.access.AccessOperation.READ;
import static io.onelog.metadata.access.AccessOperation.WRITE;
import static org.apache.kafka.common.protocol.Errors.CLUSTER_AUTHORIZATION_FAILED;
import static org.apache.kafka.common.protocol.Errors.GROUP_AUTHORIZATION_FAILED;
import static org.apache.kafka.common.protocol.Errors.TOPIC_AUTHORIZATION_FAILED;

import io.onelog.kafka.cluster.TopicDefaults;
import io.onelog.kafka.cluster.TopicDirectory;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.metadata.access.AccessOperation;
import io.onelog.metadata.access.Resource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.internals.ImplicitLinkedHashCollection;

/** Registers the guards of all APIs, and holds what they share. */
public final class Guards {
  private final ErrorCounter errors;

  public Guards(ErrorCounter errors) {
    this.errors = errors;
  }

  public void registerGuards(
      ApiRegistry registry, QuotaTracker quotas, TopicDirectory directory, TopicDefaults defaults) {
    new RecordGuards(this, directory, quotas).registerGuards(registry);
    new ProducerGuards(this).registerGuards(registry);
    new TopicGuards(this, directory, defaults).registerGuards(registry);
    new ClusterGuards(this, registry).registerGuards();
    new ConfigGuards(this).registerGuards(registry);
    new GroupGuards(this, directory).registerGuards(registry);
    new OffsetGuards(this).registerGuards(registry);
    new TransactionGuards(this).registerGuards(registry);
  }

  static boolean isStreamAllowed(KafkaRequest request, AccessOperation operation, String name) {
    return request.getPermissions().isAllowed(operation, Resource.STREAM, name);
  }

  static boolean isGroupAllowed(KafkaRequest request, AccessOperation operation, String groupId) {
    return request.getPermissions().isAllowed(operation, Resource.GROUP, groupId);
  }

  static boolean isTransactionAllowed(
      KafkaRequest request, AccessOperation operation, String transactionalId) {
    return request.getPermissions().isAllowed(operation, Resource.TRANSACTION, transactionalId);
  }

  static boolean isClusterAllowed(KafkaRequest request, AccessOperation operation) {
    return request.getPermissions().isAllowed(operation, Resource.CLUSTER);
  }

  /** Removes and returns the items that are not allowed. */
  static <T> List<T> removeDenied(Collection<T> items, Predicate<T> isAllowed) {
    List<T> denied = new ArrayList<>();
    List<T> allowed = new ArrayList<>();
    items.forEach(item -> (isAllowed.test(item) ? allowed : denied).add(item));
    if (!denied.isEmpty()) {
      // Each removal from one of the codec's hash tables would rehash the colliding items.
      items.clear();
      for (T item : allowed) {
        if (item instanceof ImplicitLinkedHashCollection.Element element) {
          element.setPrev(ImplicitLinkedHashCollection.INVALID_INDEX);
          element.setNext(ImplicitLinkedHashCollection.INVALID_INDEX);
        }
        items.add(item);
      }
    }
    return denied;
  }

  /** Returns Kafka's bit set of the operations that are allowed on a resource. */
  static int describeOperations(KafkaRequest request, Resource resource, String name) {
    int bits = 0;
    for (AccessOperation operation : AccessOperation.values()) {
      if (resource.supports(operation)
          && request.getPermissions().isAllowed(operation, resource, name)) {
        for (AclOperation kafkaOperation : listKafkaOperations(operation, resource)) {
          bits |= 1 << kafkaOperation.code();
        }
      }
    }
    return bits;
  }

  private static List<AclOperation> listKafkaOperations(
      AccessOperation operation, Resource resource) {
    boolean isGroup = resource == Resource.GROUP;
    return switch (operation) {
      case ALL -> List.of();
      case READ -> List.of(AclOperation.READ);
      case WRITE -> List.of(AclOperation.WRITE);
      case DESCRIBE ->
          isGroup
              ? List.of(AclOperation.DESCRIBE)
              : List.of(AclOperation.DESCRIBE, AclOperation.DESCRIBE_CONFIGS);
      case MANAGE ->
          switch (resource) {
            case GROUP -> List.of(AclOperation.DELETE);
            case STREAM ->
                List.of(
                    AclOperation.CREATE,
                    AclOperation.DELETE,
                    AclOperation.ALTER,
                    AclOperation.ALTER_CONFIGS);
            default -> List.of(AclOperation.ALTER, AclOperation.ALTER_CONFIGS);
          };
    };
  }

  /** Counts a refusal and returns its error code. */
  short denyTopic(KafkaRequest request) {
    request.markDenied();
    return errors.recordError(TOPIC_AUTHORIZATION_FAILED);
  }

  /** Counts a refusal and returns its error code. */
  short denyGroup(KafkaRequest request) {
    request.markDenied();
    return errors.recordError(GROUP_AUTHORIZATION_FAILED);
  }

  /** Counts a refusal and returns its error code. */
  short denyTransaction(KafkaRequest request) {
    request.markDenied();
    return errors.recordError(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);
  }

  /** Counts a refusal and returns its error code. */
  short denyCluster(KafkaRequest request) {
    request.markDenied();
    return errors.recordError(CLUSTER_AUTHORIZATION_FAILED);
  }
}
