package io.onelog.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.Environment;
import io.onelog.core.HostPort;
import io.onelog.core.net.Connection;
import io.onelog.testkit.Simulator;
import io.onelog.transport.AcceptLimits;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AcceptLimiterTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final Simulator simulator = new Simulator(1);
  private final Environment environment = simulator.getHost("a").startProcess().getEnvironment();

  private static final class FakeConnection implements Connection {
    private final String host;
    private boolean isAborted;

    FakeConnection(String host) {
      this.host = host;
    }

    @Override
    public void write(ByteBuffer data) {}

    @Override
    public long getQueuedBytes() {
      return 0;
    }

    @Override
    public void setReadEnabled(boolean enabled) {}

    @Override
    public void close() {}

    @Override
    public void abort() {
      isAborted = true;
    }

    @Override
    public HostPort getRemoteAddress() {
      return new HostPort(host, 1);
    }
  }

  private AcceptLimiter createLimiter(int rate, int maxUnauthenticated, int maxPerAddress) {
    AcceptLimits limits = new AcceptLimits(rate, maxUnauthenticated, maxPerAddress, TIMEOUT);
    return new AcceptLimiter(environment.loop(), "main", "test", limits, environment.metrics());
  }

  private static long countAdmitted(AcceptLimiter limiter, String host, int attemptCount) {
    return IntStream.range(0, attemptCount)
        .filter(_ -> limiter.admitConnection(new FakeConnection(host)))
        .count();
  }

  private double getRefusalCount(String reason) {
    return environment
        .metrics()
        .counter("onelog.listener.refusals", "listener", "test", "reason", reason)
        .count();
  }

  @Test
  void shouldAdmitOneSecondsBurstAndThenTheRate() {
    AcceptLimiter limiter = createLimiter(10, 1000, 0);
    assertThat(countAdmitted(limiter, "a", 30)).isEqualTo(10);
    simulator.runFor(Duration.ofMillis(550));
    assertThat(countAdmitted(limiter, "a", 30)).isEqualTo(5);
    assertThat(getRefusalCount("rate")).isEqualTo(45);
  }

  @Test
  void shouldLimitUnauthenticatedConnectionsPerAddressAndInTotal() {
    AcceptLimiter limiter = createLimiter(1000, 5, 3);
    FakeConnection first = new FakeConnection("a");
    assertThat(limiter.admitConnection(first)).isTrue();
    assertThat(countAdmitted(limiter, "a", 3)).isEqualTo(2);
    assertThat(countAdmitted(limiter, "b", 3)).isEqualTo(2);
    limiter.releaseConnection(first);
    assertThat(countAdmitted(limiter, "a", 1)).isEqualTo(1);
    assertThat(getRefusalCount("unauthenticated_per_address")).isEqualTo(1);
    assertThat(getRefusalCount("unauthenticated")).isEqualTo(1);
  }

  @Test
  void shouldCloseOnlyUnauthenticatedConnectionsAtTheirOwnDeadline() {
    AcceptLimiter limiter = createLimiter(1000, 1000, 0);
    FakeConnection authenticated = new FakeConnection("a");
    FakeConnection silent = new FakeConnection("a");
    limiter.admitConnection(authenticated);
    simulator.runFor(Duration.ofSeconds(4));
    limiter.admitConnection(silent);
    limiter.releaseConnection(authenticated);
    simulator.runFor(Duration.ofSeconds(9));
    assertThat(silent.isAborted).isFalse();
    simulator.runFor(Duration.ofSeconds(2));
    assertThat(silent.isAborted).isTrue();
    assertThat(authenticated.isAborted).isFalse();
    assertThat(getRefusalCount("authentication_timeout")).isEqualTo(1);
  }

  @Test
  void shouldEvictNewestConnectionOfAddressThatHoldsAllSlots() {
    AcceptLimiter limiter = createLimiter(1000, 30, 0);
    FakeConnection oldest = new FakeConnection("a");
    FakeConnection newest = new FakeConnection("a");
    limiter.admitConnection(oldest);
    assertThat(countAdmitted(limiter, "a", 28)).isEqualTo(28);
    limiter.admitConnection(newest);

    assertThat(countAdmitted(limiter, "b", 30)).isEqualTo(10);
    assertThat(countAdmitted(limiter, "a", 30)).isZero();
    assertThat(newest.isAborted).isTrue();
    assertThat(oldest.isAborted).isFalse();
    assertThat(getRefusalCount("evicted")).isEqualTo(10);
  }

  @Test
  void shouldEvictConnectionOfProxiedClientThatHoldsAllSlots() {
    AcceptLimiter limiter = createLimiter(1000, 30, 0);
    FakeConnection oldest = openProxiedConnection(limiter, "a");
    simulator.runFor(TIMEOUT.dividedBy(2));
    IntStream.range(0, 40).forEach(_ -> openProxiedConnection(limiter, "a"));

    FakeConnection other = openProxiedConnection(limiter, "b");
    IntStream.range(0, 40).forEach(_ -> openProxiedConnection(limiter, "a"));

    assertThat(other.isAborted).isFalse();
    assertThat(oldest.isAborted).isFalse();
    simulator.runFor(TIMEOUT.dividedBy(2));
    assertThat(oldest.isAborted).isTrue();
    assertThat(other.isAborted).isFalse();
  }

  @Test
  void shouldApplyLimitPerAddressToProxiedClient() {
    AcceptLimiter limiter = createLimiter(1000, 30, 2);
    openProxiedConnection(limiter, "a");
    openProxiedConnection(limiter, "a");

    assertThat(openProxiedConnection(limiter, "a").isAborted).isTrue();
    assertThat(openProxiedConnection(limiter, "b").isAborted).isFalse();
    assertThat(getRefusalCount("unauthenticated_per_address")).isOne();
  }

  private static FakeConnection openProxiedConnection(AcceptLimiter limiter, String clientHost) {
    FakeConnection connection = new FakeConnection("balancer");
    if (!limiter.admitConnection(connection)
        || !limiter.reassignConnection(connection, clientHost)) {
      limiter.releaseConnection(connection);
      connection.abort();
    }
    return connection;
  }

  @Test
  void shouldAdmitClientWhileSilentConnectionsOfItsLoadBalancerHoldAllSlots() {
    AcceptLimiter limiter = createLimiter(1000, 30, 0);
    assertThat(countAdmitted(limiter, "balancer", 30)).isEqualTo(30);
    simulator.runFor(TIMEOUT.dividedBy(2));

    assertThat(countAdmitted(limiter, "balancer", 1)).isOne();
    assertThat(getRefusalCount("evicted")).isOne();
  }

  @Test
  void shouldEvictOnlyConnectionWhosePeerHasStalled() {
    AcceptLimiter limiter = createLimiter(1000, 3, 0);
    FakeConnection queued = new FakeConnection("balancer");
    FakeConnection answered = new FakeConnection("balancer");
    FakeConnection silent = new FakeConnection("balancer");
    Stream.of(queued, answered, silent).forEach(limiter::admitConnection);
    limiter.setAwaitingServer(queued, true);
    limiter.setAwaitingServer(answered, true);
    simulator.runFor(TIMEOUT.dividedBy(2));
    limiter.setAwaitingServer(answered, false);

    assertThat(countAdmitted(limiter, "balancer", 3)).isOne();
    assertThat(Stream.of(queued, answered, silent).filter(connection -> connection.isAborted))
        .containsExactly(silent);
  }
}
