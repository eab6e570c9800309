package io.onelog.kafka.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.Requests;
import io.onelog.kafka.testing.WireClient;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.params.provider.MethodSource;

/** No request frame may make a node throw, which the simulator would pass on. */
class RequestFuzzTest {
  /** Topics and groups accumulate, so the cluster is replaced now and then. */
  private static final int REQUESTS_PER_CLUSTER = 2_000;

  private static KafkaCluster cluster;
  private static int requestCount;

  static Stream<byte[]> createSeeds() {
    Stream<ByteBuffer> filled =
        Stream.of(
            WireClient.encodeFrame(Requests.createProduce(0, Requests.createBatch("a")), 11, 0),
            WireClient.encodeFrame(Requests.createFetch(0, 0), 12, 0),
            WireClient.encodeFrame(Requests.createListOffsets(-3), 7, 0));
    Stream<ByteBuffer> empty =
        ApiKeys.brokerApis().stream()
            .map(
                key ->
                    WireClient.encodeFrame(key.messageType.newRequest(), key.latestVersion(), 0));
    return Stream.concat(filled, empty).map(frame -> Utils.toArray(frame.position(Integer.BYTES)));
  }

  @MethodSource("createSeeds")
  @FuzzTest(maxDuration = "1m")
  void shouldAnswerOrCloseTheConnection(byte[] frame) {
    if (frame == null) {
      return;
    }
    if (requestCount++ % REQUESTS_PER_CLUSTER == 0) {
      cluster = new KafkaCluster();
    }
    int nodeId = cluster.getShard(0).leaderId();
    WireClient client = cluster.connect(nodeId);
    client.setReadEnabled(false);

    client.sendBytes(
        ByteBuffer.allocate(Integer.BYTES + frame.length).putInt(frame.length).put(frame).flip());
    cluster.runFor(Duration.ofMillis(5));
    client.close();

    assertThat(
            cluster.getCount(
                nodeId, "onelog.kafka.connections.closed", "reason", "unencodable_response"))
        .isZero();
  }
}
