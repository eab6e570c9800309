package io.onelog.mqtt;

import static io.onelog.core.Ranges.checkMinimum;
import static io.onelog.core.Ranges.checkRange;

import io.onelog.core.net.RateLimit;
import java.time.Duration;
import java.util.List;

/** The settings of one gateway instance. */
public record MqttConfig(
    ClientLimits client, Capacity capacity, Timeouts timeouts, Features features) {
  public static final MqttConfig DEFAULT =
      new MqttConfig(ClientLimits.DEFAULT, Capacity.DEFAULT, Timeouts.DEFAULT, Features.DEFAULT);

  private static final int MAX_UNSIGNED_SHORT = 65_535;

  /**
   * The limits that a client must observe.
   *
   * @param maxPacketBytes the largest packet, including its fixed header
   * @param maxConnectPacketBytes the largest CONNECT packet
   * @param maxClientIdBytes the longest client id
   * @param maxTopicBytes the longest topic name or topic filter
   * @param maxTopicLevels the most levels in a topic name or topic filter
   * @param receiveMaximum the most unfinished QoS 1 and 2 publishes of a connection; an MQTT 3.1.1
   *     client, which cannot be told, is slowed down instead of disconnected
   * @param qos2SendMaximum the most unfinished QoS 2 deliveries to an MQTT 3.1.1 client, which
   *     cannot state its own limit. A Mosquitto bridge acknowledges and discards those above 20.
   * @param topicAliasMaximum the highest topic alias. An alias saves the topic's bytes in each
   *     PUBLISH. It is 0 by default, because Paho Java 1.2.5 resends a PUBLISH with the alias of an
   *     earlier connection and can then never resume its session. Raise it if no client does that;
   *     see journal/12-fault-audit.md.
   * @param maxKeepAliveSeconds replaces an MQTT 5 client's keep-alive if that is longer or 0
   * @param rate the packet rates of a connection, where PUBLISH and its acknowledgments count as
   *     data
   * @param deviceRate replaces {@code rate} for an authenticated device
   */
  public record ClientLimits(
      int maxPacketBytes,
      int maxConnectPacketBytes,
      int maxClientIdBytes,
      int maxTopicBytes,
      int maxTopicLevels,
      int receiveMaximum,
      int qos2SendMaximum,
      int topicAliasMaximum,
      int maxKeepAliveSeconds,
      RateLimit rate,
      RateLimit deviceRate) {
    public static final ClientLimits DEFAULT =
        new ClientLimits(
            (1 << 20) + (64 << 10),
            128 << 10,
            256,
            4096,
            64,
            1024,
            20,
            0,
            1800,
            RateLimit.DEFAULT,
            new RateLimit(20_000, 200, 16 << 20));

    public ClientLimits {
      checkRange("receiveMaximum", receiveMaximum, 1, MAX_UNSIGNED_SHORT);
      checkRange("qos2SendMaximum", qos2SendMaximum, 1, MAX_UNSIGNED_SHORT);
      checkRange("topicAliasMaximum", topicAliasMaximum, 0, MAX_UNSIGNED_SHORT);
      checkRange("maxKeepAliveSeconds", maxKeepAliveSeconds, 1, MAX_UNSIGNED_SHORT);
    }
  }

  /**
   * The bounds of the gateway's queues.
   *
   * @param maxConnections further sockets are closed as they are accepted; the sum over a node's
   *     instances must leave file descriptors for storage
   * @param maxConcurrentConnects the most CONNECT packets that wait for their session shard
   * @param maxQueuedConnects the most CONNECT packets that wait behind those; others are refused
   * @param maxDeferredBytesPerConnection a connection is not read while this many bytes of its
   *     packets wait for their turn
   * @param maxDeferredBytes above this total, no connection with a waiting packet is read
   * @param maxQueuedOutputBytes deliveries to a connection pause at this many unsent bytes
   * @param maxBufferedBytes above this many bytes of unsent output and unhandled input in all, the
   *     connections with the most are closed
   * @param maxInputBytes the same for unhandled input alone, which unlike output is on the heap
   */
  public record Capacity(
      int maxConnections,
      int maxConcurrentConnects,
      int maxQueuedConnects,
      int maxDeferredBytesPerConnection,
      long maxDeferredBytes,
      int maxQueuedOutputBytes,
      long maxBufferedBytes,
      long maxInputBytes) {
    public static final Capacity DEFAULT =
        new Capacity(18_500, 4096, 65_536, 64 << 10, 32 << 20, 256 << 10, 128 << 20, 128 << 20);

    public Capacity {
      checkMinimum("maxConnections", maxConnections, 1);
      checkMinimum("maxConcurrentConnects", maxConcurrentConnects, 1);
    }
  }

  /**
   * The gateway's timeouts.
   *
   * @param connectTimeout the time from accepting a socket to its complete CONNECT packet
   * @param holdTimeout how long a reply waits for the cluster before the connection is closed with
   *     a retriable reason
   * @param writeTimeout how long a connection with a full output queue may accept no byte
   * @param sweepInterval how often timeouts are checked, and so their precision
   * @param pauseThreshold a sweep that is this late means that the process was paused
   */
  public record Timeouts(
      Duration connectTimeout,
      Duration holdTimeout,
      Duration writeTimeout,
      Duration sweepInterval,
      Duration pauseThreshold) {
    public static final Timeouts DEFAULT =
        new Timeouts(
            Duration.ofSeconds(10),
            Duration.ofSeconds(30),
            Duration.ofSeconds(60),
            Duration.ofMillis(250),
            Duration.ofSeconds(2));
  }

  /**
   * What an operator switches on.
   *
   * @param websocket whether the port also serves MQTT over WebSocket. It is off by default,
   *     because any web page can open a WebSocket to an address that its browser reaches
   *     (journal/15-mqtt-completeness.md).
   * @param proxyProtocol whether every connection must start with a PROXY protocol header, which
   *     puts the device's address in the log instead of the load balancer's. It is off by default,
   *     because it refuses direct clients, and any peer of the port could forge an address. Turn it
   *     on behind a load balancer that sends the header and is the port's only peer
   *     (journal/15-mqtt-completeness.md).
   * @param refusedFilters the topic filters that no client may subscribe to, compared literally
   */
  public record Features(boolean websocket, boolean proxyProtocol, List<String> refusedFilters) {
    public static final Features DEFAULT = new Features(false, false, List.of());
  }

  /** Returns a copy for an instance that may hold {@code maxConnections} connections. */
  public MqttConfig withMaxConnections(int maxConnections) {
    return new MqttConfig(
        client,
        new Capacity(
            maxConnections,
            capacity.maxConcurrentConnects(),
            capacity.maxQueuedConnects(),
            capacity.maxDeferredBytesPerConnection(),
            capacity.maxDeferredBytes(),
            capacity.maxQueuedOutputBytes(),
            capacity.maxBufferedBytes(),
            capacity.maxInputBytes()),
        timeouts,
        features);
  }

  public MqttConfig withFeatures(Features newFeatures) {
    return new MqttConfig(client, capacity, timeouts, newFeatures);
  }
}
