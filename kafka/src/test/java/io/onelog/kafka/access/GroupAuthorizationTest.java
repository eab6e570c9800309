package io.onelog.kafka.access;

import static io.onelog.kafka.access.SecuredCluster.USER;
import static io.onelog.kafka.testing.GroupClient.GROUP_ID;
import static io.onelog.kafka.testing.KafkaCluster.TOPIC;
import static io.onelog.metadata.access.AccessOperation.DESCRIBE;
import static io.onelog.metadata.access.AccessOperation.MANAGE;
import static io.onelog.metadata.access.AccessOperation.READ;
import static io.onelog.metadata.access.AccessOperation.WRITE;
import static io.onelog.metadata.access.Resource.GROUP;
import static io.onelog.metadata.access.Resource.STREAM;
import static org.apache.kafka.common.protocol.Errors.GROUP_AUTHORIZATION_FAILED;
import static org.apache.kafka.common.protocol.Errors.NONE;
import static org.apache.kafka.common.protocol.Errors.TOPIC_AUTHORIZATION_FAILED;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.KafkaConfig;
import io.onelog.kafka.testing.GroupClient;
import io.onelog.kafka.testing.WireClient;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The group {@code billing} has a committed offset, and requests go to its coordinator. */
class GroupAuthorizationTest {
  private static final long OFFSET = 987_654;
  private static final Pattern ERROR_CODE = Pattern.compile("errorCode=([1-9][0-9]*)");

  private final SecuredCluster secured = new SecuredCluster(KafkaConfig.DEFAULT);
  private WireClient client;

  @BeforeEach
  void commitOffset() {
    FindCoordinatorResponseData coordinator =
        secured.logIn("admin").call(new FindCoordinatorRequestData().setKey(GROUP_ID), 3);
    assertThat(
            findError(secured.logIn("admin", coordinator.nodeId()).call(createCommit(OFFSET), 9)))
        .isEqualTo(NONE);
    client = secured.logIn(USER, coordinator.nodeId());
  }

  @Test
  void shouldChargeGroupToItsCreatorAfterAnotherUsersCommit() {
    secured.addRules(GROUP, GROUP_ID, READ);
    secured.addRules(STREAM, TOPIC, READ);

    assertThat(findError(client.call(createCommit(OFFSET + 1), 9))).isEqualTo(NONE);

    var groups = secured.cluster.getNodes().getMetadataCluster().getNode(0).getClient().getGroups();
    assertThat(groups.getGroup(GROUP_ID).protection().creatorName()).isEqualTo("admin");
  }

  @Test
  void shouldRefuseEveryGroupApiWithoutRuleForTheGroup() {
    secured.addRules(STREAM, "*", READ, WRITE, MANAGE);
    secured.addRules(GROUP, "other", READ, MANAGE);

    for (ApiMessage request :
        List.of(
            new FindCoordinatorRequestData().setCoordinatorKeys(List.of(GROUP_ID)),
            new JoinGroupRequestData().setGroupId(GROUP_ID),
            new SyncGroupRequestData().setGroupId(GROUP_ID),
            new HeartbeatRequestData().setGroupId(GROUP_ID),
            new LeaveGroupRequestData().setGroupId(GROUP_ID),
            new ConsumerGroupHeartbeatRequestData().setGroupId(GROUP_ID),
            new ConsumerGroupDescribeRequestData().setGroupIds(List.of(GROUP_ID)),
            new DescribeGroupsRequestData().setGroups(List.of(GROUP_ID)),
            new DeleteGroupsRequestData().setGroupsNames(List.of(GROUP_ID)),
            new OffsetDeleteRequestData().setGroupId(GROUP_ID),
            createCommit(1))) {
      assertThat(findError(client.call(request, getMaxVersion(request))))
          .as("%s", request)
          .isEqualTo(GROUP_AUTHORIZATION_FAILED);
    }
    assertThat(client.<ListGroupsResponseData>call(new ListGroupsRequestData(), 5).groups())
        .isEmpty();
  }

  @Test
  void shouldCommitOnlyWithRulesToReadGroupAndTopic() {
    secured.addRules(GROUP, GROUP_ID, MANAGE);
    secured.addRules(STREAM, TOPIC, WRITE);
    assertThat(findError(client.call(createCommit(1), 9))).isEqualTo(GROUP_AUTHORIZATION_FAILED);
    secured.addRules(GROUP, GROUP_ID, READ);
    assertThat(findError(client.call(createCommit(1), 9))).isEqualTo(TOPIC_AUTHORIZATION_FAILED);
    assertThat(fetchOffsets(9, true).toString()).contains("committedOffset=" + OFFSET);

    secured.addRules(STREAM, TOPIC, READ);
    assertThat(findError(client.call(createCommit(OFFSET + 1), 9))).isEqualTo(NONE);
  }

  @Test
  void shouldDeleteOffsetsOnlyOfReadableTopic() {
    secured.addRules(GROUP, GROUP_ID, MANAGE);
    OffsetDeleteRequestData request = new OffsetDeleteRequestData().setGroupId(GROUP_ID);
    request
        .topics()
        .add(
            new OffsetDeleteRequestTopic()
                .setName(TOPIC)
                .setPartitions(List.of(new OffsetDeleteRequestPartition())));

    assertThat(findError(client.call(request, 0))).isEqualTo(TOPIC_AUTHORIZATION_FAILED);
    secured.addRules(STREAM, TOPIC, DESCRIBE);
    assertThat(fetchOffsets(9, true).toString()).contains("committedOffset=" + OFFSET);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 9})
  void shouldShowOffsetsOnlyOfDescribableGroupAndTopic(int version) {
    assertThat(findError(fetchOffsets(version, true))).isEqualTo(GROUP_AUTHORIZATION_FAILED);
    assertThat(fetchOffsets(version, true).toString()).doesNotContain("" + OFFSET);

    secured.addRules(GROUP, GROUP_ID, DESCRIBE);
    assertThat(findError(fetchOffsets(version, true))).isEqualTo(TOPIC_AUTHORIZATION_FAILED);
    assertThat(fetchOffsets(version, true).toString()).doesNotContain("" + OFFSET);
    if (version > 1) {
      assertThat(fetchOffsets(version, false).toString()).doesNotContain(TOPIC);
    }

    secured.addRules(STREAM, TOPIC, DESCRIBE);
    assertThat(fetchOffsets(version, version == 1).toString())
        .contains("committedOffset=" + OFFSET);
  }

  @Test
  void shouldAssignAndHoldStreamsOfPatternOnlyOnceTheyAreAllowed() {
    secured.addRules(GROUP, GROUP_ID, READ);
    secured.addRules(STREAM, TOPIC, READ);
    var heartbeat =
        new ConsumerGroupHeartbeatRequestData()
            .setGroupId(GROUP_ID)
            .setMemberId("member")
            .setRebalanceTimeoutMs(10_000)
            .setSubscribedTopicRegex(".*");
    assertThat(countAssignedTopics(heartbeat)).isEqualTo(1);
    assertThat(listSubscribedStreams()).containsExactly(TOPIC);

    secured.addRules(STREAM, "commands", READ);

    assertThat(countAssignedTopics(heartbeat)).isEqualTo(2);
    assertThat(listSubscribedStreams()).containsExactly("commands", TOPIC);
  }

  @Test
  void shouldHoldStreamOfClassicSubscriptionOnlyOnceItIsReadable() {
    secured.addRules(GROUP, GROUP_ID, READ);
    secured.addRules(STREAM, "commands", DESCRIBE);
    GroupClient member = new GroupClient(secured.cluster, null, client);
    member.setSubscription(
        Utils.toArray(
            ConsumerProtocol.serializeSubscription(new Subscription(List.of("commands")))));
    GroupClient.formGroup(member);
    secured.cluster.runFor(Duration.ofSeconds(1));
    assertThat(listSubscribedStreams()).doesNotContain("commands");

    secured.addRules(STREAM, "commands", READ);
    secured.cluster.runFor(Duration.ofSeconds(1));

    assertThat(listSubscribedStreams()).contains("commands");
  }

  /** Sends three heartbeats, and returns the topic count of the last assignment, or -1. */
  private int countAssignedTopics(ConsumerGroupHeartbeatRequestData heartbeat) {
    int topicCount = -1;
    for (int count = 0; count < 3; count++) {
      ConsumerGroupHeartbeatResponseData response = client.call(heartbeat, 1);
      heartbeat.setMemberEpoch(response.memberEpoch()).setRebalanceTimeoutMs(-1);
      if (response.assignment() != null) {
        topicCount = response.assignment().topicPartitions().size();
      }
      secured.cluster.runFor(Duration.ofSeconds(1));
    }
    return topicCount;
  }

  private Set<String> listSubscribedStreams() {
    return secured
        .cluster
        .getNodes()
        .getMetadataCluster()
        .getNode(0)
        .getClient()
        .getGroups()
        .getGroup(GROUP_ID)
        .protection()
        .subscribedStreamNames();
  }

  private ApiMessage fetchOffsets(int version, boolean namesTopic) {
    OffsetFetchRequestData request = new OffsetFetchRequestData();
    if (version < 8) {
      var topic = new OffsetFetchRequestTopic().setName(TOPIC).setPartitionIndexes(List.of(0));
      request.setGroupId(GROUP_ID).setTopics(namesTopic ? List.of(topic) : null);
    } else {
      var topic = new OffsetFetchRequestTopics().setName(TOPIC).setPartitionIndexes(List.of(0));
      request
          .groups()
          .add(
              new OffsetFetchRequestGroup()
                  .setGroupId(GROUP_ID)
                  .setTopics(namesTopic ? List.of(topic) : null));
    }
    return client.call(request, version);
  }

  private short getMaxVersion(ApiMessage request) {
    ApiVersionsResponseData offered = client.call(new ApiVersionsRequestData(), 4);
    return offered.apiKeys().find(request.apiKey()).maxVersion();
  }

  private static OffsetCommitRequestData createCommit(long offset) {
    var partition = new OffsetCommitRequestPartition().setCommittedOffset(offset);
    return new OffsetCommitRequestData()
        .setGroupId(GROUP_ID)
        .setTopics(
            List.of(
                new OffsetCommitRequestTopic().setName(TOPIC).setPartitions(List.of(partition))));
  }

  /** Returns the first error at any depth of {@code response}. */
  private static Errors findError(ApiMessage response) {
    var matcher = ERROR_CODE.matcher(response.toString());
    return matcher.find() ? Errors.forCode(Short.parseShort(matcher.group(1))) : NONE;
  }
}
