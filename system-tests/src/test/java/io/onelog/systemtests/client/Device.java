package io.onelog.systemtests.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.HostPort;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * A device with a persistent session on a stock MQTT client. Its client id is its key. It never
 * reconnects by itself.
 */
public abstract class Device implements AutoCloseable {
  static final long TIMEOUT_MILLIS = LocalCluster.TIMEOUT.toMillis();
  static final long SESSION_EXPIRY_SECONDS = 3600;

  /** A delivered message. */
  public record Message(String topic, int qos, String payload) {}

  private final String id;
  private final BlockingQueue<Message> messages = new LinkedBlockingQueue<>();
  private final Semaphore connectionLosses = new Semaphore(0);

  Device(String id) {
    this.id = id;
  }

  public final String getId() {
    return id;
  }

  public final String getReadingsTopic() {
    return "devices/" + id + "/readings";
  }

  public final String getCommandsTopic() {
    return "devices/" + id + "/commands";
  }

  /** Connects to {@code node} and returns Session Present. */
  public final boolean connect(ClusterNode node) throws Exception {
    return connect(node.getMqttAddress());
  }

  abstract boolean connect(HostPort address) throws Exception;

  /** Subscribes and waits for SUBACK. */
  public abstract void subscribe(String filter, int qos) throws Exception;

  /** Publishes and waits for the end of the exchange. */
  public abstract void publish(String topic, int qos, String payload) throws Exception;

  public abstract void disconnect() throws Exception;

  abstract boolean isConnected();

  /** Waits for the next {@code count} messages. */
  public final List<Message> takeMessages(int count) throws InterruptedException {
    List<Message> taken = new ArrayList<>();
    while (taken.size() < count) {
      Message message = messages.poll(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
      assertThat(message).as("message %d of %d for %s", taken.size() + 1, count, id).isNotNull();
      taken.add(message);
    }
    return taken;
  }

  public final List<String> takePayloads(int count) throws InterruptedException {
    return takeMessages(count).stream().map(Message::payload).toList();
  }

  /** Returns the payloads that have arrived so far. */
  public final List<String> drainPayloads() {
    List<Message> drained = new ArrayList<>();
    messages.drainTo(drained);
    return drained.stream().map(Message::payload).toList();
  }

  /** Waits until the connection has ended without a call of {@link #disconnect}. */
  public final void awaitConnectionLoss() throws InterruptedException {
    assertThat(connectionLosses.tryAcquire(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS))
        .as("connection loss of %s", id)
        .isTrue();
  }

  @Override
  public final void close() {
    try {
      if (isConnected()) {
        disconnect();
      }
    } catch (Exception e) {
      throw new AssertionError(id + " failed to disconnect", e);
    }
  }

  final void recordMessage(String topic, int qos, byte[] payload) {
    messages.add(new Message(topic, qos, new String(payload, UTF_8)));
  }

  final void recordConnectionLoss() {
    connectionLosses.release();
  }
}
