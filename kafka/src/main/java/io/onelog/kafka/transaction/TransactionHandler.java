package io.onelog.kafka.transaction;

import static io.onelog.core.codec.ClusterVersion.V6;

import io.onelog.core.ShardId;
import io.onelog.core.loop.EventLoop;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.produce.ProducerIdHandler;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.kafka.protocol.ObservedTransaction;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.StreamKind;
import io.onelog.transaction.client.TransactionClient;
import io.onelog.transaction.protocol.CoordinatorOperation;
import io.onelog.transaction.protocol.CoordinatorResult;
import io.onelog.transaction.protocol.ProducerEpoch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData.AddPartitionsToTxnPartitionResult;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData.AddPartitionsToTxnTopicResult;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/** Serves a transactional InitProducerId, AddPartitionsToTxn, AddOffsetsToTxn and EndTxn. */
public final class TransactionHandler {
  private static final int FIRST_END_VERSION_WITH_EPOCH_BUMP = 5;

  /** Later versions are for Kafka's brokers. */
  private static final int LAST_CLIENT_ADD_PARTITIONS_VERSION = 3;

  private final EventLoop loop;
  private final ClusterView cluster;
  private final CoordinatorLocator locator;
  private final TransactionClient coordinators;
  private final ProducerIdHandler producerIds;
  private final ErrorCounter errors;
  private final EndConfirmation endConfirmation;
  private final OffsetsWatchdog offsetsWatchdog;

  public TransactionHandler(
      EventLoop loop,
      ClusterView cluster,
      CoordinatorLocator locator,
      TransactionClient coordinators,
      ProducerIdHandler producerIds,
      ErrorCounter errors) {
    this.loop = loop;
    this.cluster = cluster;
    this.locator = locator;
    this.coordinators = coordinators;
    this.producerIds = producerIds;
    this.errors = errors;
    endConfirmation = new EndConfirmation(loop, cluster);
    offsetsWatchdog = new OffsetsWatchdog(cluster);
  }

  public void registerApis(ApiRegistry registry) {
    producerIds.registerApis(registry, this::handleInit);
    registry.register(
        AddPartitionsToTxnRequestData.class,
        LAST_CLIENT_ADD_PARTITIONS_VERSION,
        ApiKeys.ADD_PARTITIONS_TO_TXN,
        this::handleAddPartitions);
    registry.register(
        AddOffsetsToTxnRequestData.class, 4, ApiKeys.ADD_OFFSETS_TO_TXN, this::handleAddOffsets);
    registry.register(EndTxnRequestData.class, 5, ApiKeys.END_TXN, this::handleEnd);
  }

  private void handleInit(KafkaRequest request, InitProducerIdRequestData body) {
    Consumer<Errors> refuser =
        error ->
            request.respond(
                new InitProducerIdResponseData()
                    .setErrorCode(errors.recordError(error))
                    .setProducerEpoch((short) -1));
    if (body.transactionalId().isEmpty()
        || (body.producerId() == -1) != (body.producerEpoch() == -1)) {
      refuser.accept(Errors.INVALID_REQUEST);
      return;
    }
    locator.ensureCoordinators(
        error -> {
          if (error == Errors.NONE) {
            producerIds.allocateId(
                request, spareId -> initProducer(request, body, spareId, refuser), refuser);
          } else {
            refuser.accept(error);
          }
        });
  }

  private void initProducer(
      KafkaRequest request,
      InitProducerIdRequestData body,
      long spareId,
      Consumer<Errors> refuser) {
    ProducerEpoch expected = new ProducerEpoch(body.producerId(), body.producerEpoch());
    boolean recordsCreator = cluster.getMetadata().getMembership().upgrade().isActive(V6);
    CoordinatorOperation init =
        new CoordinatorOperation.InitProducer(
            body.transactionalId(),
            expected,
            body.transactionTimeoutMs(),
            spareId,
            recordsCreator ? request.getUserName() : null);
    Consumer<CoordinatorResult> responder =
        result ->
            request.respond(
                new InitProducerIdResponseData()
                    .setErrorCode(recordError(request, ApiKeys.INIT_PRODUCER_ID, result))
                    .setProducerId(result.isOk() ? result.producer().producerId() : -1)
                    .setProducerEpoch((short) (result.isOk() ? result.producer().epoch() : -1)));
    // A request that has outlasted a pause of this node would fence the client that gave it up.
    request.checkClosed(
        loop,
        isClosed -> {
          if (isClosed) {
            refuser.accept(Errors.COORDINATOR_NOT_AVAILABLE);
          } else {
            coordinators.submitOperation(init, request::isClosed, responder);
          }
        });
  }

  private void handleAddPartitions(KafkaRequest request, AddPartitionsToTxnRequestData body) {
    List<ShardId> shardIds = new ArrayList<>();
    for (AddPartitionsToTxnTopic topic : body.v3AndBelowTopics()) {
      for (int index : topic.partitions()) {
        ShardId shardId = cluster.findShardId(topic.name(), index);
        if (shardId == null) {
          request.respond(
              createAddPartitionsResponse(
                  body,
                  (name, partition) ->
                      errors.recordError(
                          cluster.findShardId(name, partition) == null
                              ? Errors.UNKNOWN_TOPIC_OR_PARTITION
                              : Errors.OPERATION_NOT_ATTEMPTED)));
          return;
        }
        // An event stream refuses the records, and must get no marker.
        if (!StreamKind.fromStreamId(shardId.streamId()).holdsEvents()) {
          shardIds.add(shardId);
        }
      }
    }
    ProducerEpoch producer =
        new ProducerEpoch(body.v3AndBelowProducerId(), body.v3AndBelowProducerEpoch());
    addParticipants(
        request,
        ApiKeys.ADD_PARTITIONS_TO_TXN,
        new CoordinatorOperation.AddParticipants(
            body.v3AndBelowTransactionalId(), producer, shardIds, List.of()),
        code -> createAddPartitionsResponse(body, (_, _) -> code));
  }

  /** Returns a response with the code that {@code codeFinder} gives each topic and partition. */
  public static AddPartitionsToTxnResponseData createAddPartitionsResponse(
      AddPartitionsToTxnRequestData body, BiFunction<String, Integer, Short> codeFinder) {
    AddPartitionsToTxnResponseData response = new AddPartitionsToTxnResponseData();
    for (AddPartitionsToTxnTopic topic : body.v3AndBelowTopics()) {
      AddPartitionsToTxnTopicResult result =
          new AddPartitionsToTxnTopicResult().setName(topic.name());
      for (int index : topic.partitions()) {
        result
            .resultsByPartition()
            .add(
                new AddPartitionsToTxnPartitionResult()
                    .setPartitionIndex(index)
                    .setPartitionErrorCode(codeFinder.apply(topic.name(), index)));
      }
      response.resultsByTopicV3AndBelow().add(result);
    }
    return response;
  }

  private void handleAddOffsets(KafkaRequest request, AddOffsetsToTxnRequestData body) {
    if (body.groupId().isEmpty() || body.groupId().length() > GroupInfo.MAX_ID_LENGTH) {
      request.respond(
          new AddOffsetsToTxnResponseData()
              .setErrorCode(errors.recordError(Errors.INVALID_GROUP_ID)));
      return;
    }
    ProducerEpoch producer = new ProducerEpoch(body.producerId(), body.producerEpoch());
    addParticipants(
        request,
        ApiKeys.ADD_OFFSETS_TO_TXN,
        new CoordinatorOperation.AddParticipants(
            body.transactionalId(), producer, List.of(), List.of(body.groupId())),
        code -> new AddOffsetsToTxnResponseData().setErrorCode(code));
  }

  private void addParticipants(
      KafkaRequest request,
      ApiKeys api,
      CoordinatorOperation.AddParticipants add,
      Function<Short, ApiMessage> responseFactory) {
    coordinators.submitOperation(
        add,
        request::isClosed,
        result -> {
          if (result.isOk()) {
            request
                .getClientState()
                .setObservedTransaction(
                    new ObservedTransaction(
                        add.producer().producerId(), result.transactionNumber(), 0));
            add.groupIds()
                .forEach(
                    groupId ->
                        offsetsWatchdog.watchRequest(request, add.transactionalId(), groupId));
          }
          request.respond(responseFactory.apply(recordError(request, api, result)));
        });
  }

  private void handleEnd(KafkaRequest request, EndTxnRequestData body) {
    ProducerEpoch producer = new ProducerEpoch(body.producerId(), body.producerEpoch());
    if (request.getVersion() >= FIRST_END_VERSION_WITH_EPOCH_BUMP && producer.isExhausted()) {
      producerIds.allocateId(
          request,
          spareId -> endTransaction(request, body, producer, spareId),
          error ->
              request.respond(new EndTxnResponseData().setErrorCode(errors.recordError(error))));
    } else {
      endTransaction(request, body, producer, -1);
    }
  }

  private void endTransaction(
      KafkaRequest request, EndTxnRequestData body, ProducerEpoch producer, long spareId) {
    LongFunction<CoordinatorOperation> operationFactory =
        number ->
            new CoordinatorOperation.EndTransaction(
                body.transactionalId(),
                producer,
                body.committed(),
                request.getVersion() >= FIRST_END_VERSION_WITH_EPOCH_BUMP,
                spareId,
                number);
    long observedNumber =
        request
            .getClientState()
            .getObservedTransaction()
            .findNumber(body.producerId(), request.getEarliestSendNanos());
    coordinators.submitOperation(
        operationFactory.apply(observedNumber),
        result -> {
          if (result.status() != CoordinatorResult.Status.UNCONFIRMED || result.ids().isEmpty()) {
            respondToEnd(request, body, result);
            return;
          }
          endConfirmation.confirmRequest(
              request,
              result.ids().getFirst(),
              isConfirmed -> {
                if (isConfirmed) {
                  coordinators.submitOperation(
                      operationFactory.apply(result.transactionNumber()),
                      repeated -> respondToEnd(request, body, repeated));
                } else {
                  respondToEnd(request, body, result);
                }
              });
        });
  }

  private void respondToEnd(
      KafkaRequest request, EndTxnRequestData body, CoordinatorResult result) {
    EndTxnResponseData response =
        new EndTxnResponseData().setErrorCode(recordError(request, ApiKeys.END_TXN, result));
    if (result.isOk()) {
      response
          .setProducerId(result.producer().producerId())
          .setProducerEpoch((short) result.producer().epoch());
      request.getClientState().setObservedTransaction(ObservedTransaction.NONE);
    } else if (result.status() == CoordinatorResult.Status.UNCONFIRMED) {
      request
          .getClientState()
          .setObservedTransaction(
              new ObservedTransaction(
                  body.producerId(), result.transactionNumber(), loop.getMonotonicNanos()));
    }
    request.respond(response);
  }

  private short recordError(KafkaRequest request, ApiKeys api, CoordinatorResult result) {
    return errors.recordError(TransactionErrors.toError(result, api, request.getVersion()));
  }
}
