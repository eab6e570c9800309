package io.onelog.kafka.access;

import static io.onelog.kafka.access.SecuredCluster.USER;
import static io.onelog.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.KafkaConfig;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.WireClient;
import io.onelog.metadata.access.AccessChange;
import io.onelog.metadata.access.AccessOperation;
import io.onelog.metadata.access.Resource;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import javax.security.sasl.SaslClient;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Users and rules change while one node reaches no other. */
class IsolatedNodeTest {
  private static final int ISOLATED_ID = 2;

  private final SecuredCluster secured = new SecuredCluster(KafkaConfig.DEFAULT);
  private final KafkaCluster cluster = secured.cluster;

  @BeforeEach
  void isolateNode() {
    cluster
        .getSimulator()
        .getNetwork()
        .partition(List.of(getHostName(ISOLATED_ID)), List.of(getHostName(0), getHostName(1)));
    cluster.runFor(Duration.ofSeconds(3));
  }

  @Test
  void shouldCloseWithoutErrorOnPasswordThatMayBeNew() throws IOException {
    secured.updateUser(user -> user.withLogin(SecuredCluster.createLogin("new")));
    WireClient client = cluster.connect(ISOLATED_ID);
    SaslClient sasl = SecuredCluster.createSaslClient("SCRAM-SHA-256", USER, "new");
    client.call(new SaslHandshakeRequestData().setMechanism("SCRAM-SHA-256"), 0);

    byte[] challenge = client.exchangeRawFrame(sasl.evaluateChallenge(new byte[0]));
    client.exchangeRawFrame(sasl.evaluateChallenge(challenge));

    assertThat(secured.countCloses("authentication_overloaded")).isOne();
  }

  @Test
  void shouldCloseWithoutErrorOnRequestThatNewRuleMayAllow() {
    secured.addRules(Resource.STREAM, "readings", AccessOperation.READ);
    WireClient client = secured.logIn(USER, ISOLATED_ID);

    client.send(
        new MetadataRequestData()
            .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName("readings"))),
        9);

    cluster.runFor(Duration.ofSeconds(5));
    assertThat(secured.countCloses("stale_rules")).isOne();
  }

  @Test
  void shouldEndAccessOfDeletedUserWithinTenMinutes() {
    WireClient client = secured.logIn(USER, ISOLATED_ID);
    secured.changeAccess(new AccessChange.DeleteUser(USER));

    for (int minute = 0; minute < 10 && !client.isClosed(); minute++) {
      client.send(new ApiVersionsRequestData(), 0);
      cluster.runFor(Duration.ofMinutes(1));
    }

    expectFailure("isolated-node-keeps-access", () -> assertThat(client.isClosed()).isTrue());
  }

  private String getHostName(int nodeId) {
    return cluster.getProcess(nodeId).getHost().getName();
  }
}
