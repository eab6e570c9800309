package io.onelog.kafka.protocol;

import static io.onelog.kafka.testing.Requests.appendValues;
import static io.onelog.kafka.testing.Requests.assertError;
import static io.onelog.kafka.testing.Requests.describeTopic;
import static io.onelog.kafka.testing.Requests.produce;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.RequestGenerator;
import io.onelog.kafka.testing.WireClient;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** Sends requests that are generated from the protocol's schemas to every offered API version. */
class ApiCoverageTest {
  private final KafkaCluster cluster = new KafkaCluster();
  private final SplittableRandom random = new SplittableRandom(7);
  private final RequestGenerator generator = new RequestGenerator(cluster, random);

  @Test
  void shouldAnswerEveryWellFormedRequestInItsOwnVersion() {
    appendValues(cluster.connectToLeader(0), "a", "b");
    List<WireClient.Call<?>> unanswered = new ArrayList<>();
    generator.forEachRequest(
        (request, version) -> {
          if (request instanceof ProduceRequestData produce) {
            produce.setAcks(produce.acks() == 0 ? 1 : produce.acks());
            RequestGenerator.addMissingPartition(produce);
          }
          WireClient client = cluster.connect(random.nextInt(KafkaCluster.NODE_COUNT));
          WireClient.Call<?> call = client.send(request, version);
          // JoinGroup may wait for members of earlier requests, for as long as they asked.
          if (!(request instanceof JoinGroupRequestData)
              && !cluster.getSimulator().tryRunUntil(call::isDone, Duration.ofSeconds(61))) {
            unanswered.add(call);
          }
          cluster.runFor(Duration.ofMillis(1));
          assertThat(unanswered)
              .as("%s v%d", request.getClass().getSimpleName(), version)
              .isEmpty();
          client.close();
        });
    assertNoUnencodableResponse();
  }

  @Test
  void shouldSurviveCorruptedRequests() {
    generator.forEachRequest(
        (request, version) -> {
          ByteBuffer frame = WireClient.encodeFrame(request, version, 0);
          for (int count = random.nextInt(1, 4); count > 0; count--) {
            frame.put(
                random.nextInt(Integer.BYTES, Math.min(frame.limit(), 200)),
                (byte) random.nextInt());
          }
          WireClient client = cluster.connect(random.nextInt(KafkaCluster.NODE_COUNT));
          client.setReadEnabled(false);
          client.sendBytes(frame);
          cluster.runFor(Duration.ofMillis(10));
          client.close();
        });
    assertNoUnencodableResponse();
    assertError(describeTopic(cluster.connect(0), "commands").errorCode(), Errors.NONE);
  }

  private void assertNoUnencodableResponse() {
    for (int nodeId = 0; nodeId < KafkaCluster.NODE_COUNT; nodeId++) {
      assertThat(
              cluster.getCount(
                  nodeId, "onelog.kafka.connections.closed", "reason", "unencodable_response"))
          .isZero();
    }
  }
}
