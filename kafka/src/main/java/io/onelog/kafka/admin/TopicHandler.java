package io.onelog.kafka.admin;

import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.cluster.TopicDefaults;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.CompletionCounter;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.metadata.ClusterSettings;
import io.onelog.metadata.Command;
import io.onelog.metadata.GrowthClient;
import io.onelog.metadata.ReplicationFactor;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsAssignment;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreatePartitionsResponseData.CreatePartitionsTopicResult;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicConfigs;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData.DeleteTopicState;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResultCollection;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Serves CreateTopics, DeleteTopics and CreatePartitions. */
public final class TopicHandler {
  /** Some clients send a timeout of 0, and still expect the decision. */
  private static final int MIN_GROWTH_WAIT_MS = 5_000;

  private static final int MAX_GROWTH_WAIT_MS = 60_000;

  /** The topic setting that holds the MQTT topic template. */
  public static final String TEMPLATE_KEY = "mqtt.topic.template";

  private static final int USE_DEFAULT = -1;

  private final ClusterView cluster;
  private final TopicDefaults defaults;
  private final TopicDeletionTimes deletionTimes;
  private final ErrorCounter errors;

  public TopicHandler(
      ClusterView cluster,
      TopicDefaults defaults,
      TopicDeletionTimes deletionTimes,
      ErrorCounter errors) {
    this.cluster = cluster;
    this.defaults = defaults;
    this.deletionTimes = deletionTimes;
    this.errors = errors;
  }

  public void registerApis(ApiRegistry registry) {
    registry.register(
        CreateTopicsRequestData.class, 7, ApiKeys.CREATE_TOPICS, this::handleCreateTopics);
    registry.register(
        DeleteTopicsRequestData.class, 6, ApiKeys.DELETE_TOPICS, this::handleDeleteTopics);
    registry.register(
        CreatePartitionsRequestData.class,
        3,
        ApiKeys.CREATE_PARTITIONS,
        this::handleCreatePartitions);
  }

  private void handleCreateTopics(KafkaRequest request, CreateTopicsRequestData body) {
    CreateTopicsResponseData response = new CreateTopicsResponseData();
    CompletionCounter completion = new CompletionCounter(() -> request.respond(response));
    for (CreatableTopic topic : body.topics()) {
      CreatableTopicResult result = new CreatableTopicResult().setName(topic.name());
      response.topics().add(result);
      createTopic(
          topic,
          body.validateOnly(),
          result,
          startOperation(completion, result::setErrorCode, result::setErrorMessage));
    }
    completion.seal();
  }

  private void createTopic(
      CreatableTopic topic,
      boolean validateOnly,
      CreatableTopicResult result,
      Consumer<AdminResult> callback) {
    AdminResult refusal = checkTopic(topic);
    if (refusal != null) {
      callback.accept(refusal);
      return;
    }
    StreamConfig config =
        defaults.createConfig(topic.name()).withPinned(!topic.assignments().isEmpty());
    try {
      for (CreatableTopicConfig entry : topic.configs()) {
        config = TopicSetting.fromKey(entry.name()).applyValue(config, entry.value());
      }
      TopicSetting.checkClusterVersion(config, cluster.getMetadata());
    } catch (IllegalArgumentException e) {
      callback.accept(AdminResult.createInvalidConfig(e));
      return;
    }
    List<List<Integer>> replicas =
        IntStream.range(0, topic.assignments().size())
            .mapToObj(index -> topic.assignments().find(index).brokerIds())
            .toList();
    AdminResult validation = AdminResult.validateSites(cluster.getMetadata(), replicas);
    if (!validation.isOk()) {
      callback.accept(validation);
      return;
    }
    int defaultCount = replicas.isEmpty() ? defaults.shardCount() : replicas.size();
    int shardCount = topic.numPartitions() == USE_DEFAULT ? defaultCount : topic.numPartitions();
    Command.CreateStream create =
        new Command.CreateStream(topic.name(), shardCount, config, validateOnly, replicas);
    AdminCommands.submitCommand(
        cluster,
        create,
        outcome -> {
          if (outcome.isOk()) {
            describeCreatedTopic(create, result);
          }
          callback.accept(outcome);
        });
  }

  private @Nullable AdminResult checkTopic(CreatableTopic topic) {
    if (!StreamInfo.isValidName(topic.name())) {
      return new AdminResult(
          Errors.INVALID_TOPIC_EXCEPTION,
          "a topic name has 1 to 249 ASCII letters, digits, '.', '_' or '-'");
    }
    if (IntStream.range(0, topic.assignments().size())
        .anyMatch(index -> topic.assignments().find(index) == null)) {
      return new AdminResult(
          Errors.INVALID_REPLICA_ASSIGNMENT, "the assigned partitions must be consecutive from 0");
    }
    int factor = topic.replicationFactor();
    if (factor != USE_DEFAULT && (factor < 1 || factor > getReplicaCount())) {
      return new AdminResult(
          Errors.INVALID_REPLICATION_FACTOR,
          "replicationFactor=%d is not from 1 to %d".formatted(factor, getReplicaCount()));
    }
    return null;
  }

  /** Before the cluster has formed, the controller refuses every topic. */
  private int getReplicaCount() {
    int count = ReplicationFactor.computeReplicaCount(cluster.getMetadata());
    return count > 0 ? count : ClusterSettings.DEFAULT.replicationFactor();
  }

  private void describeCreatedTopic(Command.CreateStream create, CreatableTopicResult result) {
    result.setNumPartitions(create.shardCount()).setReplicationFactor((short) getReplicaCount());
    StreamInfo stream = cluster.findStream(create.name());
    if (stream != null) {
      result
          .setTopicId(ClusterView.getTopicId(stream))
          .setReplicationFactor((short) stream.shards().getFirst().replicas().size());
    }
    for (TopicSetting setting : TopicSetting.values()) {
      result
          .configs()
          .add(
              new CreatableTopicConfigs()
                  .setName(setting.getKey())
                  .setValue(setting.getValue(create.config()))
                  .setReadOnly(setting.isReadOnly())
                  .setConfigSource(setting.getSourceId(create.name(), create.config())));
    }
  }

  private void handleDeleteTopics(KafkaRequest request, DeleteTopicsRequestData body) {
    List<DeleteTopicState> topics = new ArrayList<>(body.topics());
    body.topicNames().forEach(name -> topics.add(new DeleteTopicState().setName(name)));
    DeleteTopicsResponseData response = new DeleteTopicsResponseData();
    // Unknown ids have equal names, for which a resize takes cubic time.
    response.setResponses(new DeletableTopicResultCollection(topics.size() + 1));
    CompletionCounter completion = new CompletionCounter(() -> request.respond(response));
    // The barrier makes a topic visible that was created through another node a moment ago.
    AdminCommands.submitCommand(
        cluster,
        new Command.Barrier(),
        barrier -> {
          AdminResult precondition = barrier.isOk() ? checkRequestAge(request, topics) : barrier;
          topics.forEach(
              topic -> response.responses().add(deleteTopic(topic, precondition, completion)));
          completion.seal();
        });
  }

  /**
   * Refuses all {@code topics} if one may be meant for its deleted predecessor, because the Java
   * client repeats the whole request after a {@code NOT_CONTROLLER}.
   */
  private AdminResult checkRequestAge(KafkaRequest request, List<DeleteTopicState> topics) {
    for (DeleteTopicState topic : topics) {
      if (topic.name() != null
          && cluster.findStream(topic.name()) != null
          && deletionTimes.mayPrecedeDeletion(request, topic.name())) {
        return new AdminResult(
            Errors.NOT_CONTROLLER,
            "a requested topic has been deleted and created again since the connection's last response; repeat the request to delete the new topic");
      }
    }
    return AdminResult.OK;
  }

  private DeletableTopicResult deleteTopic(
      DeleteTopicState topic, AdminResult precondition, CompletionCounter completion) {
    DeletableTopicResult result =
        new DeletableTopicResult().setName(topic.name()).setTopicId(topic.topicId());
    Consumer<AdminResult> callback =
        startOperation(completion, result::setErrorCode, result::setErrorMessage);
    StreamInfo stream =
        topic.name() == null
            ? cluster.findStream(topic.topicId())
            : cluster.findStream(topic.name());
    if (!precondition.isOk()) {
      callback.accept(precondition);
    } else if (stream == null) {
      callback.accept(
          topic.name() == null
              ? new AdminResult(Errors.UNKNOWN_TOPIC_ID, "no topic has id " + topic.topicId())
              : AdminResult.createUnknownTopic());
    } else {
      result.setName(stream.name()).setTopicId(ClusterView.getTopicId(stream));
      AdminCommands.submitCommand(cluster, new Command.DeleteStream(stream.id()), callback);
    }
    return result;
  }

  private void handleCreatePartitions(KafkaRequest request, CreatePartitionsRequestData body) {
    CreatePartitionsResponseData response = new CreatePartitionsResponseData();
    CompletionCounter completion = new CompletionCounter(() -> request.respond(response));
    for (CreatePartitionsTopic topic : body.topics()) {
      CreatePartitionsTopicResult result = new CreatePartitionsTopicResult().setName(topic.name());
      response.results().add(result);
      Consumer<AdminResult> callback =
          startOperation(completion, result::setErrorCode, result::setErrorMessage);
      List<List<Integer>> replicas =
          topic.assignments() == null
              ? List.of()
              : topic.assignments().stream().map(CreatePartitionsAssignment::brokerIds).toList();
      AdminResult validation = AdminResult.validateSites(cluster.getMetadata(), replicas);
      if (!validation.isOk()) {
        callback.accept(validation);
        continue;
      }
      Command.AddShards command =
          new Command.AddShards(topic.name(), topic.count(), body.validateOnly(), replicas);
      Duration timeout =
          Duration.ofMillis(Math.clamp(body.timeoutMs(), MIN_GROWTH_WAIT_MS, MAX_GROWTH_WAIT_MS));
      AdminCommands.runOperation(
          cluster,
          onResult ->
              GrowthClient.addShards(
                  cluster.getLoop(), cluster.getClient(), command, timeout, onResult),
          callback);
    }
    completion.seal();
  }

  /** Returns the callback that completes the operation, and reports its outcome. */
  private Consumer<AdminResult> startOperation(
      CompletionCounter completion,
      Consumer<Short> errorCodeSetter,
      Consumer<@Nullable String> messageSetter) {
    completion.startOperation();
    return outcome -> {
      errorCodeSetter.accept(errors.recordError(outcome.error()));
      messageSetter.accept(outcome.message());
      completion.completeOperation();
    };
  }
}
