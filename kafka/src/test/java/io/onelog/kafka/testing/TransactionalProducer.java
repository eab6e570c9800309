package io.onelog.kafka.testing;

import static io.onelog.kafka.testing.KafkaCluster.TOPIC;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.stream.protocol.TransactionCheck;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** A transactional producer whose every protocol step is driven by the test. */
public final class TransactionalProducer {
  public static final String ID = "billing-0";
  public static final int TIMEOUT_MS = 30_000;

  private final KafkaCluster cluster;
  private final String transactionalId;
  private final boolean followsKip890;
  private final int[] sequences = new int[KafkaCluster.PARTITION_COUNT];
  private WireClient connection;
  private long producerId = -1;
  private short epoch = -1;

  public TransactionalProducer(
      KafkaCluster cluster, String transactionalId, boolean followsKip890, WireClient connection) {
    this.cluster = cluster;
    this.transactionalId = transactionalId;
    this.followsKip890 = followsKip890;
    this.connection = connection;
  }

  /** Returns an initialized producer of {@link #ID} that is connected to {@code nodeId}. */
  public static TransactionalProducer start(
      KafkaCluster cluster, int nodeId, boolean followsKip890) {
    TransactionalProducer producer =
        new TransactionalProducer(cluster, ID, followsKip890, cluster.connect(nodeId));
    assertThat(producer.initProducer(TIMEOUT_MS)).isEqualTo(Errors.NONE);
    return producer;
  }

  public void setConnection(WireClient newConnection) {
    connection = newConnection;
  }

  public long getProducerId() {
    return producerId;
  }

  public short getEpoch() {
    return epoch;
  }

  public int findCoordinatorId() {
    ClusterMetadata metadata = cluster.getNodes().getMetadata();
    return metadata.getLeaderId(
        requireNonNull(TransactionCheck.findCoordinatorShard(metadata, transactionalId)));
  }

  public InitProducerIdRequestData createInit(int timeoutMs) {
    return new InitProducerIdRequestData()
        .setTransactionalId(transactionalId)
        .setTransactionTimeoutMs(timeoutMs)
        .setProducerId(producerId)
        .setProducerEpoch(epoch);
  }

  public Errors initProducer(int timeoutMs) {
    InitProducerIdResponseData response = connection.call(createInit(timeoutMs), 4);
    return adoptEpoch(response.errorCode(), response.producerId(), response.producerEpoch());
  }

  private Errors adoptEpoch(short errorCode, long newProducerId, short newEpoch) {
    if (errorCode == 0 && newProducerId >= 0) {
      producerId = newProducerId;
      epoch = newEpoch;
      Arrays.fill(sequences, 0);
    }
    return Errors.forCode(errorCode);
  }

  public AddPartitionsToTxnRequestData createAddPartitions(
      String topicName, Integer... partitions) {
    AddPartitionsToTxnRequestData request =
        new AddPartitionsToTxnRequestData()
            .setV3AndBelowTransactionalId(transactionalId)
            .setV3AndBelowProducerId(producerId)
            .setV3AndBelowProducerEpoch(epoch);
    request
        .v3AndBelowTopics()
        .add(new AddPartitionsToTxnTopic().setName(topicName).setPartitions(List.of(partitions)));
    return request;
  }

  /** Returns the error of each partition. */
  public List<Errors> addPartitions(String topicName, Integer... partitions) {
    AddPartitionsToTxnResponseData response =
        connection.call(createAddPartitions(topicName, partitions), 3);
    return response.resultsByTopicV3AndBelow().find(topicName).resultsByPartition().stream()
        .map(result -> Errors.forCode(result.partitionErrorCode()))
        .toList();
  }

  /** Sends one record to the leader, without AddPartitionsToTxn. */
  public Errors produceValue(int partition, String value) {
    return produceValue(cluster.connectToLeader(partition), partition, value);
  }

  /** Makes the next batch of {@code partition} start at {@code sequence}. */
  public void setSequence(int partition, int sequence) {
    sequences[partition] = sequence;
  }

  public ProduceRequestData createProduce(int partition, String value) {
    MemoryRecords batch =
        MemoryRecords.withTransactionalRecords(
            Compression.NONE,
            producerId,
            epoch,
            sequences[partition],
            Requests.createRecords(value));
    return Requests.createProduce(partition, batch).setTransactionalId(transactionalId);
  }

  public Errors produceValue(WireClient client, int partition, String value) {
    ProduceResponseData response =
        client.call(createProduce(partition, value), followsKip890 ? 12 : 11);
    Errors error = Errors.forCode(Requests.getResult(response).errorCode());
    sequences[partition] += error == Errors.NONE ? 1 : 0;
    return error;
  }

  /** Writes one record in the transaction, which must succeed. */
  public void sendValue(int partition, String value) {
    if (!followsKip890) {
      assertThat(addPartitions(TOPIC, partition)).containsExactly(Errors.NONE);
    }
    assertThat(produceValue(partition, value)).isEqualTo(Errors.NONE);
  }

  public AddOffsetsToTxnRequestData createAddGroup() {
    return new AddOffsetsToTxnRequestData()
        .setTransactionalId(transactionalId)
        .setProducerId(producerId)
        .setProducerEpoch(epoch)
        .setGroupId(GroupClient.GROUP_ID);
  }

  public Errors addGroup() {
    AddOffsetsToTxnResponseData response = connection.call(createAddGroup(), 3);
    return Errors.forCode(response.errorCode());
  }

  /** Returns a commit of {@code offset} in partition 0, from outside the group. */
  public TxnOffsetCommitRequestData createOffsetCommit(long offset) {
    TxnOffsetCommitRequestTopic topic = new TxnOffsetCommitRequestTopic().setName(TOPIC);
    topic.partitions().add(new TxnOffsetCommitRequestPartition().setCommittedOffset(offset));
    return new TxnOffsetCommitRequestData()
        .setTransactionalId(transactionalId)
        .setProducerId(producerId)
        .setProducerEpoch(epoch)
        .setGroupId(GroupClient.GROUP_ID)
        .setTopics(List.of(topic));
  }

  public Errors commitOffsets(WireClient client, TxnOffsetCommitRequestData request) {
    TxnOffsetCommitResponseData response = client.call(request, followsKip890 ? 5 : 4);
    return Errors.forCode(response.topics().getFirst().partitions().getFirst().errorCode());
  }

  public WireClient connectToGroupCoordinator() {
    return cluster.connect(
        GroupClient.findCoordinator(cluster, cluster.getNodes().getRunningNodes().getFirst().id()));
  }

  /** Adds {@code offset} to the transaction, which must succeed. */
  public void sendOffset(long offset) {
    if (!followsKip890) {
      assertThat(addGroup()).isEqualTo(Errors.NONE);
    }
    assertThat(commitOffsets(connectToGroupCoordinator(), createOffsetCommit(offset)))
        .isEqualTo(Errors.NONE);
  }

  public OffsetFetchResponsePartition fetchOffset(boolean requiresStable) {
    OffsetFetchResponseData response =
        connection.call(GroupClient.createOffsetFetch(0).setRequireStable(requiresStable), 7);
    return response.topics().getFirst().partitions().getFirst();
  }

  public EndTxnRequestData createEnd(boolean isCommit) {
    return new EndTxnRequestData()
        .setTransactionalId(transactionalId)
        .setProducerId(producerId)
        .setProducerEpoch(epoch)
        .setCommitted(isCommit);
  }

  public Errors endTransaction(boolean isCommit) {
    EndTxnResponseData response = connection.call(createEnd(isCommit), followsKip890 ? 5 : 3);
    return adoptEpoch(response.errorCode(), response.producerId(), response.producerEpoch());
  }

  public DescribeTransactionsResponseData.TransactionState describeId() {
    DescribeTransactionsResponseData response =
        connection.call(
            new DescribeTransactionsRequestData().setTransactionalIds(List.of(transactionalId)), 0);
    return response.transactionStates().getFirst();
  }

  /** Returns what a {@code read_committed} consumer gets from {@code partition}. */
  public List<String> readCommittedValues(int partition) {
    FetchRequestData request =
        Requests.createFetch(0, 100).setIsolationLevel(IsolationLevel.READ_COMMITTED.id());
    Requests.getQuery(request).setPartition(partition);
    FetchResponseData.PartitionData result =
        Requests.fetch(cluster.connectToLeader(partition), request);
    Requests.assertError(result.errorCode(), Errors.NONE);
    List<String> values = new ArrayList<>();
    Set<Long> abortedProducerIds = new HashSet<>();
    for (var batch : ((MemoryRecords) result.records()).batches()) {
      result.abortedTransactions().stream()
          .filter(aborted -> aborted.firstOffset() == batch.baseOffset())
          .forEach(aborted -> abortedProducerIds.add(aborted.producerId()));
      if (batch.isControlBatch()) {
        abortedProducerIds.remove(batch.producerId());
      } else if (!abortedProducerIds.contains(batch.producerId())) {
        batch.forEach(record -> values.add(UTF_8.decode(record.value()).toString()));
      }
    }
    return values;
  }
}
