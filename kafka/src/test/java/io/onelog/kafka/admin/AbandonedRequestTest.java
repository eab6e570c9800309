package io.onelog.kafka.admin;

import static io.onelog.kafka.testing.KafkaCluster.TOPIC;
import static io.onelog.kafka.testing.Requests.appendValues;
import static io.onelog.kafka.testing.Requests.assertError;
import static io.onelog.kafka.testing.Requests.fetch;
import static io.onelog.kafka.testing.Requests.getValues;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.Requests;
import io.onelog.kafka.testing.WireClient;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a link's outage, TCP delivers a client's requests and then its close. */
class AbandonedRequestTest {
  private final KafkaCluster cluster = new KafkaCluster();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldDeleteTopicOnlyIfClientStillWaits(boolean isAbandoned) {
    WireClient client = sendDeletionAfterIdleTime();
    cluster.runFor(Duration.ofMillis(200));
    if (isAbandoned) {
      client.closeGracefully();
    }
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(cluster.getNodes().getMetadata().getStreamByName(TOPIC) != null)
        .isEqualTo(isAbandoned);
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 1_500})
  void shouldNotApplySettingThatCutLinkHasDelayedAfterNewerOne(int cutMs) {
    int entryId = findControllerFollowerId();
    WireClient abandoned = cluster.connect(entryId);
    cutFromPeers(entryId);

    abandoned.send(Requests.createAlteration(TOPIC, OpType.SET, "retention.ms", "1000000"), 1);
    cluster.runFor(Duration.ofMillis(cutMs));
    abandoned.closeGracefully();
    cluster
        .connect((entryId + 1) % KafkaCluster.NODE_COUNT)
        .call(Requests.createAlteration(TOPIC, OpType.SET, "retention.ms", "2000000"), 1);
    cluster.getSimulator().getNetwork().heal();
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(TopicSetting.fromKey("retention.ms").getValue(cluster.getStream().config()))
        .isEqualTo("2000000");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldDeleteTopicBehindCutLinkOnlyIfClientStillWaits(boolean isAbandoned) {
    int entryId = findControllerFollowerId();
    WireClient client = cluster.connect(entryId);
    cutFromPeers(entryId);

    client.send(createDeletion(), 5);
    cluster.runFor(Duration.ofMillis(700));
    if (isAbandoned) {
      client.closeGracefully();
    }
    cluster.getSimulator().getNetwork().heal();
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(cluster.getNodes().getMetadata().getStreamByName(TOPIC) != null)
        .isEqualTo(isAbandoned);
  }

  private int findControllerFollowerId() {
    return (cluster.getNodes().getMetadataCluster().getControllerLeaderId() + 1)
        % KafkaCluster.NODE_COUNT;
  }

  private void cutFromPeers(int nodeId) {
    List<String> peers =
        IntStream.range(0, KafkaCluster.NODE_COUNT)
            .filter(id -> id != nodeId)
            .mapToObj(id -> "node" + id)
            .toList();
    cluster.getSimulator().getNetwork().partition(List.of("node" + nodeId), peers);
  }

  @Test
  void shouldNotDeleteTopicIfCloseIsLostInNetwork() {
    WireClient client = sendDeletionAfterIdleTime();
    cluster.runFor(Duration.ofMillis(10));
    cluster
        .getSimulator()
        .getNetwork()
        .blockLink("client", cluster.getProcess(0).getHost().getName());
    client.closeGracefully();
    cluster.runFor(Duration.ofSeconds(30));
    cluster.getSimulator().getNetwork().heal();
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(cluster.getNodes().getMetadata().getStreamByName(TOPIC)).isNotNull();
  }

  /** A proxy keeps its own socket open for 600 ms after it has forwarded the request. */
  @Test
  void shouldDeleteTopicIfCloseFollowsItsExecution() {
    WireClient client = sendDeletionAfterIdleTime();
    cluster.runFor(Duration.ofMillis(600));
    client.closeGracefully();
    cluster.runFor(Duration.ofSeconds(1));

    var stream = cluster.getNodes().getMetadata().getStreamByName(TOPIC);
    assertThat(stream).isNull();
  }

  /** A proxy forwards the requests after the topic has been deleted and created again. */
  @Test
  void shouldDeleteNewerTopicOnlyIfClientRepeatsItsRequest() {
    WireClient client = cluster.connect(0);
    client.call(new ApiVersionsRequestData(), 0);
    recreateTopic(cluster.connect(1), TOPIC);
    cluster.runFor(Duration.ofSeconds(5));

    cluster.getProcess(0).pause();
    client.send(new ApiVersionsRequestData(), 0);
    var first = client.<DeleteTopicsResponseData>send(createDeletion(), 5);
    var second = client.<DeleteTopicsResponseData>send(createDeletion(), 5);
    cluster.runFor(Duration.ofMillis(10));
    cluster.getProcess(0).resume();

    assertError(getErrorCode(first.awaitResponse()), Errors.NOT_CONTROLLER);
    assertError(getErrorCode(second.awaitResponse()), Errors.NOT_CONTROLLER);
    assertThat(cluster.getNodes().getMetadata().getStreamByName(TOPIC)).isNotNull();
    assertError(getErrorCode(client.call(createDeletion(), 5)), Errors.NONE);
  }

  /** After {@code NOT_CONTROLLER} for any topic, the Java client repeats the whole request. */
  @Test
  void shouldDeleteNoTopicOfRequestThatMustBeRepeated() {
    WireClient administrator = cluster.connect(1);
    createTopic(administrator, "other");
    WireClient client = cluster.connect(0);
    client.call(new ApiVersionsRequestData(), 0);
    recreateTopic(administrator, TOPIC);
    var request = new DeleteTopicsRequestData().setTopicNames(List.of("other", TOPIC));

    DeleteTopicsResponseData refusal = client.call(request, 5);
    DeleteTopicsResponseData repetition = client.call(request, 5);

    for (String name : request.topicNames()) {
      assertError(refusal.responses().find(name).errorCode(), Errors.NOT_CONTROLLER);
      assertError(repetition.responses().find(name).errorCode(), Errors.NONE);
    }
  }

  @Test
  void shouldDeleteRecordsOfNewerTopicOnlyIfClientRepeatsItsRequest() {
    List<WireClient> clients =
        IntStream.range(0, KafkaCluster.NODE_COUNT).mapToObj(cluster::connect).toList();
    clients.forEach(client -> client.call(new ApiVersionsRequestData(), 0));
    recreateTopic(cluster.connect(1), TOPIC);
    appendValues(cluster.connectToLeader(0), "a");
    WireClient client = clients.get(cluster.getShard(0).leaderId());

    assertError(deleteAllRecords(client), Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(getValues(fetch(cluster.connectToLeader(0), 0))).containsExactly("a");
    assertError(deleteAllRecords(client), Errors.NONE);
  }

  @Test
  void shouldDeleteTopicThatOthersHaveCreatedAfterOwnDeletion() {
    WireClient client = cluster.connect(0);
    assertError(getErrorCode(client.call(createDeletion(), 5)), Errors.NONE);
    createTopic(cluster.connect(1), TOPIC);
    cluster.runFor(Duration.ofSeconds(5));

    assertError(getErrorCode(client.call(createDeletion(), 5)), Errors.NONE);
  }

  private void recreateTopic(WireClient administrator, String name) {
    assertError(getErrorCode(administrator.call(createDeletion(), 5)), Errors.NONE);
    createTopic(administrator, TOPIC);
  }

  private void createTopic(WireClient administrator, String name) {
    CreateTopicsRequestData request = new CreateTopicsRequestData();
    request
        .topics()
        .add(
            new CreatableTopic()
                .setName(name)
                .setNumPartitions(KafkaCluster.PARTITION_COUNT)
                .setReplicationFactor((short) 3));
    CreateTopicsResponseData response = administrator.call(request, 7);
    assertError(response.topics().find(name).errorCode(), Errors.NONE);
    cluster.waitUntilWritable();
  }

  private static short deleteAllRecords(WireClient client) {
    DeleteRecordsTopic topic = new DeleteRecordsTopic().setName(TOPIC);
    topic.partitions().add(new DeleteRecordsPartition().setOffset(-1));
    DeleteRecordsResponseData response =
        client.call(new DeleteRecordsRequestData().setTopics(List.of(topic)), 2);
    return response.topics().find(TOPIC).partitions().find(0).errorCode();
  }

  private static DeleteTopicsRequestData createDeletion() {
    return new DeleteTopicsRequestData().setTopicNames(List.of(TOPIC));
  }

  private static short getErrorCode(DeleteTopicsResponseData response) {
    return response.responses().find(TOPIC).errorCode();
  }

  private WireClient sendDeletionAfterIdleTime() {
    WireClient client = cluster.connect(0);
    client.call(new ApiVersionsRequestData(), 0);
    cluster.runFor(Duration.ofSeconds(5));

    client.send(new ApiVersionsRequestData(), 0);
    client.send(createDeletion(), 5);
    return client;
  }
}
