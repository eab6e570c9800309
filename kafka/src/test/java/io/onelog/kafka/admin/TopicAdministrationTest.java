package io.onelog.kafka.admin;

import static io.onelog.kafka.testing.KafkaCluster.TOPIC;
import static io.onelog.kafka.testing.Requests.METADATA_VERSION;
import static io.onelog.kafka.testing.Requests.assertError;
import static io.onelog.kafka.testing.Requests.describeTopic;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.KafkaConfig;
import io.onelog.kafka.cluster.TopicDefaults;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.Requests;
import io.onelog.kafka.testing.WireClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsAssignment;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableReplicaAssignment;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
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
        .containsExactly("readings", "commands", "mqtt", "onelog.deliveries", "onelog.presence");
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
    "cleanup.policy, shred, cleanup.policy must be",
    "segment.bytes, 1000, segment.bytes must be an integer of at least 1048576",
    "min.cleanable.dirty.ratio, NaN, a number from 0 to 1",
    "preallocate, true, does not support the topic setting 'preallocate'",
    "flush.messages, 0, flush.messages must be an integer of at least 1",
    "segment.ms, 0, segment.ms must be an integer of at least 1",
    "max.message.bytes, 15728641, must be at most 15728640",
    "compression.type, brotli, compression.type must be",
    "message.timestamp.type, Now, must be CreateTime or LogAppendTime",
    "retention.ms, soon, retention.ms must be",
    "retention.bytes, -2, retention.bytes must be",
    "retention.delete.unread, yes, true or false",
    "mqtt.message.expiry.seconds, 0, from 1 to",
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

    assertThat(describeSettings())
        .contains("retention.ms=60000", "mqtt.topic.template=devices/{key}/readings/#");
  }

  @Test
  void shouldAppendToAndSubtractFromCleanupPolicyOnly() {
    assertError(alterSetting(OpType.APPEND, "cleanup.policy", "compact"), Errors.NONE);
    assertThat(describeSettings()).contains("cleanup.policy=compact,delete");
    assertError(alterSetting(OpType.SUBTRACT, "cleanup.policy", "delete"), Errors.NONE);
    assertThat(describeSettings()).contains("cleanup.policy=compact");

    assertError(alterSetting(OpType.SUBTRACT, "cleanup.policy", "compact"), Errors.INVALID_CONFIG);
    assertError(alterSetting(OpType.APPEND, "retention.ms", "1"), Errors.INVALID_CONFIG);
  }

  @Test
  void shouldReportTheFlushLimitsThatItMeets() {
    assertError(alterSetting("flush.ms", "1000"), Errors.NONE);

    assertThat(describeSettings()).contains("flush.ms=0", "flush.messages=1");
  }

  @Test
  void shouldRefuseMaxCompactionLagBelowMinimum() {
    assertError(alterSetting("min.compaction.lag.ms", "1000"), Errors.NONE);
    assertError(alterSetting("max.compaction.lag.ms", "999"), Errors.INVALID_CONFIG);
  }

  @Test
  void shouldApplyConcurrentAlterationsOfDifferentSettings() {
    List<String> keys = List.of("retention.ms", "retention.bytes", "delete.retention.ms");
    List<WireClient> clients = List.of(cluster.connect(0), cluster.connect(1), cluster.connect(2));
    List<WireClient.Call<IncrementalAlterConfigsResponseData>> calls = new ArrayList<>();
    for (int index = 0; index < keys.size(); index++) {
      calls.add(
          clients
              .get(index)
              .send(Requests.createAlteration(TOPIC, OpType.SET, keys.get(index), "77"), 1));
    }

    calls.forEach(
        call -> assertError(call.awaitResponse().responses().getFirst().errorCode(), Errors.NONE));

    cluster.runFor(Duration.ofSeconds(1));
    assertThat(describeSettings())
        .contains("retention.ms=77", "retention.bytes=77", "delete.retention.ms=77");
  }

  @Test
  void shouldResetChangeableSettingsThatAlterConfigsOmitsButKeepPinning() {
    assertError(alterSetting("retention.bytes", "77"), Errors.NONE);
    assertError(alterSetting("replicas.pinned", "true"), Errors.NONE);
    var resource =
        new AlterConfigsRequestData.AlterConfigsResource()
            .setResourceType(TOPIC_RESOURCE)
            .setResourceName(TOPIC);
    resource
        .configs()
        .add(new AlterConfigsRequestData.AlterableConfig().setName("retention.ms").setValue("5"));
    AlterConfigsRequestData request = new AlterConfigsRequestData();
    request.resources().add(resource);

    admin.call(request, 2);

    assertThat(describeSettings())
        .contains(
            "retention.ms=5",
            "retention.bytes=-1",
            "replicas.pinned=true",
            "mqtt.topic.template=devices/{key}/readings/#");
  }

  @Test
  void shouldCreateNamedTopicOnlyIfNodeAndClientAllowIt() {
    assertError(describeTopic(admin, NAME).errorCode(), Errors.UNKNOWN_TOPIC_OR_PARTITION);
    WireClient client =
        new KafkaCluster(KafkaConfig.DEFAULT.withTopics(new TopicDefaults(5, true, true)))
            .connect(0);

    MetadataResponseData response =
        client.call(
            Requests.createMetadata(NAME).setAllowAutoTopicCreation(false), METADATA_VERSION);

    assertError(response.topics().find(NAME).errorCode(), Errors.UNKNOWN_TOPIC_OR_PARTITION);
    assertThat(describeTopic(client, NAME).partitions()).hasSize(5);
    assertError(describeTopic(client, "a/b").errorCode(), Errors.INVALID_TOPIC_EXCEPTION);
  }

  @Test
  void shouldAddPartitionsExceptToCatchAllTopic() {
    CreatableTopic topic = describeNewTopic();
    topic.configs().add(new CreatableTopicConfig().setName("mqtt.topic.template").setValue("none"));
    createTopic(topic, false);

    assertError(addPartitions("mqtt", 100), Errors.POLICY_VIOLATION);
    assertError(addPartitions(NAME, 2), Errors.INVALID_PARTITIONS);
    assertError(addPartitions(NAME, 5), Errors.NONE);

    ProduceRequestData produce = Requests.createProduce(4, Requests.createBatch("a"));
    produce.topicData().iterator().next().setName(NAME);
    ProduceResponseData response =
        cluster
            .connect(describeTopic(admin, NAME).partitions().get(4).leaderId())
            .call(produce, Requests.PRODUCE_VERSION);
    assertError(Requests.getResult(response).errorCode(), Errors.NONE);
  }

  @Test
  void shouldKeepReplicasAsAssignedUntilTheyAreUnpinned() {
    CreatableTopic topic = describeAssignedTopic(0, List.of(2, 0, 1));
    topic.configs().add(new CreatableTopicConfig().setName("mqtt.topic.template").setValue("none"));
    assertError(createTopic(topic, false).errorCode(), Errors.NONE);
    var assignment = new CreatePartitionsAssignment().setBrokerIds(List.of(2, 1, 0));

    assertError(addPartitions(NAME, 3, assignment), Errors.INVALID_REPLICA_ASSIGNMENT);
    assertError(addPartitions(NAME, 2, assignment), Errors.NONE);
    cluster.runFor(Duration.ofMinutes(1));

    assertThat(describeTopic(admin, NAME).partitions())
        .allMatch(partition -> partition.leaderId() == 2)
        .map(partition -> partition.replicaNodes())
        .containsExactly(List.of(2, 0, 1), List.of(2, 1, 0));

    cluster.setTopicSetting(NAME, "replicas.pinned", "false");
    cluster.runFor(Duration.ofMinutes(1));
    assertThat(describeTopic(admin, NAME).partitions())
        .anyMatch(partition -> partition.leaderId() != 2);
  }

  @Test
  void shouldRefuseUnusableAssignment() {
    for (CreatableTopic topic :
        List.of(
            describeAssignedTopic(1, List.of(0, 1, 2)),
            describeAssignedTopic(0, List.of(0)),
            describeAssignedTopic(0, List.of(0, 1, 1)),
            describeAssignedTopic(0, List.of(0, 1, 7)))) {
      assertError(createTopic(topic, false).errorCode(), Errors.INVALID_REPLICA_ASSIGNMENT);
    }
  }

  private static CreatableTopic describeAssignedTopic(int partition, List<Integer> nodeIds) {
    CreatableTopic topic =
        new CreatableTopic().setName(NAME).setNumPartitions(-1).setReplicationFactor((short) -1);
    topic
        .assignments()
        .add(new CreatableReplicaAssignment().setPartitionIndex(partition).setBrokerIds(nodeIds));
    return topic;
  }

  private short addPartitions(String name, int count, CreatePartitionsAssignment... assignments) {
    CreatePartitionsRequestData request = new CreatePartitionsRequestData();
    request
        .topics()
        .add(
            new CreatePartitionsTopic()
                .setName(name)
                .setCount(count)
                .setAssignments(List.of(assignments)));
    return admin.<CreatePartitionsResponseData>call(request, 3).results().getFirst().errorCode();
  }

  private static CreatableTopic describeNewTopic() {
    return new CreatableTopic().setName(NAME).setNumPartitions(2).setReplicationFactor((short) 1);
  }

  private CreatableTopicResult createTopic(CreatableTopic topic, boolean validateOnly) {
    CreateTopicsRequestData request = new CreateTopicsRequestData().setValidateOnly(validateOnly);
    request.topics().add(topic);
    return admin.<CreateTopicsResponseData>call(request, 7).topics().find(NAME);
  }

  private List<String> describeSettings() {
    DescribeConfigsResource resource =
        new DescribeConfigsResource().setResourceType(TOPIC_RESOURCE).setResourceName(TOPIC);
    DescribeConfigsResponseData response =
        admin.call(new DescribeConfigsRequestData().setResources(List.of(resource)), 4);
    return response.results().getFirst().configs().stream()
        .map(entry -> entry.name() + "=" + entry.value())
        .toList();
  }

  private short alterSetting(String key, String value) {
    return alterSetting(OpType.SET, key, value);
  }

  private short alterSetting(OpType operation, String key, String value) {
    return admin
        .<IncrementalAlterConfigsResponseData>call(
            Requests.createAlteration(TOPIC, operation, key, value), 1)
        .responses()
        .getFirst()
        .errorCode();
  }
}
