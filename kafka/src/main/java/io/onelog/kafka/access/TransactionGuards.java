package io.onelog.kafka.access;

import static io.onelog.kafka.access.Guards.isGroupAllowed;
import static io.onelog.kafka.access.Guards.isStreamAllowed;
import static io.onelog.kafka.access.Guards.isTransactionAllowed;
import static io.onelog.kafka.access.Guards.removeDenied;
import static io.onelog.metadata.access.AccessOperation.DESCRIBE;
import static io.onelog.metadata.access.AccessOperation.READ;
import static io.onelog.metadata.access.AccessOperation.WRITE;

import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.kafka.transaction.TransactionHandler;
import java.util.List;
import java.util.function.Supplier;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData.TxnOffsetCommitResponsePartition;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData.TxnOffsetCommitResponseTopic;
import org.apache.kafka.common.protocol.Errors;

/** Guards the APIs that extend, end, list and describe transactions, by Kafka's rules. */
final class TransactionGuards {
  private final Guards guards;

  TransactionGuards(Guards guards) {
    this.guards = guards;
  }

  void registerGuards(ApiRegistry registry) {
    registry.registerGuard(AddPartitionsToTxnRequestData.class, this::guardAddPartitions);
    registry.registerGuard(AddOffsetsToTxnRequestData.class, this::guardAddOffsets);
    registry.registerGuard(TxnOffsetCommitRequestData.class, this::guardOffsetCommit);
    registry.registerGuard(EndTxnRequestData.class, this::guardEnd);
    registry.registerGuard(ListTransactionsRequestData.class, (request, _) -> guardList(request));
    registry.registerGuard(DescribeTransactionsRequestData.class, this::guardDescribe);
  }

  private void guardAddPartitions(KafkaRequest request, AddPartitionsToTxnRequestData body) {
    if (!isTransactionAllowed(request, WRITE, body.v3AndBelowTransactionalId())) {
      request.respond(
          TransactionHandler.createAddPartitionsResponse(
              body, (_, _) -> guards.denyTransaction(request)));
    } else if (!body.v3AndBelowTopics().stream()
        .allMatch(topic -> isStreamAllowed(request, WRITE, topic.name()))) {
      request.respond(
          TransactionHandler.createAddPartitionsResponse(
              body,
              (name, _) ->
                  isStreamAllowed(request, WRITE, name)
                      ? Errors.OPERATION_NOT_ATTEMPTED.code()
                      : guards.denyTopic(request)));
    }
  }

  private void guardAddOffsets(KafkaRequest request, AddOffsetsToTxnRequestData body) {
    if (!isTransactionAllowed(request, WRITE, body.transactionalId())) {
      request.respond(
          new AddOffsetsToTxnResponseData().setErrorCode(guards.denyTransaction(request)));
    } else if (!isGroupAllowed(request, READ, body.groupId())) {
      request.respond(new AddOffsetsToTxnResponseData().setErrorCode(guards.denyGroup(request)));
    }
  }

  private void guardOffsetCommit(KafkaRequest request, TxnOffsetCommitRequestData body) {
    boolean isOwner = isTransactionAllowed(request, WRITE, body.transactionalId());
    boolean isMember = isOwner && isGroupAllowed(request, READ, body.groupId());
    var denied =
        removeDenied(
            body.topics(), topic -> isMember && isStreamAllowed(request, READ, topic.name()));
    Supplier<Short> idDenial =
        () -> isOwner ? guards.denyGroup(request) : guards.denyTransaction(request);
    request.editResponse(
        TxnOffsetCommitResponseData.class,
        response -> {
          for (var topic : denied) {
            var result = new TxnOffsetCommitResponseTopic().setName(topic.name());
            for (var partition : topic.partitions()) {
              result
                  .partitions()
                  .add(
                      new TxnOffsetCommitResponsePartition()
                          .setPartitionIndex(partition.partitionIndex())
                          .setErrorCode(isMember ? guards.denyTopic(request) : idDenial.get()));
            }
            response.topics().add(result);
          }
        });
    if (!isMember) {
      request.respond(new TxnOffsetCommitResponseData());
    }
  }

  private void guardEnd(KafkaRequest request, EndTxnRequestData body) {
    if (!isTransactionAllowed(request, WRITE, body.transactionalId())) {
      request.respond(new EndTxnResponseData().setErrorCode(guards.denyTransaction(request)));
    }
  }

  private static void guardList(KafkaRequest request) {
    request.editResponse(
        ListTransactionsResponseData.class,
        response ->
            response
                .transactionStates()
                .removeIf(
                    state -> !isTransactionAllowed(request, DESCRIBE, state.transactionalId())));
  }

  private void guardDescribe(KafkaRequest request, DescribeTransactionsRequestData body) {
    List<String> denied =
        removeDenied(body.transactionalIds(), id -> isTransactionAllowed(request, DESCRIBE, id));
    request.editResponse(
        DescribeTransactionsResponseData.class,
        response -> {
          for (var state : response.transactionStates()) {
            var _ =
                removeDenied(
                    state.topics(), topic -> isStreamAllowed(request, DESCRIBE, topic.topic()));
          }
          for (String id : denied) {
            response
                .transactionStates()
                .add(
                    new DescribeTransactionsResponseData.TransactionState()
                        .setTransactionalId(id)
                        .setErrorCode(guards.denyTransaction(request)));
          }
        });
  }
}
