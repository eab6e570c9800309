package io.onelog.kafka.access;

import static io.onelog.kafka.access.Guards.describeOperations;
import static io.onelog.kafka.access.Guards.isClusterAllowed;
import static io.onelog.kafka.access.Guards.isStreamAllowed;
import static io.onelog.kafka.access.Guards.removeDenied;
import static io.onelog.metadata.access.AccessOperation.DESCRIBE;
import static io.onelog.metadata.access.AccessOperation.MANAGE;

import io.onelog.kafka.admin.TopicHandler;
import io.onelog.kafka.cluster.TopicDefaults;
import io.onelog.kafka.cluster.TopicDirectory;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.TopicTemplate;
import io.onelog.metadata.access.Resource;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreatePartitionsResponseData.CreatePartitionsTopicResult;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData.DeleteTopicState;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResultCollection;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopicCollection;
import org.apache.kafka.common.protocol.Errors;

/**
 * Guards the APIs that list, create and delete topics. The answer for a name that the client may
 * not describe is the same whether or not the topic exists.
 */
final class TopicGuards {
  private static final int FIRST_METADATA_VERSION_WITH_NULL_NAMES = 12;

  private final Guards guards;
  private final TopicDirectory directory;
  private final TopicDefaults defaults;

  TopicGuards(Guards guards, TopicDirectory directory, TopicDefaults defaults) {
    this.guards = guards;
    this.directory = directory;
    this.defaults = defaults;
  }

  void registerGuards(ApiRegistry registry) {
    registry.registerGuard(MetadataRequestData.class, this::guardMetadata);
    registry.registerGuard(DescribeClusterRequestData.class, TopicGuards::guardDescribeCluster);
    registry.registerGuard(CreateTopicsRequestData.class, this::guardCreateTopics);
    registry.registerGuard(DeleteTopicsRequestData.class, this::guardDeleteTopics);
    registry.registerGuard(CreatePartitionsRequestData.class, this::guardCreatePartitions);
  }

  private void guardMetadata(KafkaRequest request, MetadataRequestData body) {
    boolean listsAll =
        body.topics() == null || (request.getVersion() == 0 && body.topics().isEmpty());
    List<MetadataRequestTopic> denied =
        listsAll ? List.of() : removeDenied(body.topics(), topic -> canQuery(request, body, topic));
    request.editResponse(
        MetadataResponseData.class,
        response -> {
          // In version 0, a request whose topics were all denied reads as one for all topics.
          if (!listsAll && body.topics().isEmpty()) {
            response.topics().clear();
          }
          response.topics().removeIf(topic -> isHidden(request, topic));
          if (body.includeTopicAuthorizedOperations()) {
            response.topics().stream()
                .filter(topic -> topic.errorCode() == Errors.NONE.code())
                .forEach(
                    topic ->
                        topic.setTopicAuthorizedOperations(
                            describeOperations(request, Resource.STREAM, topic.name())));
          }
          if (body.includeClusterAuthorizedOperations()) {
            response.setClusterAuthorizedOperations(
                describeOperations(request, Resource.CLUSTER, ""));
          }
          if (!denied.isEmpty()) {
            // As in the handler, the table must not be resized.
            var topics =
                new MetadataResponseTopicCollection(response.topics().size() + denied.size() + 1);
            response.topics().forEach(topic -> topics.add(topic.duplicate()));
            denied.forEach(topic -> topics.add(denyMetadata(request, topic)));
            response.setTopics(topics);
          }
        });
  }

  private boolean canQuery(
      KafkaRequest request, MetadataRequestData body, MetadataRequestTopic topic) {
    String name = topic.name();
    StreamInfo streamById = directory.findStream(topic.topicId());
    if (streamById != null && !isStreamAllowed(request, DESCRIBE, streamById.name())) {
      return false;
    }
    // The Java consumer asks by id with an empty name.
    if (name == null || (name.isEmpty() && !topic.topicId().equals(Uuid.ZERO_UUID))) {
      return true;
    }
    boolean createsTopic =
        defaults.autoCreate()
            && body.allowAutoTopicCreation()
            && directory.findStream(name) == null;
    return isStreamAllowed(request, createsTopic ? MANAGE : DESCRIBE, name);
  }

  private static boolean isHidden(KafkaRequest request, MetadataResponseTopic topic) {
    return topic.errorCode() == Errors.NONE.code()
        && !isStreamAllowed(request, DESCRIBE, topic.name());
  }

  private MetadataResponseTopic denyMetadata(KafkaRequest request, MetadataRequestTopic topic) {
    boolean needsName =
        topic.name() == null && request.getVersion() < FIRST_METADATA_VERSION_WITH_NULL_NAMES;
    return new MetadataResponseTopic()
        .setName(needsName ? "" : topic.name())
        .setTopicId(topic.topicId())
        .setErrorCode(guards.denyTopic(request));
  }

  /** Every authenticated client learns the brokers from Metadata anyway. */
  private static void guardDescribeCluster(KafkaRequest request, DescribeClusterRequestData body) {
    if (body.includeClusterAuthorizedOperations()) {
      request.editResponse(
          DescribeClusterResponseData.class,
          response ->
              response.setClusterAuthorizedOperations(
                  describeOperations(request, Resource.CLUSTER, "")));
    }
  }

  private void guardCreateTopics(KafkaRequest request, CreateTopicsRequestData body) {
    List<CreatableTopic> denied =
        removeDenied(body.topics(), topic -> isStreamAllowed(request, MANAGE, topic.name()));
    List<CreatableTopic> deniedTemplates =
        removeDenied(
            body.topics(), topic -> !claimsMqttTopics(topic) || isClusterAllowed(request, MANAGE));
    request.editResponse(
        CreateTopicsResponseData.class,
        response -> {
          for (CreatableTopic topic : denied) {
            response
                .topics()
                .add(
                    new CreatableTopicResult()
                        .setName(topic.name())
                        .setErrorCode(guards.denyTopic(request))
                        .setErrorMessage("no rule allows you to manage this stream"));
          }
          for (CreatableTopic topic : deniedTemplates) {
            response
                .topics()
                .add(
                    new CreatableTopicResult()
                        .setName(topic.name())
                        .setErrorCode(guards.denyCluster(request))
                        .setErrorMessage("an MQTT template needs a rule to manage the cluster"));
          }
        });
  }

  /** A template of one's own would divert the messages of topics that belong to others. */
  private static boolean claimsMqttTopics(CreatableTopic topic) {
    List<String> harmless =
        List.of(
            TopicTemplate.NONE.toString(), TopicTemplate.createDefault(topic.name()).toString());
    return topic.configs().stream()
        .filter(entry -> entry.name().equals(TopicHandler.TEMPLATE_KEY) && entry.value() != null)
        .anyMatch(entry -> !harmless.contains(entry.value()));
  }

  private void guardDeleteTopics(KafkaRequest request, DeleteTopicsRequestData body) {
    List<DeleteTopicState> denied = removeDenied(body.topics(), topic -> canDelete(request, topic));
    removeDenied(body.topicNames(), name -> isStreamAllowed(request, MANAGE, name))
        .forEach(name -> denied.add(new DeleteTopicState().setName(name)));
    request.editResponse(
        DeleteTopicsResponseData.class,
        response -> {
          // As in the handler, the table must not be resized.
          var results =
              new DeletableTopicResultCollection(response.responses().size() + denied.size() + 1);
          response.responses().forEach(result -> results.add(result.duplicate()));
          response.setResponses(results);
          for (DeleteTopicState topic : denied) {
            response
                .responses()
                .add(
                    new DeletableTopicResult()
                        .setName(topic.name())
                        .setTopicId(topic.topicId())
                        .setErrorCode(guards.denyTopic(request)));
          }
        });
  }

  /** The handler may find an id that is unknown here, because it first waits for a newer image. */
  private boolean canDelete(KafkaRequest request, DeleteTopicState topic) {
    if (topic.name() != null) {
      return isStreamAllowed(request, MANAGE, topic.name());
    }
    StreamInfo stream = directory.findStream(topic.topicId());
    return stream == null
        ? request.getPermissions().isAllowed(MANAGE, Resource.STREAM)
        : isStreamAllowed(request, MANAGE, stream.name());
  }

  private void guardCreatePartitions(KafkaRequest request, CreatePartitionsRequestData body) {
    var denied =
        removeDenied(body.topics(), topic -> isStreamAllowed(request, MANAGE, topic.name()));
    request.editResponse(
        CreatePartitionsResponseData.class,
        response -> {
          for (var topic : denied) {
            response
                .results()
                .add(
                    new CreatePartitionsTopicResult()
                        .setName(topic.name())
                        .setErrorCode(guards.denyTopic(request)));
          }
        });
  }
}
