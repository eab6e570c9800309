package io.onelog.kafka.group;

import io.onelog.kafka.cluster.Broker;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.kafka.transaction.CoordinatorLocator;
import java.util.function.Function;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.FindCoordinatorResponseData.Coordinator;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.jspecify.annotations.Nullable;

/** Serves FindCoordinator, for groups and for transactional ids. */
final class FindCoordinatorHandler {
  private static final int FIRST_VERSION_WITH_KEY_LIST = 4;

  private final GroupCoordinator groups;
  private final CoordinatorLocator transactions;
  private final ErrorCounter errors;

  FindCoordinatorHandler(
      GroupCoordinator groups, CoordinatorLocator transactions, ErrorCounter errors) {
    this.groups = groups;
    this.transactions = transactions;
    this.errors = errors;
  }

  void registerApis(ApiRegistry registry) {
    registry.register(
        FindCoordinatorRequestData.class, 4, ApiKeys.FIND_COORDINATOR, this::handleFind);
  }

  private void handleFind(KafkaRequest request, FindCoordinatorRequestData body) {
    boolean hasKeys =
        request.getVersion() < FIRST_VERSION_WITH_KEY_LIST || !body.coordinatorKeys().isEmpty();
    if (!hasKeys || body.keyType() == CoordinatorType.GROUP.id()) {
      respond(request, body, key -> describeBroker(groups.advertiseCoordinator(request, key)));
    } else if (body.keyType() == CoordinatorType.TRANSACTION.id()) {
      transactions.ensureCoordinators(
          error ->
              respond(request, body, key -> describeTransactionCoordinator(request, key, error)));
    } else {
      respond(
          request,
          body,
          _ ->
              describeError(
                  Errors.CLUSTER_AUTHORIZATION_FAILED, "Onelog does not support share groups"));
    }
  }

  private Coordinator describeTransactionCoordinator(
      KafkaRequest request, String key, Errors error) {
    return switch (error) {
      case NONE -> describeBroker(transactions.advertiseCoordinator(request, key));
      case CLUSTER_AUTHORIZATION_FAILED ->
          describeError(
              error, "transactions need cluster version 3; run `onelog upgrade finalize`");
      default -> describeError(error, null);
    };
  }

  private static void respond(
      KafkaRequest request, FindCoordinatorRequestData body, Function<String, Coordinator> finder) {
    FindCoordinatorResponseData response = new FindCoordinatorResponseData();
    if (request.getVersion() >= FIRST_VERSION_WITH_KEY_LIST) {
      body.coordinatorKeys()
          .forEach(key -> response.coordinators().add(finder.apply(key).setKey(key)));
    } else {
      Coordinator result = finder.apply(body.key());
      response
          .setErrorCode(result.errorCode())
          .setErrorMessage(result.errorMessage())
          .setNodeId(result.nodeId())
          .setHost(result.host())
          .setPort(result.port());
    }
    request.respond(response);
  }

  private Coordinator describeBroker(@Nullable Broker broker) {
    return broker == null
        ? describeError(Errors.COORDINATOR_NOT_AVAILABLE, null)
        : new Coordinator()
            .setErrorMessage(null)
            .setNodeId(broker.id())
            .setHost(broker.host())
            .setPort(broker.port());
  }

  private Coordinator describeError(Errors error, @Nullable String message) {
    return new Coordinator()
        .setNodeId(-1)
        .setPort(-1)
        .setErrorCode(errors.recordError(error))
        .setErrorMessage(message);
  }
}
