package io.onelog.kafka.cluster;

import static io.onelog.kafka.testing.KafkaCluster.TOPIC;
import static io.onelog.kafka.testing.Requests.EARLIEST;
import static io.onelog.kafka.testing.Requests.LATEST;
import static io.onelog.kafka.testing.Requests.appendValues;
import static io.onelog.kafka.testing.Requests.assertError;
import static io.onelog.kafka.testing.Requests.createBatch;
import static io.onelog.kafka.testing.Requests.describeTopic;
import static io.onelog.kafka.testing.Requests.fetch;
import static io.onelog.kafka.testing.Requests.findEpochEnd;
import static io.onelog.kafka.testing.Requests.getValues;
import static io.onelog.kafka.testing.Requests.listOffset;
import static io.onelog.kafka.testing.Requests.produce;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.kafka.testing.GroupClient;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.WireClient;
import io.onelog.metadata.ShardInfo;
import io.onelog.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test restarts one node while the other two are down. */
class ReadsAfterRestartTest {
  private static final Duration BOOT_DURATION = Duration.ofSeconds(5);

  private final KafkaCluster cluster = new KafkaCluster();
  private final ShardInfo shard = cluster.getShard(0);
  private final ShardId shardId = new ShardId(cluster.getStream().id(), 0);
  private final GroupClient member = new GroupClient(cluster, null);

  @BeforeEach
  void commitRecordsAndOffset() {
    appendValues(cluster.connectToLeader(0), "a", "b");
    GroupClient.formGroup(member);
    assertThat(member.commitOffset(1)).isEqualTo(Errors.NONE);
    cluster.runFor(Duration.ofSeconds(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void shouldServeRecordsUpToSavedCommitIndex(int nodeId) {
    WireClient survivor = restartAlone(nodeId);

    assertThat(describeTopic(survivor, TOPIC).partitions())
        .allMatch(partition -> partition.leaderId() == nodeId);
    assertThat(listOffset(survivor, EARLIEST).offset()).isZero();
    assertThat(getValues(fetch(survivor, 0))).containsExactly("a", "b");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void shouldNeverReportEndOfLog(int nodeId) {
    WireClient survivor = restartAlone(nodeId);

    assertThat(fetch(survivor, 0).highWatermark()).isEqualTo(-1);
    assertThat(fetch(survivor, 0).lastStableOffset()).isEqualTo(-1);
    assertError(fetch(survivor, 2).errorCode(), Errors.NOT_LEADER_OR_FOLLOWER);
    assertError(fetch(survivor, 100).errorCode(), Errors.NOT_LEADER_OR_FOLLOWER);
    assertError(listOffset(survivor, LATEST).errorCode(), Errors.LEADER_NOT_AVAILABLE);
    assertError(listOffset(survivor, Long.MAX_VALUE).errorCode(), Errors.LEADER_NOT_AVAILABLE);
    assertThat(findEpochEnd(survivor, shard.leaderEpoch()).endOffset()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void shouldRefuseWritesAndGroupRequestsRetriably() {
    WireClient survivor = restartAlone(shard.leaderId());
    member.connectVia(shard.leaderId());

    assertError(
        produce(survivor, 0, createBatch("refused")).errorCode(), Errors.NOT_LEADER_OR_FOLLOWER);
    assertError(member.fetchOffset(0).errorCode(), Errors.COORDINATOR_NOT_AVAILABLE);
    assertThat(member.heartbeat()).isEqualTo(Errors.NONE);
    assertThat(member.commitOffset(2)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertError(member.join().errorCode(), Errors.NOT_COORDINATOR);
    ListGroupsResponseData groups = survivor.call(new ListGroupsRequestData(), 4);
    assertError(groups.errorCode(), Errors.COORDINATOR_NOT_AVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void shouldResumeWritesWhenOtherNodesReturn(int nodeId) {
    assertThat(getValues(fetch(restartAlone(nodeId), 0))).hasSize(2);

    cluster.restartNode((nodeId + 1) % KafkaCluster.NODE_COUNT);
    cluster.restartNode((nodeId + 2) % KafkaCluster.NODE_COUNT);

    assertWritesResume();
  }

  /** After stops in sequence, no running node can vouch for the disks of the two. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void shouldNameAbsentNodeAndResumeWritesWithOneNodeOnceLossIsAccepted(int nodeId) {
    assertThat(getValues(fetch(restartAlone(nodeId), 0))).hasSize(2);
    List<Integer> absentIds = List.of((nodeId + 2) % KafkaCluster.NODE_COUNT);
    cluster.restartNode((nodeId + 1) % KafkaCluster.NODE_COUNT);
    cluster.runFor(Duration.ofSeconds(10));
    var metadataClient = cluster.getNodes().getMetadataCluster().getNode(nodeId).getClient();
    assertThat(metadataClient.getDiskStatus().awaitedNodeIds()).containsValue(absentIds);

    metadataClient.stopWaitingFor(absentIds);

    assertWritesResume();
  }

  private void assertWritesResume() {
    cluster.runFor(Duration.ofSeconds(10));
    cluster.waitUntilWritable();

    WireClient leader = cluster.connectToLeader(0);
    appendValues(leader, "c");
    assertThat(getValues(fetch(leader, 0))).containsExactly("a", "b", "c");
    assertThat(fetch(leader, 0).highWatermark()).isEqualTo(3);
  }

  @Test
  void shouldServeNothingFromDamagedStore() {
    cluster.crashAllExcept(0);
    cluster.crashNode(0);
    SimulatedDisk disk = cluster.getProcess(0).getHost().getDisk();
    SimulatedDisk.Image image = disk.copyImage();
    Map<String, byte[]> files = new TreeMap<>(image.files());
    assertThat(files.remove("log/wal")).isNotNull();
    disk.restoreImage(new SimulatedDisk.Image(files, image.directories()));
    cluster.restartNode(0);
    cluster.runFor(BOOT_DURATION);

    assertThat(hasReadableReplica(0)).isFalse();
  }

  @Test
  void shouldServeOldDiskOnlyUntilAnotherNodeShowsItToBeOld() {
    SimulatedDisk disk = cluster.getProcess(0).getHost().getDisk();
    SimulatedDisk.Image oldImage = disk.copyImage();
    appendValues(cluster.connectToLeader(0), "c");
    cluster.runFor(Duration.ofSeconds(3));
    cluster.crashAllExcept(0);
    cluster.crashNode(0);
    disk.restoreImage(oldImage);
    cluster.restartNode(0);
    cluster.runFor(BOOT_DURATION);
    WireClient survivor = cluster.connect(0);
    assertThat(getValues(fetch(survivor, 0))).containsExactly("a", "b");
    assertError(fetch(survivor, 2).errorCode(), Errors.NOT_LEADER_OR_FOLLOWER);

    cluster.restartNode(1);
    cluster.runFor(BOOT_DURATION);

    assertThat(hasReadableReplica(0)).isFalse();
    assertThat(survivor.isClosed()).isTrue();
    assertThat(getValues(fetch(cluster.connect(1), 0))).containsExactly("a", "b", "c");
  }

  @Test
  void shouldReportNoLogStartBeforeReplayHasFoundIt() {
    for (int count = 0; count < 50; count++) {
      appendValues(cluster.connectToLeader(0), "x".repeat(40_000));
    }
    DeleteRecordsTopic topic = new DeleteRecordsTopic().setName(TOPIC);
    topic.partitions().add(new DeleteRecordsPartition().setOffset(1));
    cluster.connectToLeader(0).call(new DeleteRecordsRequestData().setTopics(List.of(topic)), 2);
    cluster.runFor(Duration.ofSeconds(1));
    cluster.crashAllExcept(0);
    cluster.crashNode(0);
    cluster.restartNode(0);
    var node = cluster.getNodes().getShardLoop(0, shardId);
    ClusterView view =
        new ClusterView(
            node.getEnvironment().loop(),
            node.messenger(),
            node.metadataClient(),
            node.replication().getReadableView(),
            Duration.ZERO);
    ShardResolver resolver = new ShardResolver(node.getEnvironment(), view, node.replication());
    Supplier<ShardAccess> access = () -> resolver.resolveShard(shardId, ShardResolver.NO_EPOCH);

    // A request over the network would arrive after so short a replay.
    cluster
        .getSimulator()
        .runUntil(() -> access.get() instanceof ShardAccess.Granted, KafkaCluster.TIMEOUT);

    assertThat(((ShardAccess.Granted) access.get()).getRecords().getStartOffset()).isEqualTo(1);
  }

  private boolean hasReadableReplica(int nodeId) {

    return cluster
            .getNodes()
            .getShardLoop(nodeId, shardId)
            .replication()
            .getReadableReplica(shardId)
        != null;
  }

  private WireClient restartAlone(int nodeId) {
    cluster.crashAllExcept(nodeId);
    cluster.crashNode(nodeId);
    cluster.restartNode(nodeId);
    cluster.runFor(BOOT_DURATION);
    return cluster.connect(nodeId);
  }
}
