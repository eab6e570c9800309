package io.onelog.kafka.access;

import static io.onelog.kafka.access.SecuredCluster.USER;
import static io.onelog.kafka.testing.KafkaCluster.TOPIC;
import static io.onelog.kafka.testing.Requests.appendValues;
import static io.onelog.kafka.testing.Requests.assertError;
import static io.onelog.kafka.testing.Requests.createBatch;
import static io.onelog.kafka.testing.Requests.describeTopic;
import static io.onelog.kafka.testing.Requests.fetch;
import static io.onelog.kafka.testing.Requests.getValues;
import static io.onelog.metadata.access.AccessOperation.MANAGE;
import static io.onelog.metadata.access.AccessOperation.READ;
import static io.onelog.metadata.access.AccessOperation.WRITE;
import static io.onelog.metadata.access.Resource.CLUSTER;
import static io.onelog.metadata.access.Resource.STREAM;
import static org.apache.kafka.common.protocol.Errors.NONE;
import static org.apache.kafka.common.protocol.Errors.TOPIC_AUTHORIZATION_FAILED;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.net.RateLimit;
import io.onelog.kafka.KafkaConfig;
import io.onelog.kafka.admin.TopicHandler;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.cluster.TopicDefaults;
import io.onelog.kafka.protocol.ConnectionLimits;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.Requests;
import io.onelog.kafka.testing.WireClient;
import io.onelog.metadata.access.AccessChange;
import io.onelog.metadata.access.Resource;
import io.onelog.metadata.access.User;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData.DeleteTopicState;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AuthorizationTest {
  private final SecuredCluster secured =
      new SecuredCluster(KafkaConfig.DEFAULT.withTopics(new TopicDefaults(1, true, true)));
  private final KafkaCluster cluster = secured.cluster;
  private final WireClient client = secured.logIn(USER);

  @Test
  void shouldAppendAllowedTopicsOfMixedProduce() {
    secured.addRules(STREAM, TOPIC, WRITE);
    ProduceRequestData request = Requests.createProduce(0, createBatch("a"));
    request.topicData().add(request.topicData().iterator().next().duplicate().setName("commands"));

    ProduceResponseData response = client.call(request, Requests.PRODUCE_VERSION);

    assertThat(response.responses())
        .map(
            topic ->
                topic.name()
                    + " "
                    + Errors.forCode(topic.partitionResponses().getFirst().errorCode()))
        .containsExactly("readings NONE", "commands TOPIC_AUTHORIZATION_FAILED");
    assertError(fetch(client, 0).errorCode(), TOPIC_AUTHORIZATION_FAILED);
    assertThat(getValues(fetch(secured.logIn("admin"), 0))).containsExactly("a");
  }

  @Test
  void shouldCloseConnectionOfDeniedProduceWithoutAcknowledgment() {
    client.send(
        Requests.createProduce(0, createBatch("a")).setAcks((short) 0), Requests.PRODUCE_VERSION);

    assertThat(secured.countCloses("failed_unacknowledged_produce")).isOne();
    assertThat(getValues(fetch(secured.logIn("admin"), 0))).isEmpty();
  }

  @Test
  void shouldDenyWaitingFetchWhoseRuleWasRemoved() {
    secured.addRules(STREAM, TOPIC, READ);
    WireClient admin = secured.logIn("admin");
    WireClient.Call<FetchResponseData> call =
        client.send(Requests.createFetch(0, 5_000), Requests.FETCH_VERSION);
    cluster.runFor(Duration.ofMillis(100));

    secured.changeAccess(
        new AccessChange.RemoveRules(SecuredCluster.createRules(STREAM, TOPIC, READ)));
    appendValues(admin, "a");

    assertError(Requests.getResult(call.awaitResponse()).errorCode(), TOPIC_AUTHORIZATION_FAILED);
    assertThat(Requests.getResult(call.awaitResponse()).records().sizeInBytes()).isZero();
  }

  @Test
  void shouldAuthorizeTopicIdsLikeNames() {
    Uuid topicId = ClusterView.getTopicId(cluster.getStream());
    FetchRequestData fetch = Requests.createFetch(0, 0);
    fetch.topics().getFirst().setTopicId(topicId);
    MetadataRequestData metadata = Requests.createMetadata(null);
    metadata.topics().getFirst().setTopicId(topicId);
    DeleteTopicsRequestData deletion =
        new DeleteTopicsRequestData()
            .setTopics(List.of(new DeleteTopicState().setTopicId(topicId)));

    assertError(
        Requests.getResult(client.<FetchResponseData>call(fetch, 16)).errorCode(),
        TOPIC_AUTHORIZATION_FAILED);
    for (ApiMessage response :
        List.<ApiMessage>of(client.call(metadata, 12), client.call(deletion, 6))) {
      assertThat(response.toString())
          .contains("errorCode=" + TOPIC_AUTHORIZATION_FAILED.code())
          .doesNotContain(TOPIC);
    }
  }

  @Test
  void shouldDescribeAllowedTopicByIdWithEmptyName() {
    secured.addRules(STREAM, TOPIC, READ);
    MetadataRequestData request = Requests.createMetadata("");
    request.topics().getFirst().setTopicId(ClusterView.getTopicId(cluster.getStream()));

    assertError(
        client.<MetadataResponseData>call(request, 12).topics().find(TOPIC).errorCode(), NONE);
  }

  @Test
  void shouldListOnlyDescribableTopics() {
    secured.addRules(STREAM, "read*", READ);

    MetadataResponseData all =
        client.call(
            new MetadataRequestData().setTopics(null).setIncludeTopicAuthorizedOperations(true),
            12);
    MetadataResponseData deniedOnly =
        client.call(Requests.createMetadata("commands").setAllowAutoTopicCreation(true), 0);

    assertThat(all.topics()).map(MetadataResponseTopic::name).containsExactly(TOPIC);
    assertThat(all.topics().find(TOPIC).topicAuthorizedOperations())
        .isEqualTo(
            (1 << AclOperation.READ.code())
                | (1 << AclOperation.DESCRIBE.code())
                | (1 << AclOperation.DESCRIBE_CONFIGS.code()));
    assertThat(deniedOnly.topics()).map(MetadataResponseTopic::name).containsExactly("commands");
    assertError(describeTopic(client, "commands").errorCode(), TOPIC_AUTHORIZATION_FAILED);
    assertError(describeTopic(client, "absent").errorCode(), TOPIC_AUTHORIZATION_FAILED);
  }

  @Test
  void shouldCreateTopicAutomaticallyOnlyForItsManager() {
    MetadataRequestData request = Requests.createMetadata("orders").setAllowAutoTopicCreation(true);
    secured.addRules(STREAM, "orders", READ, WRITE);
    client.call(request, 12);
    assertThat(secured.getMetadata().getStreamByName("orders")).isNull();

    secured.addRules(STREAM, "orders", MANAGE);
    client.call(request, 12);
    assertThat(secured.getMetadata().getStreamByName("orders")).isNotNull();
  }

  @Test
  void shouldRequireClusterRuleForTemplateThatClaimsMqttTopics() {
    secured.addRules(STREAM, "team-*", MANAGE);

    assertError(createTopic("team-a", "$streams/team-a/{key}/#"), NONE);
    assertError(createTopic("team-b", "none"), NONE);
    assertError(createTopic("other", "none"), TOPIC_AUTHORIZATION_FAILED);
    assertError(createTopic("team-c", "devices/{key}/status"), Errors.CLUSTER_AUTHORIZATION_FAILED);
    secured.addRules(CLUSTER, "*", MANAGE);
    assertError(createTopic("team-c", "devices/{key}/status"), NONE);
  }

  @Test
  void shouldAssignOnlyDescribableTopicsToPatternSubscription() {
    secured.addRules(STREAM, TOPIC, READ);
    secured.addRules(Resource.GROUP, "g", READ);
    FindCoordinatorResponseData coordinator =
        client.call(new FindCoordinatorRequestData().setKey("g"), 3);

    WireClient member = secured.logIn(USER, coordinator.nodeId());
    var heartbeat =
        new ConsumerGroupHeartbeatRequestData()
            .setGroupId("g")
            .setMemberId("m")
            .setRebalanceTimeoutMs(1_000)
            .setTopicPartitions(List.of())
            .setSubscribedTopicRegex(".*");

    ConsumerGroupHeartbeatResponseData response = member.call(heartbeat, 1);
    // The first assignment follows the initial rebalance delay.
    cluster.runFor(Duration.ofSeconds(5));
    response = member.call(heartbeat.setMemberEpoch(response.memberEpoch()), 1);

    assertThat(response.assignment().topicPartitions())
        .map(topic -> topic.topicId())
        .containsExactly(ClusterView.getTopicId(cluster.getStream()));
  }

  @Test
  void shouldShareWriteQuotaBetweenConnectionsOfUser() {
    secured.addRules(STREAM, TOPIC, WRITE);
    secured.updateUser(user -> user.withQuota(new User.Quota(10_000, 0)));
    List<WireClient> clients = List.of(client, secured.logIn(USER));
    List<WireClient.Call<ProduceResponseData>> calls = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      calls.add(
          clients
              .get(i % 2)
              .send(
                  Requests.createProduce(0, createBatch("x".repeat(1_900))),
                  Requests.PRODUCE_VERSION));
    }

    cluster.runFor(Duration.ofSeconds(9));

    // 9 s and the burst of 1 s pay for 50 requests of 2 kB; each connection is one request ahead.
    assertThat(calls.stream().filter(WireClient.Call::isDone).count()).isBetween(48L, 53L);
    assertThat(calls.getLast().awaitResponse().throttleTimeMs()).isPositive();
    assertThat(calls)
        .allMatch(call -> Requests.getResult(call.awaitResponse()).errorCode() == NONE.code());
  }

  @Test
  void shouldDelayFirstProduceOfNewConnectionUntilQuotaIsRaised() {
    secured.addRules(STREAM, TOPIC, WRITE);
    secured.updateUser(user -> user.withQuota(new User.Quota(100, 0)));
    sendProduce(client, 20_000).awaitResponse();

    WireClient.Call<?> call = sendProduce(secured.logIn(USER), 1);

    assertThat(cluster.getSimulator().tryRunUntil(call::isDone, Duration.ofSeconds(90))).isFalse();
    secured.updateUser(user -> user.withQuota(new User.Quota(100_000, 0)));
    assertThat(cluster.getSimulator().tryRunUntil(call::isDone, Duration.ofSeconds(3))).isTrue();
  }

  @Test
  void shouldHoldManyConnectionsToWriteQuota() {
    secured.addRules(STREAM, TOPIC, WRITE);
    secured.updateUser(user -> user.withQuota(new User.Quota(1_000, 0)));
    List<WireClient.Call<?>> calls = new ArrayList<>();
    for (int index = 0; index < 24; index++) {
      WireClient producer = secured.logIn(USER);
      calls.add(sendProduce(producer, 9_900));
      calls.add(sendProduce(producer, 9_900));
    }

    cluster.runFor(Duration.ofSeconds(125));

    assertThat(calls.stream().filter(WireClient.Call::isDone).count()).isBetween(12L, 14L);
  }

  @Test
  void shouldStartRequestsAboveQuotaInOrderOfArrival() {
    secured.addRules(STREAM, TOPIC, WRITE);
    secured.updateUser(user -> user.withQuota(new User.Quota(1_000, 0)));
    List<WireClient.Call<ProduceResponseData>> calls = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      calls.add(sendProduce(secured.logIn(USER), 3_000));
    }

    assertThat(calls)
        .map(call -> Requests.getResult(call.awaitResponse()).baseOffset())
        .isEqualTo(LongStream.range(0, calls.size()).boxed().toList());
  }

  @ParameterizedTest
  @CsvSource({"10000, 2000", "50000, 27000"})
  void shouldIncludeLongQueueInThrottleTime(int queuedBytes, int expectedMs) {
    secured.addRules(STREAM, TOPIC, WRITE);
    secured.updateUser(user -> user.withQuota(new User.Quota(2_000, 0)));
    sendProduce(client, 20_000).awaitResponse();
    WireClient.Call<ProduceResponseData> call = sendProduce(client, 4_000);
    sendProduce(secured.logIn(USER), queuedBytes);

    assertThat(call.awaitResponse().throttleTimeMs()).isBetween(expectedMs, expectedMs + 200);
  }

  @ParameterizedTest
  @CsvSource({"-1, 1", "0, 2"})
  void shouldSpendNoQuotaOnRequestThatHasTimedOut(short acks, long expectedOffset) {
    secured.addRules(STREAM, TOPIC, WRITE);
    secured.updateUser(user -> user.withQuota(new User.Quota(1_000, 0)));
    sendProduce(client, 40_000).awaitResponse();
    WireClient closed = secured.logIn(USER);
    closed.send(
        Requests.createProduce(0, createBatch("x")).setAcks(acks), Requests.PRODUCE_VERSION);
    cluster.runFor(Duration.ofSeconds(30));

    closed.closeGracefully();
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(Requests.getResult(sendProduce(client, 1).awaitResponse()).baseOffset())
        .isEqualTo(expectedOffset);
  }

  /** With {@code firstBytes}, every frame has begun before the quota is exceeded. */
  @ParameterizedTest
  @ValueSource(ints = {0, 6_000})
  void shouldStoreBatchesWithoutAcknowledgmentThatWaitForQuotaInFullMemory(int firstBytes) {
    ConnectionLimits limits =
        new ConnectionLimits(
            64,
            64 << 10,
            1_000,
            4,
            1 << 10,
            136 << 10,
            new RateLimit(1_000, 100, Long.MAX_VALUE),
            Duration.ofMinutes(10));
    SecuredCluster small = new SecuredCluster(KafkaConfig.DEFAULT.withConnections(limits));
    small.addRules(STREAM, TOPIC, WRITE);
    small.updateUser(user -> user.withQuota(new User.Quota(10_000, 0)));
    int batchCount = 8;
    List<WireClient> producers =
        Stream.generate(() -> small.logIn(USER)).limit(batchCount).toList();
    ByteBuffer frame =
        WireClient.encodeFrame(
            Requests.createProduce(0, createBatch("x".repeat(30_000))).setAcks((short) 0),
            Requests.PRODUCE_VERSION,
            0);
    producers.forEach(producer -> producer.sendBytes(frame.slice(0, firstBytes)));
    small.cluster.runFor(Duration.ofMillis(100));
    for (WireClient producer : producers) {
      producer.sendBytes(frame.slice(firstBytes, frame.limit() - firstBytes));
      small.cluster.runFor(Duration.ofMillis(100));
    }
    small.cluster.runFor(Duration.ofSeconds(40));

    long endOffset =
        Requests.getResult(sendProduce(small.logIn("admin"), 1).awaitResponse()).baseOffset();

    assertThat(endOffset).isEqualTo(batchCount);
  }

  private static WireClient.Call<ProduceResponseData> sendProduce(
      WireClient producer, int valueBytes) {
    return producer.send(
        Requests.createProduce(0, createBatch("x".repeat(valueBytes))), Requests.PRODUCE_VERSION);
  }

  @Test
  void shouldDelayFetchAboveReadQuota() {
    secured.addRules(STREAM, TOPIC, READ);
    secured.updateUser(user -> user.withQuota(new User.Quota(0, 1_000)));
    appendValues(secured.logIn("admin"), "x".repeat(5_000));

    FetchResponseData first = client.call(Requests.createFetch(0, 0), Requests.FETCH_VERSION);
    WireClient.Call<?> second = client.send(Requests.createFetch(0, 0), Requests.FETCH_VERSION);

    assertThat(first.throttleTimeMs()).isBetween(4_000, 4_200);
    assertThat(cluster.getSimulator().tryRunUntil(second::isDone, Duration.ofMillis(3_900)))
        .isFalse();
    assertThat(cluster.getSimulator().tryRunUntil(second::isDone, Duration.ofMillis(500))).isTrue();
  }

  private short createTopic(String name, String template) {
    CreatableTopic topic =
        new CreatableTopic().setName(name).setNumPartitions(1).setReplicationFactor((short) 3);
    topic
        .configs()
        .add(new CreatableTopicConfig().setName(TopicHandler.TEMPLATE_KEY).setValue(template));
    CreateTopicsRequestData request = new CreateTopicsRequestData();
    request.topics().add(topic);
    return client.<CreateTopicsResponseData>call(request, 7).topics().find(name).errorCode();
  }
}
