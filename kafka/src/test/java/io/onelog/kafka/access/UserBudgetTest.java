package io.onelog.kafka.access;

import static io.onelog.kafka.access.SecuredCluster.USER;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.KafkaConfig;
import io.onelog.kafka.testing.GroupClient;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.Requests;
import io.onelog.kafka.testing.TransactionalProducer;
import io.onelog.kafka.testing.WireClient;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.access.AccessOperation;
import io.onelog.metadata.access.Resource;
import io.onelog.metadata.capacity.HeapShare;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import java.time.Duration;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One user's use of a shared budget must not refuse another's first request. */
class UserBudgetTest {
  private final SecuredCluster secured = new SecuredCluster(KafkaConfig.DEFAULT);
  private int nextGroupIndex;

  @Test
  void shouldAdmitProducerAfterAnotherUserHasFilledTheShard() {
    secured.addRules(Resource.STREAM, KafkaCluster.TOPIC, AccessOperation.WRITE);
    limitHeap(HeapShare.PRODUCERS.computeRequiredHeapBytes(1800));
    WireClient filler = secured.logIn(USER);
    long producerId = 1;
    while (produceFirstBatch(filler, producerId) == Errors.NONE) {
      assertThat(++producerId).isLessThan(100);
    }

    Errors error = produceFirstBatch(secured.logIn("admin"), 1000);

    assertThat(error).isEqualTo(Errors.NONE);
    assertThat(produceFirstBatch(filler, 2000)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
  }

  @Test
  void shouldAdmitTransactionalIdAfterAnotherUserHasFilledTheShare() {
    secured.addRules(Resource.TRANSACTION, "*", AccessOperation.WRITE);
    WireClient other = secured.logIn("admin");
    assertThat(initProducer(other, "first")).isEqualTo(Errors.NONE);
    limitHeap(HeapShare.TRANSACTIONS.computeRequiredHeapBytes(100_000));
    WireClient filler = secured.logIn(USER);
    int idCount = 0;
    while (initProducer(filler, "id-" + idCount) == Errors.NONE) {
      assertThat(++idCount).isLessThan(1000);
    }

    assertThat(initProducer(other, "other-" + idCount)).isEqualTo(Errors.NONE);
    assertThat(initProducer(filler, "id-" + idCount))
        .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
  }

  /** Members with metadata reach the limit of bytes, and those without that of groups. */
  @ParameterizedTest
  @ValueSource(ints = {0, 250_000})
  void shouldAdmitNewGroupAfterAnotherUsersMembersHaveFilledTheCoordinator(int metadataBytes) {
    secured.addRules(Resource.GROUP, "*", AccessOperation.READ);
    WireClient filler = secured.logIn(USER);
    JoinGroupRequestData join =
        new GroupClient(secured.cluster, metadataBytes == 0 ? null : "instance", filler)
            .createJoin()
            .setSessionTimeoutMs(1_000_000)
            .setRebalanceTimeoutMs(1_000_000);
    // Only the metadata of the selected protocol is saved.
    join.protocols()
        .add(
            new JoinGroupRequestData.JoinGroupRequestProtocol()
                .setName("unselected")
                .setMetadata(new byte[metadataBytes]));
    while (joinNewGroup(filler, join) != Errors.GROUP_MAX_SIZE_REACHED) {
      assertThat(nextGroupIndex).isLessThan(50_000);
    }

    assertThat(joinNewGroup(secured.logIn("admin"), join))
        .isIn(Errors.NONE, Errors.MEMBER_ID_REQUIRED);
    assertThat(joinNewGroup(filler, join)).isEqualTo(Errors.GROUP_MAX_SIZE_REACHED);
  }

  private Errors joinNewGroup(WireClient client, JoinGroupRequestData join) {
    Errors error = Errors.NOT_COORDINATOR;
    while (error == Errors.NOT_COORDINATOR) {
      JoinGroupResponseData response = client.call(join.setGroupId("group" + nextGroupIndex++), 9);
      error = Errors.forCode(response.errorCode());
    }
    return error;
  }

  private Errors initProducer(WireClient client, String id) {
    return new TransactionalProducer(secured.cluster, id, false, client)
        .initProducer(TransactionalProducer.TIMEOUT_MS);
  }

  private void limitHeap(long heapBytes) {
    int followerId = (secured.cluster.getShard(0).leaderId() + 1) % KafkaCluster.NODE_COUNT;
    secured.cluster.crashNode(followerId);
    secured
        .cluster
        .getNodes()
        .getMetadataCluster()
        .startNode(
            ClusterMetadataBuilder.createDescriptor(followerId, NodeRole.values())
                .withHeapBytes(heapBytes));
    secured.cluster.runFor(Duration.ofSeconds(10));
  }

  private static Errors produceFirstBatch(WireClient client, long producerId) {
    MemoryRecords batch =
        MemoryRecords.withIdempotentRecords(
            Compression.NONE, producerId, (short) 0, 0, Requests.createRecords("a"));
    return Errors.forCode(Requests.produce(client, 0, batch).errorCode());
  }
}
