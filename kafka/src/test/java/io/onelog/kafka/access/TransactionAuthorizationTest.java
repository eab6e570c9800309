package io.onelog.kafka.access;

import static io.onelog.kafka.testing.KafkaCluster.TOPIC;
import static io.onelog.kafka.testing.Requests.assertError;
import static io.onelog.kafka.testing.TransactionalProducer.ID;
import static io.onelog.kafka.testing.TransactionalProducer.TIMEOUT_MS;
import static org.apache.kafka.common.protocol.Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.KafkaConfig;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.TransactionalProducer;
import io.onelog.kafka.testing.WireClient;
import io.onelog.metadata.access.AccessOperation;
import io.onelog.metadata.access.Resource;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An administrator has an open transaction, and the user knows its producer id and epoch. */
class TransactionAuthorizationTest {
  private final SecuredCluster secured = new SecuredCluster(KafkaConfig.DEFAULT);
  private final WireClient client = secured.logIn(SecuredCluster.USER);
  private final TransactionalProducer producer =
      new TransactionalProducer(secured.cluster, ID, false, secured.logIn("admin"));

  @BeforeEach
  void beginTransaction() {
    assertThat(producer.initProducer(TIMEOUT_MS)).isEqualTo(Errors.NONE);
    assertThat(producer.addPartitions(TOPIC, 0)).containsExactly(Errors.NONE);
    producer.setConnection(client);
  }

  @Test
  void shouldRefuseEveryRequestForIdWithoutRule() {
    secured.addRules(Resource.STREAM, "*", AccessOperation.READ, AccessOperation.WRITE);
    secured.addRules(Resource.GROUP, "*", AccessOperation.READ);
    secured.addRules(Resource.TRANSACTION, "other-*", AccessOperation.WRITE);

    FindCoordinatorResponseData found =
        client.call(new FindCoordinatorRequestData().setKey(ID).setKeyType((byte) 1), 3);
    assertThat(
            List.of(
                Errors.forCode(found.errorCode()),
                producer.initProducer(TIMEOUT_MS),
                producer.addPartitions(TOPIC, 1).getFirst(),
                producer.produceValue(client, 0, "value"),
                producer.addGroup(),
                producer.commitOffsets(client, producer.createOffsetCommit(1)),
                producer.endTransaction(true),
                Errors.forCode(producer.describeId().errorCode())))
        .containsOnly(TRANSACTIONAL_ID_AUTHORIZATION_FAILED);
    assertThat(countListedIds()).isZero();
  }

  @Test
  void shouldAlsoRequireRulesForStreamsAndGroups() {
    secured.addRules(Resource.TRANSACTION, "billing-*", AccessOperation.WRITE);

    assertThat(producer.addPartitions(TOPIC, 1)).containsExactly(Errors.TOPIC_AUTHORIZATION_FAILED);
    assertThat(producer.addGroup()).isEqualTo(Errors.GROUP_AUTHORIZATION_FAILED);
    assertThat(producer.commitOffsets(client, producer.createOffsetCommit(1)))
        .isEqualTo(Errors.GROUP_AUTHORIZATION_FAILED);
    assertError(producer.describeId().errorCode(), Errors.NONE);
    assertThat(producer.describeId().topics()).isEmpty();
    assertThat(countListedIds()).isOne();
    assertThat(producer.endTransaction(true)).isEqualTo(Errors.NONE);
  }

  private int countListedIds() {
    return IntStream.range(0, KafkaCluster.NODE_COUNT)
        .map(
            nodeId ->
                secured
                    .logIn(SecuredCluster.USER, nodeId)
                    .<ListTransactionsResponseData>call(new ListTransactionsRequestData(), 2)
                    .transactionStates()
                    .size())
        .sum();
  }
}
