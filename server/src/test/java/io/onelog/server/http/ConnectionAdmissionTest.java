package io.onelog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.onelog.server.config.HttpConfig;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConnectionAdmissionTest {
  private static final int MAX_CONNECTIONS = HttpConfig.DEFAULT.maxConnections();
  private static final String CLIENT = "127.0.0.2";
  private static final String PROBE = "127.0.0.3";

  private final MeterRegistry metrics = new SimpleMeterRegistry();
  private long nowNanos;

  @Test
  void shouldEvictLeastRecentlyUsedConnectionOfAddressWithMost() {
    ConnectionAdmission admission = createAdmission(ConnectionAdmission.UNLIMITED_RATE);
    List<FakeConnection> first = openConnections(admission, PROBE, 1);
    List<FakeConnection> held = openConnections(admission, CLIENT, MAX_CONNECTIONS);
    assertThat(held).hasSize(MAX_CONNECTIONS - 1);
    assertThat(getRefusalCount("connections")).isEqualTo(1);

    held.getFirst().lastTransferNanos = nowNanos;
    assertThat(openConnections(admission, PROBE, 1)).hasSize(1);

    assertThat(held).filteredOn(connection -> connection.isClosed).containsExactly(held.get(1));
    assertThat(first.getFirst().isClosed).isFalse();
    assertThat(getRefusalCount("evicted")).isEqualTo(1);
    admission.releaseConnection(held.get(1));
    assertThat(openConnections(admission, CLIENT, 1)).isEmpty();
    admission.releaseConnection(held.get(2));
    assertThat(openConnections(admission, CLIENT, 2)).hasSize(1);
  }

  @Test
  void shouldStopEvictingAtEqualShares() {
    ConnectionAdmission admission = createAdmission(ConnectionAdmission.UNLIMITED_RATE);
    openConnections(admission, CLIENT, MAX_CONNECTIONS);

    assertThat(openConnections(admission, PROBE, MAX_CONNECTIONS)).hasSize(MAX_CONNECTIONS / 2);
    assertThat(openConnections(admission, CLIENT, 1)).isEmpty();
  }

  @Test
  void shouldEvictStalledConnectionOfSameAddress() {
    ConnectionAdmission admission = createAdmission(ConnectionAdmission.UNLIMITED_RATE);
    List<FakeConnection> held = openConnections(admission, CLIENT, MAX_CONNECTIONS);
    nowNanos += HttpConfig.DEFAULT.responseTimeout().toNanos();

    assertThat(openConnections(admission, CLIENT, 1)).hasSize(1);
    assertThat(held.getFirst().isClosed).isTrue();
  }

  @Test
  void shouldLeavePartOfRateToOtherAddresses() {
    ConnectionAdmission admission = createAdmission(40);

    assertThat(openConnections(admission, CLIENT, 100)).hasSize(20);
    assertThat(openConnections(admission, PROBE, 100)).hasSize(10);
    assertThat(getRefusalCount("rate")).isEqualTo(170);

    nowNanos += Duration.ofSeconds(1).toNanos();
    assertThat(openConnections(admission, CLIENT, 100)).hasSize(20);
  }

  @Test
  void shouldAdmitProbeWhileSeveralAddressesExceedRate() {
    ConnectionAdmission admission = createAdmission(40);
    for (int index = 10; index < 20; index++) {
      openConnections(admission, "127.0.0." + index, 40);
    }

    assertThat(openConnections(admission, PROBE, 2)).hasSize(1);
  }

  @Test
  void shouldLimitAddressesPerSecond() {
    ConnectionAdmission admission = createAdmission(40);
    for (int index = 10; index < 60; index++) {
      openConnections(admission, "127.0.0." + index, 1);
    }

    assertThat(getRefusalCount("rate")).isEqualTo(10);
  }

  private ConnectionAdmission createAdmission(int connectionsPerSecond) {
    return new ConnectionAdmission(HttpConfig.DEFAULT, connectionsPerSecond, metrics);
  }

  /** Returns the admitted ones. */
  private List<FakeConnection> openConnections(
      ConnectionAdmission admission, String address, int count) {
    return Stream.generate(() -> new FakeConnection(InetAddress.ofLiteral(address), nowNanos++))
        .limit(count)
        .filter(connection -> admission.admitConnection(connection, nowNanos))
        .toList();
  }

  private double getRefusalCount(String reason) {
    return metrics.get("onelog.listener.refusals").tag("reason", reason).counter().count();
  }

  private static final class FakeConnection implements ConnectionAdmission.Connection {
    private final InetAddress address;
    private long lastTransferNanos;
    private boolean isClosed;

    FakeConnection(InetAddress address, long lastTransferNanos) {
      this.address = address;
      this.lastTransferNanos = lastTransferNanos;
    }

    @Override
    public InetAddress getAddress() {
      return address;
    }

    @Override
    public long getLastTransferNanos() {
      return lastTransferNanos;
    }

    @Override
    public void close() {
      isClosed = true;
    }
  }
}
