package io.onelog.kafka.access;

import static io.onelog.kafka.testing.KafkaCluster.TOPIC;
import static io.onelog.kafka.testing.Requests.FETCH_VERSION;
import static io.onelog.kafka.testing.Requests.PRODUCE_VERSION;
import static io.onelog.kafka.testing.Requests.appendValues;
import static io.onelog.kafka.testing.Requests.assertError;
import static io.onelog.kafka.testing.Requests.createBatch;
import static io.onelog.kafka.testing.Requests.createFetch;
import static io.onelog.kafka.testing.Requests.createProduce;
import static io.onelog.kafka.testing.Requests.fetch;
import static io.onelog.kafka.testing.Requests.getResult;
import static io.onelog.kafka.testing.Requests.getValues;
import static io.onelog.kafka.testing.Requests.listOffset;
import static io.onelog.kafka.testing.Requests.produce;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.testing.GroupClient;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.Requests;
import io.onelog.kafka.testing.WireClient;
import io.onelog.metadata.Command;
import io.onelog.metadata.access.AccessChange;
import io.onelog.metadata.access.AccessOperation;
import io.onelog.metadata.access.Resource;
import io.onelog.metadata.access.User;
import java.time.Duration;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;

/** Rules and quotas apply to requests that are forwarded or served by a follower. */
class SiteAuthorizationTest {
  private final SecuredCluster secured = new SecuredCluster(KafkaCluster.createWithSites(true));
  private final KafkaCluster cluster = secured.cluster;
  private final int leaderId = cluster.getShard(0).leaderId();
  private final int entryId = (leaderId + 1) % KafkaCluster.NODE_COUNT;

  @Test
  void shouldRequireAuthenticationOnSitePort() {
    WireClient client = cluster.connectInSite(entryId);

    client.send(createFetch(0, 0), FETCH_VERSION);

    assertThat(secured.countCloses("unauthenticated_request")).isEqualTo(1);
  }

  @Test
  void shouldApplyRules() {
    WireClient client = SecuredCluster.logIn(SecuredCluster.USER, cluster.connectInSite(entryId));
    assertError(
        produce(client, 0, createBatch("a")).errorCode(), Errors.TOPIC_AUTHORIZATION_FAILED);
    assertError(fetch(client, 0).errorCode(), Errors.TOPIC_AUTHORIZATION_FAILED);
    assertError(listOffset(client, Requests.LATEST).errorCode(), Errors.TOPIC_AUTHORIZATION_FAILED);
    assertThat(new GroupClient(cluster, null, client).heartbeat())
        .isEqualTo(Errors.GROUP_AUTHORIZATION_FAILED);

    secured.addRules(Resource.STREAM, TOPIC, AccessOperation.READ, AccessOperation.WRITE);

    appendValues(client, "a");
    assertThat(getValues(fetch(client, 0))).containsExactly("a");
    assertThat(listOffset(client, Requests.LATEST).offset()).isEqualTo(1);
  }

  @Test
  void shouldChargeQuotas() {
    secured.addRules(Resource.STREAM, TOPIC, AccessOperation.READ, AccessOperation.WRITE);
    secured.updateUser(
        user ->
            new User(
                user.name(),
                user.roles(),
                user.login(),
                new User.Quota(1_000, 1_000),
                user.loginVersion()));
    WireClient client = SecuredCluster.logIn(SecuredCluster.USER, cluster.connectInSite(entryId));

    ProduceResponseData written =
        client.call(createProduce(0, createBatch("x".repeat(5_000))), PRODUCE_VERSION);
    FetchResponseData read = client.call(createFetch(0, 500), FETCH_VERSION);

    assertThat(written.throttleTimeMs()).isGreaterThan(3_000);
    assertThat(read.throttleTimeMs()).isGreaterThan(3_000);
  }

  @Test
  void shouldRefuseForwardedBatchWhoseRuleIsRemovedOnTheWay() {
    secured.addRules(Resource.STREAM, TOPIC, AccessOperation.WRITE);
    int controllerId = cluster.getNodes().getMetadataCluster().getControllerLeaderId();
    int partition = leaderId == controllerId ? 1 : 0;
    WireClient client =
        SecuredCluster.logIn(
            SecuredCluster.USER, cluster.connectInSite(cluster.addNodeWithoutReplicas()));
    InitProducerIdResponseData producer =
        client.call(new InitProducerIdRequestData().setTransactionalId(null), 4);
    cluster.getProcess(cluster.getShard(partition).leaderId()).pause();
    WireClient.Call<ProduceResponseData> call =
        client.send(
            createProduce(
                partition,
                MemoryRecords.withIdempotentRecords(
                    Compression.NONE,
                    producer.producerId(),
                    (short) 0,
                    0,
                    Requests.createRecords("a"))),
            PRODUCE_VERSION);
    cluster.runFor(Duration.ofMillis(10));

    cluster
        .getNodes()
        .getMetadataCluster()
        .executeCommand(
            controllerId,
            new Command.ChangeAccess(
                new AccessChange.RemoveRules(
                    SecuredCluster.createRules(Resource.STREAM, TOPIC, AccessOperation.WRITE))));

    assertError(getResult(call.awaitResponse()).errorCode(), Errors.NOT_ENOUGH_REPLICAS);
  }
}
