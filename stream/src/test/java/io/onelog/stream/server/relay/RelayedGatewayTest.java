package io.onelog.stream.server.relay;

import static io.onelog.stream.server.relay.RelayedGateway.NOT_HOLDING;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.transport.Endpoint;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class RelayedGatewayTest {
  private final RelayedGateway gateway = new RelayedGateway(Endpoint.ofNode(1));

  @Test
  void shouldReportWhenOnlyAQuarterOfARequestsShardsAreMissing() {
    gateway.addRequest(0xff, true, 0);

    for (int shardIndex = 0; shardIndex < 5; shardIndex++) {
      assertThat(addResult(shardIndex)).isTrue();
    }
    assertThat(gateway.getNearlyAnsweredNanos()).isEqualTo(NOT_HOLDING);

    assertThat(addResult(5)).isTrue();
    assertThat(addResult(6)).isTrue();
    assertThat(gateway.getNearlyAnsweredNanos()).isEqualTo(5);
    assertThat(addResult(7)).isFalse();
  }

  /** The result arrives at the time {@code shardIndex}. */
  private boolean addResult(int shardIndex) {
    return gateway.addResult(1L << shardIndex, ByteBuffer.allocate(1), 0, 1, shardIndex);
  }
}
