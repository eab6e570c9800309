package io.onelog.systemtests.fault.load;

import static org.awaitility.Awaitility.await;

import io.onelog.core.HostPort;
import io.onelog.systemtests.client.MqttLibrary;
import io.onelog.systemtests.cluster.LocalCluster;
import io.onelog.systemtests.fault.history.Event.Subscribed;
import io.onelog.systemtests.fault.history.History;
import io.onelog.systemtests.fault.history.MessageId;
import io.onelog.systemtests.fault.history.MessageId.Series;
import java.io.IOException;
import java.util.List;
import java.util.Locale;

/** A device that publishes readings at a fixed rate. At QoS 2 it also subscribes to them. */
final class LoadDevice implements AutoCloseable {
  private static final int WINDOW = 16;

  /** Half of the devices lose their connection every few seconds, and the others rarely. */
  private static final double[] CUT_PROBABILITIES = {1.0 / 500, 1.0 / 10_000};

  private final String stream;
  private final String id;
  private final int qos;
  private final double cutProbability;
  private final History history;
  private final SessionRecorder recorder;
  private final RecordingProxy proxy;
  private final ResumingClient client;
  private long nextSequence;

  /** Every 16 consecutive values of {@code index} cover each library, QoS and cut probability. */
  LoadDevice(
      String stream,
      int index,
      List<HostPort> gateways,
      ClusterSecurity security,
      History history,
      long seed)
      throws Exception {
    MqttLibrary library = MqttLibrary.values()[index / 4 % MqttLibrary.values().length];
    this.qos = 1 + index % 2;
    this.cutProbability = CUT_PROBABILITIES[index / 2 % 2];
    this.stream = stream;
    this.id =
        "%s-qos%d-%d%s"
            .formatted(
                library.name().toLowerCase(Locale.ROOT),
                qos,
                index,
                stream.equals(Load.READINGS) ? "" : "-" + stream);
    this.history = history;
    boolean isMqtt5 = library == MqttLibrary.PAHO_5 || library == MqttLibrary.HIVEMQ_5;
    recorder = new SessionRecorder(stream, id, isMqtt5, history);
    proxy = new RecordingProxy(gateways, security, recorder, seed);
    client = ResumingClient.create(library, id, proxy.getAddress());
  }

  String getId() {
    return id;
  }

  /** Connects and subscribes, and from then on has its connections cut. */
  void start() throws Exception {
    await("the first connection of " + id)
        .atMost(LocalCluster.TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(client::ensureConnected);
    for (String subscribed : qos == 2 ? List.of(stream, Load.COMMANDS) : List.of(Load.COMMANDS)) {
      Series series = new Series(subscribed, id);
      client.subscribe(series.getTopic(), qos);
      history.record(new Subscribed(id, series));
    }
    proxy.setCutProbability(cutProbability);
  }

  /**
   * Reconnects if needed, and publishes the next reading if {@code isPublishing} and the window has
   * room.
   */
  void runCycle(boolean isPublishing) throws InterruptedException {
    try {
      client.ensureConnected();
      if (isPublishing && recorder.canPublish(WINDOW)) {
        MessageId message = new MessageId(new Series(stream, id), nextSequence++);
        client.publish(message.series().getTopic(), qos, message.encode());
      }
    } catch (Exception _) {
      // The proxy has recorded whatever the broker sent.
      Thread.sleep(ResumingClient.RECONNECT_DELAY_MILLIS);
    }
  }

  @Override
  public void close() throws IOException {
    client.stopReconnecting();
    proxy.close();
  }
}
