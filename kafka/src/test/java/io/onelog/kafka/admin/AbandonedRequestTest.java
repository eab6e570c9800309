package io.onelog.kafka.admin;

import static io.onelog.kafka.testing.KafkaCluster.TOPIC;
import static io.onelog.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.WireClient;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a link's outage, TCP delivers a client's requests and then its close. */
class AbandonedRequestTest {
  private final KafkaCluster cluster = new KafkaCluster();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldDeleteTopicOnlyIfClientStillWaits(boolean isAbandoned) {
    WireClient client = sendDeletionAfterIdleTime();
    cluster.runFor(Duration.ofMillis(200));
    if (isAbandoned) {
      client.closeGracefully();
    }
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(cluster.getNodes().getMetadata().getStreamByName(TOPIC) != null)
        .isEqualTo(isAbandoned);
  }

  @Test
  void shouldNotDeleteTopicIfCloseIsLostInNetwork() {
    WireClient client = sendDeletionAfterIdleTime();
    cluster.runFor(Duration.ofMillis(10));
    cluster
        .getSimulator()
        .getNetwork()
        .blockLink("client", cluster.getProcess(0).getHost().getName());
    client.closeGracefully();
    cluster.runFor(Duration.ofSeconds(30));
    cluster.getSimulator().getNetwork().heal();
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(cluster.getNodes().getMetadata().getStreamByName(TOPIC)).isNotNull();
  }

  /** A proxy keeps its own socket open for 600 ms after it has forwarded the request. */
  @Test
  void shouldNotDeleteTopicIfCloseIsDelayed() {
    WireClient client = sendDeletionAfterIdleTime();
    cluster.runFor(Duration.ofMillis(600));
    client.closeGracefully();
    cluster.runFor(Duration.ofSeconds(1));

    var stream = cluster.getNodes().getMetadata().getStreamByName(TOPIC);
    expectFailure("late-close-executes-deletion", () -> assertThat(stream).isNotNull());
  }

  private WireClient sendDeletionAfterIdleTime() {
    WireClient client = cluster.connect(0);
    client.call(new ApiVersionsRequestData(), 0);
    cluster.runFor(Duration.ofSeconds(5));

    client.send(new ApiVersionsRequestData(), 0);
    client.send(new DeleteTopicsRequestData().setTopicNames(List.of(TOPIC)), 5);
    return client;
  }
}
