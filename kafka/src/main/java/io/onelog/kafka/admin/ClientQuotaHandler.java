package io.onelog.kafka.admin;

import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.CompletionCounter;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.access.AccessChange;
import io.onelog.metadata.access.User;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.AlterClientQuotasResponseData;
import org.apache.kafka.common.message.DescribeClientQuotasRequestData;
import org.apache.kafka.common.message.DescribeClientQuotasRequestData.ComponentData;
import org.apache.kafka.common.message.DescribeClientQuotasResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.requests.DescribeClientQuotasRequest;
import org.jspecify.annotations.Nullable;

/** Serves DescribeClientQuotas and AlterClientQuotas with the {@link User.Quota} of users. */
record ClientQuotaHandler(ClusterView cluster, ErrorCounter errors) {
  private static final String WRITE_KEY = "producer_byte_rate";
  private static final String READ_KEY = "consumer_byte_rate";
  private static final int MAX_ATTEMPTS = 100;

  void registerApis(ApiRegistry registry) {
    registry.register(
        DescribeClientQuotasRequestData.class,
        1,
        ApiKeys.DESCRIBE_CLIENT_QUOTAS,
        AdminRefusals.requireCurrentMetadata(cluster, errors, this::handleDescription));
    registry.register(
        AlterClientQuotasRequestData.class,
        1,
        ApiKeys.ALTER_CLIENT_QUOTAS,
        AdminRefusals.requireCurrentMetadata(cluster, errors, this::handleAlteration));
  }

  private void handleDescription(KafkaRequest request, DescribeClientQuotasRequestData body) {
    AdminResult validation = validateFilter(body.components());
    if (!validation.isOk()) {
      AdminRefusals.refuseRequest(request, body, validation, errors);
      return;
    }
    // No quota is in force on a listener that does not authenticate.
    boolean canMatch = !request.isAnonymous() && !(body.strict() && body.components().isEmpty());
    request.respond(
        new DescribeClientQuotasResponseData()
            .setErrorMessage(null)
            .setEntries(
                cluster.getMetadata().getAccessControl().users().values().stream()
                    .filter(user -> canMatch && !user.quota().equals(User.Quota.UNLIMITED))
                    .filter(
                        user ->
                            body.components().stream().allMatch(item -> matchesUser(item, user)))
                    .map(ClientQuotaHandler::describeQuota)
                    .toList()));
  }

  private static AdminResult validateFilter(List<ComponentData> components) {
    Set<String> types = new HashSet<>();
    for (ComponentData component : components) {
      if (!ClientQuotaEntity.isValidEntityType(component.entityType())
          || !types.add(component.entityType())) {
        return createRefusal(
            "entityType='%s' is unknown or repeated".formatted(component.entityType()));
      }
      boolean isExact = component.matchType() == DescribeClientQuotasRequest.MATCH_TYPE_EXACT;
      if (component.matchType() < 0
          || component.matchType() > DescribeClientQuotasRequest.MATCH_TYPE_SPECIFIED
          || isExact == (component.match() == null)) {
        return createRefusal(
            "matchType=%d does not fit match=%s"
                .formatted(component.matchType(), component.match()));
      }
    }
    return AdminResult.OK;
  }

  private static boolean matchesUser(ComponentData component, User user) {
    return component.entityType().equals(ClientQuotaEntity.USER)
        && (component.matchType() == DescribeClientQuotasRequest.MATCH_TYPE_SPECIFIED
            || user.name().equals(component.match()));
  }

  private static DescribeClientQuotasResponseData.EntryData describeQuota(User user) {
    var entry = new DescribeClientQuotasResponseData.EntryData();
    entry
        .entity()
        .add(
            new DescribeClientQuotasResponseData.EntityData()
                .setEntityType(ClientQuotaEntity.USER)
                .setEntityName(user.name()));
    addValue(entry, WRITE_KEY, user.quota().writeBytesPerSecond());
    addValue(entry, READ_KEY, user.quota().readBytesPerSecond());
    return entry;
  }

  private static void addValue(
      DescribeClientQuotasResponseData.EntryData entry, String key, long bytesPerSecond) {
    if (bytesPerSecond > 0) {
      entry
          .values()
          .add(
              new DescribeClientQuotasResponseData.ValueData()
                  .setKey(key)
                  .setValue((double) bytesPerSecond));
    }
  }

  private void handleAlteration(KafkaRequest request, AlterClientQuotasRequestData body) {
    AlterClientQuotasResponseData response = new AlterClientQuotasResponseData();
    CompletionCounter completion = new CompletionCounter(() -> request.respond(response));
    Set<String> seenNames = new HashSet<>();
    for (var entry : body.entries()) {
      var result = new AlterClientQuotasResponseData.EntryData();
      for (var entity : entry.entity()) {
        result
            .entity()
            .add(
                new AlterClientQuotasResponseData.EntityData()
                    .setEntityType(entity.entityType())
                    .setEntityName(entity.entityName()));
      }
      response.entries().add(result);
      completion.startOperation();
      Consumer<AdminResult> callback =
          outcome -> {
            result
                .setErrorCode(errors.recordError(outcome.error()))
                .setErrorMessage(outcome.message());
            completion.completeOperation();
          };
      String name = findUserName(entry.entity());
      if (name == null) {
        callback.accept(
            createRefusal(
                "only a named user has quotas; client ids, addresses and defaults have none"));
      } else if (request.isAnonymous()) {
        callback.accept(
            createRefusal("quotas belong to users, and this listener does not authenticate"));
      } else if (!seenNames.add(name)) {
        callback.accept(createRefusal("the entity is repeated"));
      } else {
        alterQuota(name, entry.ops(), body.validateOnly(), 1, callback);
      }
    }
    completion.seal();
  }

  private static @Nullable String findUserName(
      List<AlterClientQuotasRequestData.EntityData> entity) {
    return entity.size() == 1 && entity.getFirst().entityType().equals(ClientQuotaEntity.USER)
        ? entity.getFirst().entityName()
        : null;
  }

  private void alterQuota(
      String name,
      List<AlterClientQuotasRequestData.OpData> operations,
      boolean validateOnly,
      int attemptCount,
      Consumer<AdminResult> callback) {
    User user = cluster.getMetadata().getAccessControl().getUser(name);
    if (user == null) {
      callback.accept(
          createRefusal("the user does not exist; create it with 'onelog user create'"));
      return;
    }
    User changed;
    try {
      changed = user.withQuota(applyOperations(user.quota(), operations));
    } catch (IllegalArgumentException e) {
      callback.accept(new AdminResult(Errors.INVALID_REQUEST, e.getMessage()));
      return;
    }
    if (validateOnly) {
      callback.accept(AdminResult.OK);
      return;
    }
    cluster
        .getClient()
        .submit(
            new Command.ChangeAccess(new AccessChange.UpdateUser(user, changed)),
            result -> {
              if (result.status() == CommandResult.Status.CONFLICT && attemptCount < MAX_ATTEMPTS) {
                alterQuota(name, operations, false, attemptCount + 1, callback);
              } else {
                callback.accept(AdminResult.fromCommand(result));
              }
            });
  }

  private static User.Quota applyOperations(
      User.Quota quota, List<AlterClientQuotasRequestData.OpData> operations) {
    Map<String, Long> rates = new HashMap<>();
    for (var operation : operations) {
      String key = operation.key();
      if (!key.equals(WRITE_KEY) && !key.equals(READ_KEY)) {
        throw new IllegalArgumentException(
            "Onelog supports only %s and %s, got '%s'".formatted(WRITE_KEY, READ_KEY, key));
      }
      double value = operation.value();
      if (!operation.remove() && !(value >= 1 && value <= 0x1p63 && value == Math.rint(value))) {
        throw new IllegalArgumentException(
            "%s must be a positive integer, got %s".formatted(key, value));
      }
      if (rates.put(key, operation.remove() ? 0 : (long) value) != null) {
        throw new IllegalArgumentException(key + " is repeated");
      }
    }
    return new User.Quota(
        rates.getOrDefault(WRITE_KEY, quota.writeBytesPerSecond()),
        rates.getOrDefault(READ_KEY, quota.readBytesPerSecond()));
  }

  private static AdminResult createRefusal(String message) {
    return new AdminResult(Errors.INVALID_REQUEST, message);
  }
}
