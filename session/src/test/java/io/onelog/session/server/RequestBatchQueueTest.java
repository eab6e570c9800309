package io.onelog.session.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.loop.EventLoop;
import io.onelog.session.protocol.GatewayFrame;
import io.onelog.testkit.Simulator;
import io.onelog.transport.Endpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RequestBatchQueueTest {
  private static final Endpoint FIRST = new Endpoint(3, 1);
  private static final Endpoint SECOND = new Endpoint(4, 1);

  private final Simulator simulator = new Simulator(0);
  private final EventLoop loop = simulator.getHost("storage").startProcess();
  private final List<String> events = new ArrayList<>();
  private final RequestBatchQueue queue =
      new RequestBatchQueue(
          loop, 2, (gateway, _, batch) -> events.add(gateway.nodeId() + ":" + batch.sequence()));

  @Test
  void shouldYieldToOtherWorkAndKeepOrder() {
    queue.addFrame(FIRST, createFrame(3));
    queue.addFrame(SECOND, createFrame(2));
    loop.execute(() -> events.add("other"));
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(events).containsExactly("3:0", "3:1", "other", "3:2", "4:0", "4:1");
  }

  @Test
  void shouldDiscardOnlyBatchesOfDisconnectedGateway() {
    queue.addFrame(FIRST, createFrame(3));
    queue.addFrame(SECOND, createFrame(3));
    queue.removeBatches(FIRST);
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(events).containsExactly("4:0", "4:1", "4:2");
  }

  private static GatewayFrame createFrame(int batchCount) {
    return new GatewayFrame(
        1,
        LongStream.range(0, batchCount)
            .mapToObj(sequence -> new GatewayFrame.RequestBatch(0, 1, 1, sequence, 0, 0, List.of()))
            .toList());
  }
}
