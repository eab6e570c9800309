package io.onelog.session.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.codec.WireWriter;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.BatchConfig;
import io.onelog.replication.Replica;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardState;
import io.onelog.session.server.state.SubscriptionIndex;
import io.onelog.testkit.Simulator;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OperationLogTest {
  private final VersionGate gate = new VersionGate();
  private final List<byte[]> entries = new ArrayList<>();
  private final EventLoop loop = new Simulator(1).getHost("node").startProcess();

  @Test
  void shouldKeepBufferedOperationsInOneEntryWhenVersionBecomesActive() {
    OperationLog log = createLog();
    log.appendOperation(new SessionOperation.SetCursors(1, new long[] {5}));
    gate.markActive(ClusterVersion.V2);
    log.appendOperation(new SessionOperation.SetCursors(2, new long[] {6}));
    log.flush();

    OperationLog referenceLog = createLog();
    referenceLog.appendOperation(new SessionOperation.SetCursors(1, new long[] {5}));
    referenceLog.appendOperation(new SessionOperation.SetCursors(2, new long[] {6}));
    referenceLog.flush();

    assertThat(entries).hasSize(2);
    assertThat(entries.getFirst()).startsWith(0x82).isEqualTo(entries.getLast());
  }

  private OperationLog createLog() {
    SessionShardState state = new SessionShardState(0, new SubscriptionIndex());
    Replica replica =
        (Replica)
            Proxy.newProxyInstance(
                Replica.class.getClassLoader(),
                new Class<?>[] {Replica.class},
                (_, method, arguments) -> answerCall(method, arguments));
    SessionClock clock =
        new SessionClock(loop.getClock(), state.getEndedConnections(), Duration.ofSeconds(1), true);
    return new OperationLog(loop, replica, state, clock, 1, BatchConfig.MAX_BATCH_BYTES);
  }

  private Object answerCall(Method method, Object[] arguments) {
    return switch (method.getName()) {
      case "getVersionGate" -> gate;
      case "isWritable", "isAvailableForWrites" -> true;
      case "appendState" -> {
        entries.add(new WireWriter().writeRaw((ByteBuffer) arguments[0]).toByteArray());
        yield (long) entries.size();
      }
      default -> throw new UnsupportedOperationException(method.getName());
    };
  }
}
