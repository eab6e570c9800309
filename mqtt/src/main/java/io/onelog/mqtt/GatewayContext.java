package io.onelog.mqtt;

import io.onelog.core.Environment;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.loop.PacedQueue;
import io.onelog.core.net.RateLimiter;
import io.onelog.mqtt.codec.ConnectDecoder;
import io.onelog.mqtt.codec.ControlDecoder;
import io.onelog.mqtt.codec.PacketEncoder;
import io.onelog.mqtt.codec.PublishDecoder;
import io.onelog.mqtt.codec.TopicSyntax;
import io.onelog.session.SessionClient;
import io.onelog.stream.client.PublishClient;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the connections of one gateway share, so that each of them stays small. */
final class GatewayContext {
  final EventLoop loop;
  final MqttConfig config;
  final GatewayMetrics metrics;
  final PublishClient publishClient;
  final SessionClient sessionClient;
  final ConnectDecoder connectDecoder;
  final PublishDecoder publishDecoder;
  final ControlDecoder controlDecoder;
  final PacketEncoder encoder = new PacketEncoder();
  final ConnectionTable connections = new ConnectionTable();

  /** The connections in {@link ConnectionPhase#DRAINING_WRITES}. */
  final Set<MqttConnection> drainingConnections = new LinkedHashSet<>();

  final CongestionMonitor congestion = new CongestionMonitor();
  final FloodPacer floodPacer = new FloodPacer(congestion);
  final ResumePacer resumePacer = new ResumePacer();
  final LargePublishQueue largePublishes;
  final IdleSocketCloser idleSockets;
  final BufferBudget bufferBudget;
  final ConnectSequencer sequencer;
  final ConnectAdmission admission;
  final DeferredPackets.Budget deferralBudget;
  final CapacityWaiters capacityWaiters;
  final PauseDetector pauseDetector;

  /** The connections that have used up a task's work budget, and wait for their turn to read. */
  final PacedQueue busyConnections;

  final ClientHistory clientHistory;
  final RateLimiter.Shared rateLimiting;
  final RateLimiter.Shared deviceRateLimiting;

  /** Null if the listener does not authenticate. */
  final @Nullable ClientAuthenticator authenticator;

  /** Creates the context; {@code onPause} runs when the gateway notices that it was paused. */
  GatewayContext(
      Environment environment,
      MqttConfig config,
      PublishClient publishClient,
      SessionClient sessionClient,
      @Nullable ClientAuthenticator authenticator,
      ClientHistory clientHistory,
      Runnable onPause) {
    this.clientHistory = clientHistory;
    this.authenticator = authenticator;
    this.loop = environment.loop();
    this.config = config;
    this.metrics = new GatewayMetrics(environment);
    this.publishClient = publishClient;
    this.sessionClient = sessionClient;
    TopicSyntax topicSyntax =
        new TopicSyntax(config.client().maxTopicBytes(), config.client().maxTopicLevels());
    connectDecoder = new ConnectDecoder(topicSyntax);
    publishDecoder = new PublishDecoder(topicSyntax);
    controlDecoder = new ControlDecoder(topicSyntax);
    largePublishes = new LargePublishQueue(loop, congestion, config, metrics.pacedPublishes);
    idleSockets = new IdleSocketCloser(loop);
    bufferBudget = new BufferBudget(connections, config.capacity());
    deferralBudget = new DeferredPackets.Budget(config.capacity());
    capacityWaiters = new CapacityWaiters(publishClient);
    pauseDetector = new PauseDetector(loop, config.timeouts(), onPause);
    busyConnections = new PacedQueue(loop);
    rateLimiting =
        new RateLimiter.Shared(loop, config.client().rate(), metrics.throttledConnections);
    deviceRateLimiting =
        new RateLimiter.Shared(loop, config.client().deviceRate(), metrics.throttledConnections);
    admission =
        new ConnectAdmission(
            loop, config.capacity(), pauseDetector, congestion, resumePacer, metrics.pacedConnects);
    sequencer = new ConnectSequencer(loop);
  }
}
