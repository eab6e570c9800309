package io.onelog.kafka.access;

import static io.onelog.kafka.access.SecuredCluster.USER;
import static io.onelog.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.KafkaConfig;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.Requests;
import io.onelog.kafka.testing.WireClient;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.access.AccessOperation;
import io.onelog.metadata.access.Resource;
import io.onelog.metadata.capacity.HeapShare;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import java.time.Duration;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;

/** One user's use of a shared budget must not refuse another's first request. */
class UserBudgetTest {
  private final SecuredCluster secured = new SecuredCluster(KafkaConfig.DEFAULT);

  @Test
  void shouldAdmitProducerAfterAnotherUserHasFilledTheShard() {
    secured.addRules(Resource.STREAM, KafkaCluster.TOPIC, AccessOperation.WRITE);
    int followerId = (secured.cluster.getShard(0).leaderId() + 1) % KafkaCluster.NODE_COUNT;
    secured.cluster.crashNode(followerId);
    secured
        .cluster
        .getNodes()
        .getMetadataCluster()
        .startNode(
            ClusterMetadataBuilder.createDescriptor(followerId, NodeRole.values())
                .withHeapBytes(HeapShare.PRODUCERS.computeRequiredHeapBytes(1800)));
    secured.cluster.runFor(Duration.ofSeconds(10));
    WireClient filler = secured.logIn(USER);
    long producerId = 1;
    while (produceFirstBatch(filler, producerId) == Errors.NONE) {
      assertThat(++producerId).isLessThan(100);
    }

    Errors error = produceFirstBatch(secured.logIn("admin"), 1000);

    assertThat(error).isIn(Errors.NONE, Errors.NOT_ENOUGH_REPLICAS);
    expectFailure("one-client-fills-share", () -> assertThat(error).isEqualTo(Errors.NONE));
  }

  private static Errors produceFirstBatch(WireClient client, long producerId) {
    MemoryRecords batch =
        MemoryRecords.withIdempotentRecords(
            Compression.NONE, producerId, (short) 0, 0, Requests.createRecords("a"));
    return Errors.forCode(Requests.produce(client, 0, batch).errorCode());
  }
}
