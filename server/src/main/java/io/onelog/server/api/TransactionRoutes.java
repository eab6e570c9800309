package io.onelog.server.api;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.StreamKind;
import io.onelog.server.http.ApiException;
import io.onelog.server.http.ApiException.Code;
import io.onelog.server.http.ApiRequest;
import io.onelog.server.http.Permission;
import io.onelog.server.http.Routes;
import io.onelog.transaction.client.TransactionClient;
import io.onelog.transaction.protocol.CoordinatorOperation;
import io.onelog.transaction.protocol.CoordinatorResult;
import io.onelog.transaction.protocol.TransactionState;
import io.onelog.transaction.protocol.TransactionalId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** Kafka's transactional ids. */
final class TransactionRoutes {
  private final ApiContext context;

  TransactionRoutes(ApiContext context) {
    this.context = context;
  }

  void addRoutes(Routes routes) {
    routes.addRoute("GET", "/v1/transactions", Permission.AUTHENTICATED, this::listIds);
    routes.addRoute(
        "GET",
        "/v1/transactions/{id}",
        Permission.AUTHENTICATED,
        request ->
            describeId(
                request, fetchId(request.getVisibleName("id", Permission.DESCRIBE_TRANSACTION))));
    routes.addRoute(
        "POST", "/v1/transactions/{id}/abort", Permission.AUTHENTICATED, this::abortTransaction);
  }

  private TransactionView.Listing listIds(ApiRequest request) {
    request.checkQueryParameterNames(List.of("all"));
    boolean includesIdle = request.getBooleanQueryParameter("all").orElse(false);
    ClusterMetadata metadata = context.fetchCurrentMetadata();
    List<ShardId> shardIds = new ArrayList<>();
    StreamInfo stream = metadata.getStream(StreamKind.TRANSACTIONS_ID);
    if (stream != null) {
      stream.forEachShard((shardId, _) -> shardIds.add(shardId));
    }
    CoordinatorResult result =
        callCoordinators(
            (client, callback) ->
                client.listIds(shardIds, id -> includesIdle || id.getState().isActive(), callback));
    long nowMs = context.mainLoop().getClock().getElapsedMillis();
    return new TransactionView.Listing(
        result.ids().stream()
            .filter(id -> request.isVisible(Permission.DESCRIBE_TRANSACTION, id.name()))
            .map(id -> TransactionView.describeId(request, id, metadata, nowMs))
            .toList());
  }

  private TransactionView abortTransaction(ApiRequest request) {
    TransactionalId id = fetchId(request.getAuthorizedName("id", Permission.MANAGE_TRANSACTION));
    return describeId(
        request,
        abortOngoing(
            id,
            request::markChangeSent,
            operation ->
                awaitCoordinators(
                    (client, callback) -> client.submitOperation(operation, callback))));
  }

  /**
   * Returns the state after the abort. Once that has been sent, no failure means "nothing was
   * done".
   */
  static TransactionalId abortOngoing(
      TransactionalId id,
      Runnable onSent,
      Function<CoordinatorOperation, CoordinatorResult> coordinator) {
    CoordinatorResult.Status status = CoordinatorResult.Status.INVALID_STATE;
    if (id.getState() == TransactionState.ONGOING) {
      onSent.run();
      status =
          coordinator
              .apply(
                  new CoordinatorOperation.AbortTransaction(id.name(), id.transaction().number()))
              .status();
    }
    if (status == CoordinatorResult.Status.UNAVAILABLE) {
      throw new ApiException(
          Code.TIMEOUT, "the transaction's coordinator has not answered; the outcome is unknown");
    }
    if (status != CoordinatorResult.Status.OK) {
      throw new ApiException(
          Code.CONFLICT,
          "the transaction of '" + id.name() + "' is not ongoing, or has ended meanwhile");
    }
    List<TransactionalId> ids =
        coordinator.apply(new CoordinatorOperation.DescribeId(id.name())).ids();
    return ids.isEmpty()
        ? id.withTransaction(
            id.transaction().withState(TransactionState.PREPARE_ABORT), id.updatedAtMs())
        : ids.getFirst();
  }

  private TransactionalId fetchId(String name) {
    CoordinatorOperation describe = new CoordinatorOperation.DescribeId(name);
    List<TransactionalId> ids =
        context.fetchCurrentMetadata().getStream(StreamKind.TRANSACTIONS_ID) == null
            ? List.of()
            : callCoordinators((client, callback) -> client.submitOperation(describe, callback))
                .ids();
    if (ids.isEmpty()) {
      throw new ApiException(Code.NOT_FOUND, "transactional id '" + name + "' does not exist");
    }
    return ids.getFirst();
  }

  private TransactionView describeId(ApiRequest request, TransactionalId id) {
    return TransactionView.describeId(
        request,
        id,
        context.mainLoop().getMetadata(),
        context.mainLoop().getClock().getElapsedMillis());
  }

  private CoordinatorResult callCoordinators(
      BiConsumer<TransactionClient, Consumer<CoordinatorResult>> call) {
    CoordinatorResult result = awaitCoordinators(call);
    if (result.status() == CoordinatorResult.Status.UNAVAILABLE) {
      throw new ApiException(
          Code.UNAVAILABLE, "a transaction coordinator has not answered; see `onelog health`");
    }
    return result;
  }

  private CoordinatorResult awaitCoordinators(
      BiConsumer<TransactionClient, Consumer<CoordinatorResult>> call) {
    return context
        .mainLoop()
        .awaitResult(callback -> call.accept(context.node().getTransactionClient(), callback));
  }
}
