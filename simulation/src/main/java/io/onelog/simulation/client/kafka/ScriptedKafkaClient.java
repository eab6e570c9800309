package io.onelog.simulation.client.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.Replica;
import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.client.KafkaLocation;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.history.Coverage;
import io.onelog.simulation.history.History;
import io.onelog.simulation.history.Violation;
import io.onelog.testkit.SimulatedHost;
import io.onelog.testkit.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Kafka requests that a scenario drives. Each runs the simulator up to the instant of its response,
 * and goes to the node that serves it at that time.
 */
@SuppressWarnings("TypeParameterUnusedInFormals") // The caller names its request's response type.
public final class ScriptedKafkaClient {
  public static final String GROUP_ID = "scripted";

  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RETRY_BACKOFF = Duration.ofMillis(100);
  private static final int TIMEOUT_MS = 5_000;

  private final GroupRequests groupRequests = new GroupRequests(GROUP_ID);
  private final List<BrokerConnection> connections = new ArrayList<>();
  private final Simulator simulator;
  private final SimulatedCluster cluster;
  private final ClientContext context;

  public ScriptedKafkaClient(SimulatedCluster cluster, History history, Coverage coverage) {
    this.cluster = cluster;
    simulator = cluster.getSimulator();
    context =
        new ClientContext(
            "scripted",
            simulator.getHost("scripted-kafka").startProcess(),
            cluster.getShape(),
            history,
            coverage,
            cluster::listClientNodeIds,
            KafkaLocation.NONE);
  }

  public void closeConnections() {
    connections.forEach(BrokerConnection::close);
  }

  /** Creates a topic with one partition on the nodes 0 to 2, which {@code leaderId} leads. */
  public void createTopic(String name, int leaderId, Map<String, String> settings) {
    var topic =
        new CreateTopicsRequestData.CreatableTopic()
            .setName(name)
            .setNumPartitions(-1)
            .setReplicationFactor((short) -1);
    topic
        .assignments()
        .add(
            new CreateTopicsRequestData.CreatableReplicaAssignment()
                .setBrokerIds(List.of(leaderId, (leaderId + 1) % 3, (leaderId + 2) % 3)));
    settings.forEach(
        (key, value) ->
            topic
                .configs()
                .add(
                    new CreateTopicsRequestData.CreatableTopicConfig()
                        .setName(key)
                        .setValue(value)));
    var request = new CreateTopicsRequestData().setTimeoutMs(TIMEOUT_MS);
    request.topics().add(topic);
    CreateTopicsResponseData response = callController(request, 7);
    assertSuccess(response.topics().iterator().next().errorCode());
  }

  public void addPartitions(String name, int partitionCount) {
    var request = new CreatePartitionsRequestData().setTimeoutMs(TIMEOUT_MS);
    request
        .topics()
        .add(
            new CreatePartitionsRequestData.CreatePartitionsTopic()
                .setName(name)
                .setCount(partitionCount)
                .setAssignments(null));
    CreatePartitionsResponseData response = callController(request, 3);
    assertSuccess(response.results().getFirst().errorCode());
  }

  public void deleteTopic(String name) {
    DeleteTopicsResponseData response =
        callController(
            new DeleteTopicsRequestData().setTopicNames(List.of(name)).setTimeoutMs(TIMEOUT_MS), 5);
    assertSuccess(response.responses().iterator().next().errorCode());
  }

  public void changeSetting(String topic, String key, String value) {
    var resource =
        new IncrementalAlterConfigsRequestData.AlterConfigsResource()
            .setResourceType(ConfigResource.Type.TOPIC.id())
            .setResourceName(topic);
    resource
        .configs()
        .add(
            new IncrementalAlterConfigsRequestData.AlterableConfig()
                .setConfigOperation(AlterConfigOp.OpType.SET.id())
                .setName(key)
                .setValue(value));
    var request = new IncrementalAlterConfigsRequestData();
    request.resources().add(resource);
    IncrementalAlterConfigsResponseData response = callController(request, 1);
    assertSuccess(response.responses().getFirst().errorCode());
  }

  public long initProducerId() {
    InitProducerIdResponseData response =
        callController(new InitProducerIdRequestData().setTransactionalId(null), 1);
    assertSuccess(response.errorCode());
    return response.producerId();
  }

  /** Sends a batch of one record to {@code nodeId}. A negative producer id is not idempotent. */
  public ProduceResponseData.PartitionProduceResponse produceRecord(
      int nodeId, String topic, long producerId, SimpleRecord record) {
    return produceRecord(nodeId, new TopicPartition(topic, 0), producerId, record);
  }

  /** Appends {@code record} at the leader of {@code partition}, and returns its offset. */
  public long appendRecord(TopicPartition partition, SimpleRecord record) {
    var response = produceRecord(getLeaderId(partition), partition, -1, record);
    assertSuccess(response.errorCode());
    return response.baseOffset();
  }

  /** Sends {@code record} to {@code nodeId}, and returns the error of that one attempt. */
  public Errors tryAppendRecord(int nodeId, TopicPartition partition, SimpleRecord record) {
    return Errors.forCode(produceRecord(nodeId, partition, -1, record).errorCode());
  }

  /** Returns the values from {@code offset} up to the end of the log or the first failed Fetch. */
  public NavigableMap<Long, String> readValues(TopicPartition partition, long offset) {
    return collectValues(offset, fetchOffset -> fetchPartition(partition, fetchOffset));
  }

  /**
   * Returns the values from {@code offset} up to the end of the log. It repeats a Fetch after a
   * retriable error, and throws after any other, such as {@code OFFSET_OUT_OF_RANGE}.
   */
  public NavigableMap<Long, String> readAllValues(TopicPartition partition, long offset) {
    return collectValues(offset, fetchOffset -> fetchWithRetries(partition, fetchOffset));
  }

  /**
   * Passes the key and value of each committed record from the log start on to {@code consumer}. It
   * waits for open transactions, and continues at the log start if retention overtakes it.
   */
  public void readCommittedRecords(TopicPartition partition, BiConsumer<String, String> consumer) {
    long nextOffset = 0;
    for (long offset = -1; offset < nextOffset; ) {
      offset = Math.max(nextOffset, findLogStartOffset(partition));
      FetchResponseData.PartitionData result =
          fetchUntilFinal(partition, offset, IsolationLevel.READ_COMMITTED);
      nextOffset = findLogStartOffset(partition);
      if (nextOffset <= offset) {
        assertSuccess(result.errorCode());
        CommittedPage page = CommittedPage.filterRecords(result, offset);
        page.valuesByOffset()
            .forEach(
                (each, value) ->
                    consumer.accept(requireNonNull(page.keysByOffset().get(each)), value));
        nextOffset = page.nextOffset();
      }
    }
  }

  private long findLogStartOffset(TopicPartition partition) {
    ShardId shardId = cluster.getShardId(partition);
    return cluster.getNodes().stream()
        .flatMap(node -> Stream.ofNullable(node.getReplica(shardId)))
        .mapToLong(Replica::getLogStartOffset)
        .max()
        .orElse(0);
  }

  private static NavigableMap<Long, String> collectValues(
      long offset, LongFunction<FetchResponseData.PartitionData> fetcher) {
    NavigableMap<Long, String> values = new TreeMap<>();
    long nextOffset = offset;
    for (long fetchOffset = -1; fetchOffset < nextOffset; ) {
      fetchOffset = nextOffset;
      for (RecordBatch batch : FetchResponse.recordsOrFail(fetcher.apply(fetchOffset)).batches()) {
        for (Record record : batch) {
          values.put(record.offset(), Utils.utf8(record.value()));
        }
        nextOffset = batch.nextOffset();
      }
    }
    return values.tailMap(offset, true);
  }

  private FetchResponseData.PartitionData fetchWithRetries(TopicPartition partition, long offset) {
    FetchResponseData.PartitionData result =
        fetchUntilFinal(partition, offset, IsolationLevel.READ_UNCOMMITTED);
    assertSuccess(result.errorCode());
    return result;
  }

  /** Returns the first result that has records, a final error or the end of the log. */
  private FetchResponseData.PartitionData fetchUntilFinal(
      TopicPartition partition, long offset, IsolationLevel isolation) {
    long deadlineNanos = simulator.getNowNanos() + TIMEOUT.toNanos();
    while (true) {
      simulator.runUntil(() -> getLeaderId(partition) >= 0, TIMEOUT);
      FetchResponseData.PartitionData result = fetchPartition(partition, offset, isolation);
      boolean isRetriable =
          Errors.forCode(result.errorCode()).exception() instanceof RetriableException
              || (result.errorCode() == Errors.NONE.code()
                  && result.records().sizeInBytes() == 0
                  && (result.highWatermark() < 0 || offset < result.highWatermark()));
      if (!isRetriable) {
        return result;
      }
      if (simulator.getNowNanos() > deadlineNanos) {
        throw new Violation(
            "liveness", "cannot fetch offset=%d of %s: %s".formatted(offset, partition, result));
      }
      simulator.runFor(RETRY_BACKOFF);
    }
  }

  /** Returns whether one Fetch from {@code offset} gets any record. */
  public boolean canFetchRecord(TopicPartition partition, long offset, IsolationLevel isolation) {
    return FetchResponse.recordsSize(fetchPartition(partition, offset, isolation)) > 0;
  }

  /** Returns the answer to one Fetch from the site of {@code nodeId}, which may be a follower. */
  public FetchResponseData.PartitionData fetchFromNode(
      int nodeId, TopicPartition partition, long offset) {
    FetchResponseData response =
        call(
            nodeId,
            TransactionRequests.createFetch(partition, offset, 1 << 20)
                .setRackId(cluster.getShape().getSite(nodeId)),
            12);
    return response.responses().getFirst().partitions().getFirst();
  }

  /** Returns the answer to a Fetch of offset 0 that names {@code leaderEpoch} and allows hints. */
  public FetchResponseData.PartitionData fetchInEpoch(TopicPartition partition, int leaderEpoch) {
    var query =
        new FetchRequestData.FetchPartition()
            .setPartition(partition.partition())
            .setCurrentLeaderEpoch(leaderEpoch);
    StreamInfo stream = requireNonNull(cluster.getMetadata().getStreamByName(partition.topic()));
    var topic =
        new FetchRequestData.FetchTopic()
            .setTopicId(ClusterView.getTopicId(stream))
            .setPartitions(List.of(query));
    FetchResponseData response =
        call(getLeaderId(partition), new FetchRequestData().setTopics(List.of(topic)), 16);
    return response.responses().getFirst().partitions().getFirst();
  }

  private FetchResponseData.PartitionData fetchPartition(TopicPartition partition, long offset) {
    return fetchPartition(partition, offset, IsolationLevel.READ_UNCOMMITTED);
  }

  private FetchResponseData.PartitionData fetchPartition(
      TopicPartition partition, long offset, IsolationLevel isolation) {
    return fetchInVersion(partition, offset, isolation, 12);
  }

  /** {@code version} is one that names topics. */
  public FetchResponseData.PartitionData fetchInVersion(
      TopicPartition partition, long offset, IsolationLevel isolation, int version) {
    var query =
        new FetchRequestData.FetchPartition()
            .setPartition(partition.partition())
            .setFetchOffset(offset)
            .setPartitionMaxBytes(1 << 20);
    var topic =
        new FetchRequestData.FetchTopic().setTopic(partition.topic()).setPartitions(List.of(query));
    var request =
        new FetchRequestData()
            .setMaxWaitMs(500)
            .setMinBytes(1)
            .setIsolationLevel(isolation.id())
            .setTopics(List.of(topic));
    return this.<FetchResponseData>tryCall(getLeaderId(partition), request, version)
        .map(response -> response.responses().getFirst().partitions().getFirst())
        .orElse(
            new FetchResponseData.PartitionData().setErrorCode(Errors.NETWORK_EXCEPTION.code()));
  }

  private ProduceResponseData.PartitionProduceResponse produceRecord(
      int nodeId, TopicPartition partition, long producerId, SimpleRecord record) {
    var topicData = new ProduceRequestData.TopicProduceData().setName(partition.topic());
    topicData
        .partitionData()
        .add(
            new ProduceRequestData.PartitionProduceData()
                .setIndex(partition.partition())
                .setRecords(
                    producerId < 0
                        ? MemoryRecords.withRecords(Compression.NONE, record)
                        : MemoryRecords.withIdempotentRecords(
                            Compression.NONE, producerId, (short) 0, 0, record)));
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(TIMEOUT_MS);
    request.topicData().add(topicData);
    return this.<ProduceResponseData>tryCall(nodeId, request, 9)
        .map(response -> response.responses().iterator().next().partitionResponses().getFirst())
        .orElse(
            new ProduceResponseData.PartitionProduceResponse()
                .setErrorCode(Errors.NETWORK_EXCEPTION.code()));
  }

  public SimpleRecord createRecord(@Nullable String key, String value) {
    return new SimpleRecord(
        SimulatedHost.toTrueTimeMillis(simulator.getNowNanos()),
        key == null ? null : key.getBytes(UTF_8),
        value.getBytes(UTF_8));
  }

  public void deleteRecords(String topic, long offset) {
    deleteRecords(new TopicPartition(topic, 0), offset);
  }

  public void deleteRecords(TopicPartition partition, long offset) {
    var topicData = new DeleteRecordsRequestData.DeleteRecordsTopic().setName(partition.topic());
    topicData
        .partitions()
        .add(
            new DeleteRecordsRequestData.DeleteRecordsPartition()
                .setPartitionIndex(partition.partition())
                .setOffset(offset));
    DeleteRecordsResponseData response =
        call(
            getLeaderId(partition),
            new DeleteRecordsRequestData().setTopics(List.of(topicData)).setTimeoutMs(TIMEOUT_MS),
            2);
    assertSuccess(response.topics().iterator().next().partitions().iterator().next().errorCode());
  }

  /** Fetches offset 0 of {@code topics} in one request to the leader of the first. */
  public List<FetchResponseData.PartitionData> fetchFromStart(
      List<String> topics, Duration maxWait) {
    var request = new FetchRequestData().setMinBytes(1).setMaxWaitMs((int) maxWait.toMillis());
    for (String topic : topics) {
      var partition = new FetchRequestData.FetchPartition().setPartitionMaxBytes(4096);
      request
          .topics()
          .add(new FetchRequestData.FetchTopic().setTopic(topic).setPartitions(List.of(partition)));
    }
    FetchResponseData response = call(getLeaderId(topics.getFirst()), request, 12);
    return response.responses().stream().map(topic -> topic.partitions().getFirst()).toList();
  }

  public long readStartOffset(String topic) {
    return readStartOffset(new TopicPartition(topic, 0));
  }

  public long readStartOffset(TopicPartition partition) {
    return listOffset(partition, ListOffsetsRequest.EARLIEST_TIMESTAMP);
  }

  public long readEndOffset(String topic) {
    return listOffset(new TopicPartition(topic, 0), ListOffsetsRequest.LATEST_TIMESTAMP);
  }

  public void commitOffset(String topic, long offset) {
    commitOffset(new TopicPartition(topic, 0), offset);
  }

  public void commitOffset(TopicPartition partition, long offset) {
    commitOffsets(Map.of(partition, offset));
  }

  public void commitOffsets(Map<TopicPartition, Long> offsets) {
    OffsetCommitResponseData response =
        callCoordinator(groupRequests.createCommit("", -1, offsets), 9);
    assertSuccess(response.topics().getFirst().partitions().getFirst().errorCode());
  }

  public long readCommittedOffset(String topic) {
    return readCommittedOffset(new TopicPartition(topic, 0));
  }

  public long readCommittedOffset(TopicPartition partition) {
    OffsetFetchResponseData response =
        callCoordinator(groupRequests.createOffsetFetch(List.of(partition)), 7);
    assertSuccess(response.errorCode());
    return response.topics().getFirst().partitions().getFirst().committedOffset();
  }

  public void deleteGroup() {
    DeleteGroupsResponseData response =
        callCoordinator(new DeleteGroupsRequestData().setGroupsNames(List.of(GROUP_ID)), 2);
    assertSuccess(response.results().iterator().next().errorCode());
  }

  /** Joins the classic group as a new member. */
  public JoinGroupResponseData joinGroup() {
    JoinGroupResponseData refusal = callCoordinator(groupRequests.createJoin(""), 9);
    JoinGroupResponseData joined = callCoordinator(groupRequests.createJoin(refusal.memberId()), 9);
    assertSuccess(joined.errorCode());
    return joined;
  }

  /** Returns the assignment after a SyncGroup that assigns {@code partitions}. */
  public List<TopicPartition> syncGroup(
      JoinGroupResponseData joined, List<TopicPartition> partitions) {
    SyncGroupResponseData response =
        callCoordinator(groupRequests.createSync(joined, partitions), 5);
    assertSuccess(response.errorCode());
    return GroupRequests.readAssignment(response);
  }

  public Errors sendHeartbeat(JoinGroupResponseData joined) {
    HeartbeatResponseData response =
        callCoordinator(groupRequests.createHeartbeat(joined.memberId(), joined.generationId()), 4);
    return Errors.forCode(response.errorCode());
  }

  public void leaveGroup(JoinGroupResponseData joined) {
    LeaveGroupResponseData response =
        callCoordinator(
            new LeaveGroupRequestData().setGroupId(GROUP_ID).setMemberId(joined.memberId()), 2);
    assertSuccess(response.errorCode());
  }

  /** Returns whether the coordinator answers a heartbeat, instead of closing the connection. */
  public boolean isHeartbeatAnswered(JoinGroupResponseData joined) {
    FindCoordinatorResponseData coordinator =
        call(findBrokerId(), new FindCoordinatorRequestData().setKey(GROUP_ID), 3);
    return tryCall(
            coordinator.nodeId(),
            groupRequests.createHeartbeat(joined.memberId(), joined.generationId()),
            4)
        .isPresent();
  }

  /** Joins the classic group again as the member of {@code joined}. */
  public JoinGroupResponseData rejoinGroup(JoinGroupResponseData joined) {
    return callCoordinator(groupRequests.createJoin(joined.memberId()), 9);
  }

  /** Sends a KIP-848 heartbeat of a member that owns nothing. */
  public ConsumerGroupHeartbeatResponseData sendConsumerHeartbeat(int memberEpoch) {
    return callCoordinator(
        groupRequests.createConsumerHeartbeat("member", memberEpoch, List.of(), Map.of()), 1);
  }

  public int getLeaderId(String topic) {
    return getLeaderId(new TopicPartition(topic, 0));
  }

  private int getLeaderId(TopicPartition partition) {
    return cluster.getMetadata().getLeaderId(cluster.getShardId(partition));
  }

  static ListOffsetsRequestData createOffsetQuery(TopicPartition queried, long timestamp) {
    var topicData = new ListOffsetsRequestData.ListOffsetsTopic().setName(queried.topic());
    topicData
        .partitions()
        .add(
            new ListOffsetsRequestData.ListOffsetsPartition()
                .setPartitionIndex(queried.partition())
                .setTimestamp(timestamp));
    return new ListOffsetsRequestData().setReplicaId(-1).setTopics(List.of(topicData));
  }

  private long listOffset(TopicPartition queried, long timestamp) {
    ListOffsetsResponseData response =
        call(getLeaderId(queried), createOffsetQuery(queried, timestamp), 7);
    var partition = response.topics().getFirst().partitions().getFirst();
    assertSuccess(partition.errorCode());
    return partition.offset();
  }

  <T extends ApiMessage> T callCoordinator(ApiMessage request, int version) {
    FindCoordinatorResponseData coordinator =
        call(findBrokerId(), new FindCoordinatorRequestData().setKey(GROUP_ID), 3);
    assertSuccess(coordinator.errorCode());
    return call(coordinator.nodeId(), request, version);
  }

  private <T extends ApiMessage> T callController(ApiMessage request, int version) {
    return call(findBrokerId(), request, version);
  }

  /** Returns the controller's leader if it is a broker. */
  private int findBrokerId() {
    int controllerId = cluster.getMetadata().getControllerId();
    List<Integer> brokerIds = cluster.listClientNodeIds(NodeRole.STORAGE);
    return brokerIds.contains(controllerId) ? controllerId : brokerIds.getFirst();
  }

  <T extends ApiMessage> T call(int nodeId, ApiMessage request, int version) {
    return this.<T>tryCall(nodeId, request, version).orElseThrow();
  }

  @SuppressWarnings("unchecked") // The caller names the response type of its request.
  <T extends ApiMessage> Optional<T> tryCall(int nodeId, ApiMessage request, int version) {
    List<Optional<T>> outcomes = new ArrayList<>();
    BrokerConnection connection = new BrokerConnection(context, nodeId);
    connections.add(connection);
    connection.sendRequest(
        request,
        version,
        TIMEOUT,
        response -> outcomes.add(Optional.of((T) response)),
        () -> outcomes.add(Optional.empty()));
    simulator.runUntil(() -> !outcomes.isEmpty(), TIMEOUT.multipliedBy(2));
    return outcomes.getFirst();
  }

  static void assertSuccess(short errorCode) {
    if (errorCode != Errors.NONE.code()) {
      throw new Violation("protocol", "a scripted request got " + Errors.forCode(errorCode));
    }
  }
}
