package io.onelog.kafka.admin;

import static io.onelog.kafka.testing.KafkaCluster.TOPIC;
import static io.onelog.kafka.testing.Requests.METADATA_VERSION;
import static io.onelog.kafka.testing.Requests.assertError;
import static io.onelog.kafka.testing.Requests.describeTopic;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.WireClient;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterableConfig;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopicAdministrationTest {
  private static final String NAME = "orders";
  private static final byte TOPIC_RESOURCE = 2;

  private final KafkaCluster cluster = new KafkaCluster();
  private final WireClient admin = cluster.connect(1);

  @Test
  void shouldListClientTopicsOnly() {
    MetadataResponseData response =
        admin.call(new MetadataRequestData().setTopics(null), METADATA_VERSION);

    assertThat(response.topics())
        .extracting(MetadataResponseTopic::name)
        .containsExactly("readings", "commands", "mqtt");
  }

  @Test
  void shouldRaiseReplicationFactorOfOne() {
    CreatableTopicResult result = createTopic(describeNewTopic(), false);

    assertThat(result.replicationFactor()).isEqualTo((short) 3);
    assertThat(describeTopic(admin, NAME).partitions())
        .hasSize(2)
        .allMatch(partition -> partition.replicaNodes().size() == 3);
    assertError(createTopic(describeNewTopic(), false).errorCode(), Errors.TOPIC_ALREADY_EXISTS);
  }

  @Test
  void shouldCreateNothingWhenValidating() {
    assertError(createTopic(describeNewTopic(), true).errorCode(), Errors.NONE);
    assertError(describeTopic(admin, NAME).errorCode(), Errors.UNKNOWN_TOPIC_OR_PARTITION);
  }

  @ParameterizedTest
  @CsvSource({
    "cleanup.policy, compact, only cleanup.policy=delete",
    "segment.bytes, 1000, does not support the topic setting 'segment.bytes'",
    "retention.ms, soon, retention.ms must be",
    "retention.bytes, -2, retention.bytes must be",
    "retention.delete.unread, yes, true or false",
    "min.insync.replicas, 3, only min.insync.replicas=2",
    "mqtt.topic.template, devices/{key}/#, overlaps",
  })
  void shouldRefuseUnsupportedSettingAndSayWhy(String key, String value, String expectedMessage) {
    CreatableTopic topic = describeNewTopic();
    topic.configs().add(new CreatableTopicConfig().setName(key).setValue(value));

    CreatableTopicResult result = createTopic(topic, false);

    assertError(result.errorCode(), Errors.INVALID_CONFIG);
    assertThat(result.errorMessage()).contains(expectedMessage);
  }

  @Test
  void shouldGiveRecreatedTopicNewId() {
    Uuid firstId = createTopic(describeNewTopic(), false).topicId();

    DeleteTopicsResponseData deleted =
        admin.call(new DeleteTopicsRequestData().setTopicNames(List.of(NAME)), 5);

    assertError(deleted.responses().find(NAME).errorCode(), Errors.NONE);
    assertError(describeTopic(admin, NAME).errorCode(), Errors.UNKNOWN_TOPIC_OR_PARTITION);
    assertThat(createTopic(describeNewTopic(), false).topicId()).isNotIn(firstId, Uuid.ZERO_UUID);
  }

  @Test
  void shouldAlterRetentionButNotTheTemplate() {
    assertError(alterSetting("retention.ms", "60000"), Errors.NONE);
    assertError(alterSetting("mqtt.topic.template", "other/{key}"), Errors.INVALID_CONFIG);

    DescribeConfigsResource resource =
        new DescribeConfigsResource().setResourceType(TOPIC_RESOURCE).setResourceName(TOPIC);
    DescribeConfigsResponseData response =
        admin.call(new DescribeConfigsRequestData().setResources(List.of(resource)), 4);
    assertThat(response.results().getFirst().configs())
        .extracting(DescribeConfigsResourceResult::name, DescribeConfigsResourceResult::value)
        .contains(
            tuple("retention.ms", "60000"),
            tuple("mqtt.topic.template", "devices/{key}/readings/#"));
  }

  @Test
  void shouldRefuseToAddPartitions() {
    CreatePartitionsRequestData request = new CreatePartitionsRequestData();
    request.topics().add(new CreatePartitionsTopic().setName(TOPIC).setCount(100));

    CreatePartitionsResponseData response = admin.call(request, 3);

    assertError(response.results().getFirst().errorCode(), Errors.POLICY_VIOLATION);
  }

  private static CreatableTopic describeNewTopic() {
    return new CreatableTopic().setName(NAME).setNumPartitions(2).setReplicationFactor((short) 1);
  }

  private CreatableTopicResult createTopic(CreatableTopic topic, boolean validateOnly) {
    CreateTopicsRequestData request = new CreateTopicsRequestData().setValidateOnly(validateOnly);
    request.topics().add(topic);
    return admin.<CreateTopicsResponseData>call(request, 7).topics().find(NAME);
  }

  private short alterSetting(String key, String value) {
    IncrementalAlterConfigsRequestData.AlterConfigsResource resource =
        new IncrementalAlterConfigsRequestData.AlterConfigsResource()
            .setResourceType(TOPIC_RESOURCE)
            .setResourceName(TOPIC);
    resource.configs().add(new AlterableConfig().setName(key).setValue(value));
    IncrementalAlterConfigsRequestData request = new IncrementalAlterConfigsRequestData();
    request.resources().add(resource);
    return admin
        .<IncrementalAlterConfigsResponseData>call(request, 1)
        .responses()
        .getFirst()
        .errorCode();
  }
}
