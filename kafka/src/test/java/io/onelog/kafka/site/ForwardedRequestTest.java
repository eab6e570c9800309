package io.onelog.kafka.site;

import static io.onelog.kafka.testing.KafkaCluster.TOPIC;
import static io.onelog.kafka.testing.Requests.FETCH_VERSION;
import static io.onelog.kafka.testing.Requests.assertError;
import static io.onelog.kafka.testing.Requests.createBatch;
import static io.onelog.kafka.testing.Requests.createFetch;
import static io.onelog.kafka.testing.Requests.produce;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.protocol.ResponseWriter;
import io.onelog.kafka.testing.GroupClient;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.Requests;
import io.onelog.kafka.testing.WireClient;
import io.onelog.metadata.Command;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.junit.jupiter.api.Test;

/** Requests for leaders and coordinators, through a node that is neither. */
class ForwardedRequestTest {
  private static final List<Integer> PARTITIONS = List.of(0, 1, 2);

  private final KafkaCluster cluster = KafkaCluster.createWithSites(false);

  @Test
  void shouldFetchFromAllLeadersThroughNodeWithoutReplicas() {
    WireClient client = replaceFirstNode();
    PARTITIONS.forEach(index -> produce(client, index, createBatch("p" + index)));

    List<PartitionData> results = fetchAll(client, 1 << 20);

    assertThat(results).flatExtracting(Requests::getValues).containsExactly("p0", "p1", "p2");
    assertThat(results).allMatch(result -> result.highWatermark() == 1);
  }

  @Test
  void shouldLetOnlyFirstBatchExceedLimit() {
    WireClient client = replaceFirstNode();
    PARTITIONS.forEach(index -> produce(client, index, createBatch("p" + index)));

    assertThat(fetchAll(client, 1)).flatExtracting(Requests::getValues).containsExactly("p0");
  }

  @Test
  void shouldKeepLaggingConsumerInItsSite() {
    WireClient client = replaceFirstNode();
    for (int count = 0; count < 6; count++) {
      produce(client, 0, createBatch(Collections.nCopies(1_000, "v").toArray(String[]::new)));
    }

    PartitionData lagging = fetchById(client, 0);

    assertThat(lagging.preferredReadReplica()).isEqualTo(-1);
    assertThat(Requests.getValues(lagging)).hasSize(6_000);
  }

  @Test
  void shouldJoinLocalAndForwardedPartitions() {
    int spareId = cluster.addNodeWithoutReplicas();
    cluster
        .getNodes()
        .getMetadataCluster()
        .executeCommand(
            0,
            new Command.MoveShard(
                new ShardId(cluster.getStream().id(), 1), List.of(1, 2, spareId)));
    cluster
        .getSimulator()
        .runUntil(() -> !cluster.getShard(1).replicas().contains(0), KafkaCluster.TIMEOUT);
    cluster.waitUntilWritable();
    WireClient client = cluster.connectInSite(spareId);
    PARTITIONS.forEach(index -> produce(client, index, createBatch("p" + index)));
    cluster.runFor(Duration.ofMillis(100));

    assertThat(fetchAll(client, 1 << 20))
        .flatExtracting(Requests::getValues)
        .containsExactly("p0", "p1", "p2");
    assertThat(cluster.getCount(spareId, "onelog.kafka.fetch.bytes", "source", "cache"))
        .isPositive();
  }

  @Test
  void shouldListOffsetsOfAllLeadersWhileOneGoesSilent() {
    WireClient client = cluster.connectInSite(0);
    PARTITIONS.forEach(index -> produce(client, index, createBatch("a")));
    ListOffsetsRequestData request = Requests.createListOffsets(Requests.LATEST);
    var queries = request.topics().getFirst().partitions();
    queries.add(queries.getFirst().duplicate().setPartitionIndex(1));
    queries.add(queries.getFirst().duplicate().setPartitionIndex(2));
    cluster.getProcess(findNodeWithoutController(0)).pause();

    ListOffsetsResponseData response = client.call(request, 7);

    assertThat(response.topics()).hasSize(1);
    assertThat(response.topics().getFirst().partitions())
        .hasSize(3)
        .allMatch(result -> result.offset() == 1);
  }

  @Test
  void shouldFindEpochEndsOfAllLeaders() {
    OffsetForLeaderEpochRequestData request = Requests.createEpochQuery(1);
    var queries = request.topics().find(TOPIC).partitions();
    queries.add(queries.getFirst().duplicate().setPartition(1));
    queries.add(queries.getFirst().duplicate().setPartition(2));

    OffsetForLeaderEpochResponseData response = cluster.connectInSite(0).call(request, 4);

    assertThat(response.topics().find(TOPIC).partitions())
        .hasSize(3)
        .allMatch(result -> result.endOffset() == 0);
  }

  @Test
  void shouldKeepGroupAcrossSitesWhenCoordinatorGoesSilent() {
    int coordinatorId = GroupClient.findCoordinator(cluster, 0);
    GroupClient first =
        new GroupClient(cluster, null, cluster.connectInSite((coordinatorId + 1) % 3));
    GroupClient second =
        new GroupClient(cluster, null, cluster.connectInSite((coordinatorId + 2) % 3));
    GroupClient.formGroup(first, second);
    cluster.getProcess(coordinatorId).pause();

    WireClient.Call<HeartbeatResponseData> heartbeat =
        second.getConnection().send(second.createHeartbeat(), 4);
    Errors commitError = first.commitOffset(7);

    assertThat(commitError).isEqualTo(Errors.NONE);
    assertError(heartbeat.awaitResponse().errorCode(), Errors.NONE);
    assertThat(second.fetchOffset(0).committedOffset()).isEqualTo(7);
  }

  @Test
  void shouldKeepMemberWhoseLinkToCoordinatorIsCut() {
    int coordinatorId = GroupClient.findCoordinator(cluster, 0);
    int entryId = findNodeWithoutController(coordinatorId);
    GroupClient member = new GroupClient(cluster, null, cluster.connectInSite(entryId));
    GroupClient.formGroup(member);

    cluster
        .getSimulator()
        .getNetwork()
        .partition(List.of("node" + entryId), List.of("node" + coordinatorId));

    assertThat(member.heartbeatFor(GroupClient.SESSION_TIMEOUT.multipliedBy(3)))
        .isEqualTo(Errors.NONE);
    assertThat(member.commitOffset(3)).isEqualTo(Errors.NONE);
    assertThat(GroupClient.findCoordinator(cluster, coordinatorId)).isEqualTo(coordinatorId);
    assertThat(cluster.getNodes().getMetadata().isAlive(entryId)).isTrue();
  }

  @Test
  void shouldGiveMemberTimeToReplaceSilentNodeOfItsSite() {
    int coordinatorId = GroupClient.findCoordinator(cluster, 0);
    int entryId = findNodeWithoutController(coordinatorId);
    GroupClient member = new GroupClient(cluster, null, cluster.connectInSite(entryId));
    GroupClient.formGroup(member);

    cluster.getProcess(entryId).pause();
    cluster.runFor(GroupClient.SESSION_TIMEOUT.plusSeconds(5));
    member.connectTo(coordinatorId);

    assertThat(member.heartbeat()).isEqualTo(Errors.NONE);
  }

  @Test
  void shouldDescribeAndDeleteGroupsOfAllCoordinators() {
    WireClient client = cluster.connectInSite(0);
    List<String> groupIds = IntStream.range(0, 12).mapToObj(index -> "g" + index).toList();
    for (String groupId : groupIds) {
      client.call(new GroupClient(cluster, null, client).createCommit(1).setGroupId(groupId), 8);
    }

    DescribeGroupsResponseData described =
        client.call(new DescribeGroupsRequestData().setGroups(groupIds), 5);
    DeleteGroupsResponseData deleted =
        client.call(new DeleteGroupsRequestData().setGroupsNames(groupIds), 2);

    assertThat(described.groups())
        .hasSize(12)
        .allMatch(group -> group.groupState().equals("Empty"));
    assertThat(deleted.results()).hasSize(12).allMatch(result -> result.errorCode() == 0);
  }

  @Test
  void shouldDiscardDeletionThatPausedCoordinatorReadsAfterClientHasLeft() {
    int coordinatorId = GroupClient.findCoordinator(cluster, 0);
    WireClient client = cluster.connectInSite((coordinatorId + 1) % 3);
    new GroupClient(cluster, null, client).commitOffset(5);
    cluster.getProcess(coordinatorId).pause();
    client.send(new DeleteGroupsRequestData().setGroupsNames(List.of(GroupClient.GROUP_ID)), 2);
    cluster.runFor(Duration.ofMillis(50));
    client.close();
    cluster.runFor(Duration.ofMillis(50));

    cluster.getProcess(coordinatorId).resume();
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(new GroupClient(cluster, null).fetchOffset(0).committedOffset()).isEqualTo(5);
  }

  @Test
  void shouldRefuseEveryForwardedApiInEveryVersion() {
    GroupClient member = new GroupClient(cluster, null);
    List<String> groupIds = List.of(GroupClient.GROUP_ID);
    DeleteRecordsRequestData.DeleteRecordsTopic topic =
        new DeleteRecordsRequestData.DeleteRecordsTopic()
            .setName(TOPIC)
            .setPartitions(List.of(new DeleteRecordsRequestData.DeleteRecordsPartition()));
    List<ApiMessage> bodies =
        List.of(
            member.createJoin(),
            member.createSync(),
            member.createHeartbeat(),
            member.createCommit(1),
            new LeaveGroupRequestData(),
            new OffsetDeleteRequestData(),
            new ConsumerGroupHeartbeatRequestData(),
            new ConsumerGroupDescribeRequestData().setGroupIds(groupIds),
            new DescribeGroupsRequestData().setGroups(groupIds),
            new DeleteGroupsRequestData().setGroupsNames(groupIds),
            createFetch(0, 0),
            Requests.createListOffsets(0),
            Requests.createEpochQuery(0),
            new DeleteRecordsRequestData().setTopics(List.of(topic)));
    ApiVersionsResponseData offered = member.getConnection().call(new ApiVersionsRequestData(), 0);

    for (ApiMessage body : bodies) {
      var range = offered.apiKeys().find(body.apiKey());
      for (short version = range.minVersion(); version <= range.maxVersion(); version++) {
        ByteBuffer bytes =
            ResponseWriter.encodeBody(RequestSplitter.createRefusal(body, version), version);
        assertThat(
                AbstractResponse.parseResponse(
                        ApiKeys.forId(body.apiKey()), new ByteBufferAccessor(bytes), version)
                    .errorCounts())
            .as("%s in version %d", body, version)
            .containsKey(RequestSplitter.getMisdirectionError(body));
      }
    }
  }

  private int findNodeWithoutController(int excludedId) {
    int controllerId = cluster.getNodes().getMetadataCluster().getControllerLeaderId();
    return IntStream.range(0, 3)
        .filter(id -> id != excludedId && id != controllerId)
        .findFirst()
        .orElseThrow();
  }

  private WireClient replaceFirstNode() {
    int spareId = cluster.addNodeWithoutReplicas();
    cluster.crashNode(0);
    cluster.waitUntilWritable();
    return cluster.connectInSite(spareId);
  }

  private PartitionData fetchById(WireClient client, long offset) {
    FetchRequestData request = createFetch(offset, 100);
    request
        .topics()
        .getFirst()
        .setTopic("")
        .setTopicId(ClusterView.getTopicId(cluster.getStream()));
    return Requests.getResult(client.<FetchResponseData>call(request, 13));
  }

  private static List<PartitionData> fetchAll(WireClient client, int maxBytes) {
    FetchRequestData request = createFetch(0, 500).setMaxBytes(maxBytes);
    FetchRequestData.FetchPartition query = Requests.getQuery(request);
    request
        .topics()
        .getFirst()
        .setPartitions(
            PARTITIONS.stream().map(index -> query.duplicate().setPartition(index)).toList());
    return client
        .<FetchResponseData>call(request, FETCH_VERSION)
        .responses()
        .getFirst()
        .partitions();
  }
}
