package io.onelog.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.testing.GroupClient;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.WireClient;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node without the controller reports nothing as absent, even before it detects that state. */
class StaleAbsenceTest {
  private static final List<String> GROUP_IDS = List.of(GroupClient.GROUP_ID);

  private final KafkaCluster cluster = new KafkaCluster();
  private final int nodeId = GroupClient.findCoordinator(cluster, 0);
  private final WireClient admin = cluster.connect(nodeId);

  @ParameterizedTest
  @ValueSource(ints = {0, 8})
  void shouldRefuseDescribeGroups(int partitionSeconds) {
    partitionNode(partitionSeconds);

    DescribeGroupsResponseData response =
        admin.call(new DescribeGroupsRequestData().setGroups(GROUP_IDS), 5);

    assertThat(Errors.forCode(response.groups().getFirst().errorCode()))
        .isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 8})
  void shouldRefuseConsumerGroupDescribe(int partitionSeconds) {
    partitionNode(partitionSeconds);

    ConsumerGroupDescribeResponseData response =
        admin.call(new ConsumerGroupDescribeRequestData().setGroupIds(GROUP_IDS), 1);

    assertThat(Errors.forCode(response.groups().getFirst().errorCode()))
        .isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 8})
  void shouldRefuseListGroups(int partitionSeconds) {
    partitionNode(partitionSeconds);

    ListGroupsResponseData response = admin.call(new ListGroupsRequestData(), 5);

    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 8})
  void shouldRefuseDeleteGroups(int partitionSeconds) {
    partitionNode(partitionSeconds);

    DeleteGroupsResponseData response =
        admin.call(new DeleteGroupsRequestData().setGroupsNames(GROUP_IDS), 2);

    assertThat(Errors.forCode(response.results().find(GroupClient.GROUP_ID).errorCode()))
        .isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 8})
  void shouldRefuseOffsetDelete(int partitionSeconds) {
    partitionNode(partitionSeconds);

    OffsetDeleteResponseData response =
        admin.call(new OffsetDeleteRequestData().setGroupId(GroupClient.GROUP_ID), 0);

    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
  }

  /** The majority may have created {@code orders}, or changed a setting of {@code readings}. */
  @ParameterizedTest
  @CsvSource({"3, orders", "8, orders", "3, readings", "8, readings"})
  void shouldCloseConnectionAtDescribeConfigs(int partitionSeconds, String topicName) {
    partitionNode(partitionSeconds);
    var topic = new DescribeConfigsResource().setResourceType((byte) 2).setResourceName(topicName);

    var call = admin.send(new DescribeConfigsRequestData().setResources(List.of(topic)), 4);
    cluster.runFor(Duration.ofSeconds(15));

    assertThat(call.isDone()).isFalse();
    assertThat(admin.isClosed()).isTrue();
  }

  private void partitionNode(int partitionSeconds) {
    List<String> otherHosts =
        cluster.getNodes().getMetadataCluster().getRunningNodes().stream()
            .filter(node -> node.id() != nodeId)
            .map(node -> node.process().getHost().getName())
            .toList();
    cluster
        .getSimulator()
        .getNetwork()
        .partition(List.of(cluster.getProcess(nodeId).getHost().getName()), otherHosts);
    cluster.runFor(Duration.ofSeconds(partitionSeconds));
  }
}
