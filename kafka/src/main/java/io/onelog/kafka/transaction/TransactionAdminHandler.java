package io.onelog.kafka.transaction;

import static java.util.Objects.requireNonNullElse;

import com.google.re2j.Pattern;
import io.onelog.core.time.ClusterClock;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.kafka.protocol.RegexCheck;
import io.onelog.transaction.client.TransactionClient;
import io.onelog.transaction.protocol.CoordinatorOperation;
import io.onelog.transaction.protocol.CoordinatorResult;
import io.onelog.transaction.protocol.Transaction;
import io.onelog.transaction.protocol.TransactionState;
import io.onelog.transaction.protocol.TransactionalId;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData.TopicData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** Serves ListTransactions and DescribeTransactions. */
public final class TransactionAdminHandler {
  /** Kafka's states that Onelog never has. */
  private static final Set<String> OTHER_STATE_NAMES = Set.of("Dead", "PrepareEpochFence");

  /** Bounds the work of matching one page of ids. */
  private static final int MAX_PATTERN_PROGRAM_SIZE = 512;

  private final ClusterClock clock;
  private final ClusterView cluster;
  private final CoordinatorLocator locator;
  private final TransactionClient coordinators;
  private final ErrorCounter errors;

  public TransactionAdminHandler(
      ClusterClock clock,
      ClusterView cluster,
      CoordinatorLocator locator,
      TransactionClient coordinators,
      ErrorCounter errors) {
    this.clock = clock;
    this.cluster = cluster;
    this.locator = locator;
    this.coordinators = coordinators;
    this.errors = errors;
  }

  public void registerApis(ApiRegistry registry) {
    registry.register(
        ListTransactionsRequestData.class,
        2,
        ApiKeys.LIST_TRANSACTIONS,
        (request, body) ->
            cluster.synchronizeMetadata(isCurrent -> handleList(request, body, isCurrent)));
    registry.register(
        DescribeTransactionsRequestData.class,
        0,
        ApiKeys.DESCRIBE_TRANSACTIONS,
        (request, body) ->
            describeIds(
                request,
                body.transactionalIds().stream().distinct().iterator(),
                new DescribeTransactionsResponseData(),
                Errors.NONE));
  }

  private void handleList(
      KafkaRequest request, ListTransactionsRequestData body, boolean isCurrent) {
    ListTransactionsResponseData response = new ListTransactionsResponseData();
    String regex = requireNonNullElse(body.transactionalIdPattern(), "");
    Pattern pattern = RegexCheck.isValidRegex(regex) ? Pattern.compile(regex) : null;
    if (pattern == null || pattern.programSize() > MAX_PATTERN_PROGRAM_SIZE) {
      request.respond(response.setErrorCode(errors.recordError(Errors.INVALID_REGULAR_EXPRESSION)));
      return;
    }
    Set<String> unknownStates = new LinkedHashSet<>(body.stateFilters());
    unknownStates.removeAll(OTHER_STATE_NAMES);
    Stream.of(TransactionState.values())
        .forEach(state -> unknownStates.remove(state.getKafkaName()));
    response.setUnknownStateFilters(List.copyOf(unknownStates));
    Consumer<CoordinatorResult> responder =
        result -> {
          for (TransactionalId id : result.ids()) {
            response
                .transactionStates()
                .add(
                    new ListTransactionsResponseData.TransactionState()
                        .setTransactionalId(id.name())
                        .setProducerId(id.producer().producerId())
                        .setTransactionState(id.getState().getKafkaName()));
          }
          // Kafka's admin client repeats ListTransactions only after this code.
          request.respond(
              response.setErrorCode(
                  errors.recordError(
                      result.isOk() ? Errors.NONE : Errors.COORDINATOR_LOAD_IN_PROGRESS)));
        };
    if (isCurrent) {
      coordinators.listIds(
          locator.listReportedShards(request), createFilter(body, pattern), responder);
    } else {
      responder.accept(CoordinatorResult.createFailure(CoordinatorResult.Status.UNAVAILABLE));
    }
  }

  private Predicate<TransactionalId> createFilter(
      ListTransactionsRequestData body, Pattern pattern) {
    Set<String> states = new HashSet<>(body.stateFilters());
    Set<Long> producerIds = new HashSet<>(body.producerIdFilters());
    long nowMs = clock.getElapsedMillis();
    return id ->
        (states.isEmpty() || states.contains(id.getState().getKafkaName()))
            && (producerIds.isEmpty() || producerIds.contains(id.producer().producerId()))
            && (body.durationFilter() < 0
                || nowMs - id.transaction().startedAtMs() > body.durationFilter())
            && (pattern.pattern().isEmpty() || pattern.matches(id.name()));
  }

  /** Asks for one id at a time. After a {@code failure}, the client repeats all remaining ones. */
  private void describeIds(
      KafkaRequest request,
      Iterator<String> names,
      DescribeTransactionsResponseData response,
      Errors failure) {
    if (failure != Errors.NONE || !names.hasNext() || request.isClosed()) {
      names.forEachRemaining(
          name ->
              response
                  .transactionStates()
                  .add(describeError(name, Errors.COORDINATOR_NOT_AVAILABLE)));
      request.respond(response);
      return;
    }
    String name = names.next();
    coordinators.submitOperation(
        new CoordinatorOperation.DescribeId(name),
        result -> {
          Errors error =
              TransactionErrors.toError(
                  result, ApiKeys.DESCRIBE_TRANSACTIONS, request.getVersion());
          response
              .transactionStates()
              .add(
                  result.ids().isEmpty()
                      ? describeError(
                          name, result.isOk() ? Errors.TRANSACTIONAL_ID_NOT_FOUND : error)
                      : describeId(result.ids().getFirst()));
          describeIds(request, names, response, error);
        });
  }

  private DescribeTransactionsResponseData.TransactionState describeError(
      String name, Errors error) {
    return new DescribeTransactionsResponseData.TransactionState()
        .setTransactionalId(name)
        .setErrorCode(errors.recordError(error));
  }

  private DescribeTransactionsResponseData.TransactionState describeId(TransactionalId id) {
    Transaction transaction = id.transaction();
    var description =
        new DescribeTransactionsResponseData.TransactionState()
            .setTransactionalId(id.name())
            .setTransactionState(id.getState().getKafkaName())
            .setTransactionTimeoutMs(id.timeoutMs())
            .setTransactionStartTimeMs(
                id.getState() == TransactionState.EMPTY
                    ? -1
                    : transaction.startedAtMs() + clock.getStepOffsetMillis())
            .setProducerId(id.producer().producerId())
            .setProducerEpoch((short) id.producer().epoch());
    transaction
        .listPartitions(cluster.getMetadata())
        .forEach(
            (topic, indexes) ->
                description.topics().add(new TopicData().setTopic(topic).setPartitions(indexes)));
    return description;
  }
}
