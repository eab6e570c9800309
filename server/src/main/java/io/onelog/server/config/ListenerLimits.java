package io.onelog.server.config;

import static io.onelog.core.Ranges.checkMinimum;

import io.onelog.transport.AcceptLimits;
import java.time.Duration;
import java.util.Map;

/** The {@code limits} table: what each listener of a node allows before authentication. */
public record ListenerLimits(
    AcceptLimits cluster, AcceptLimits mqtt, AcceptLimits kafka, Http http) {

  /**
   * The MQTT limits admit a reconnect storm of a full gateway, from one load balancer. Its timeout
   * exceeds the gateway's own timeouts for CONNECT and for the session shard's answer. The
   * unauthenticated cluster connections and those of HTTP fit into the descriptors that Kafka
   * clients leave, with 256 to spare for data files.
   */
  public static final ListenerLimits DEFAULT =
      new ListenerLimits(
          new AcceptLimits(2_000, 256, 192, Duration.ofSeconds(10)),
          new AcceptLimits(20_000, 16_384, 0, Duration.ofSeconds(45)),
          new AcceptLimits(5_000, 2_048, 0, Duration.ofSeconds(30)),
          new Http(200));

  /** HTTP authenticates requests, not connections, so only the rate of TLS handshakes applies. */
  public record Http(int connectionsPerSecond) {
    public Http {
      checkMinimum("connectionsPerSecond", connectionsPerSecond, 1);
    }
  }

  static ListenerLimits read(Settings settings, Map<String, Long> maxDefaults) {
    return (ListenerLimits) RecordBinder.bindRecord(settings, "limits", DEFAULT, maxDefaults);
  }
}
