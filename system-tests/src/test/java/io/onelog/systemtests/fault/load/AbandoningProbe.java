package io.onelog.systemtests.fault.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import io.onelog.core.HostPort;
import io.onelog.systemtests.cluster.LocalCluster;
import io.onelog.systemtests.fault.history.Event;
import io.onelog.systemtests.fault.history.History;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/**
 * A device that closes its connection whenever a reply takes 100 ms, or after a few publishes, and
 * connects to a random gateway again. Its payloads are ranks: twice the number of the connection,
 * plus 1 for its will.
 */
final class AbandoningProbe {
  static final String STREAM = "ranks";

  private static final String CLIENT_ID = "abandoning";
  private static final String TOPIC = "$streams/" + STREAM + "/" + CLIENT_ID;
  private static final TopicPartition SHARD = new TopicPartition(STREAM, 0);
  private static final int TIMEOUT_MS = 100;

  private final List<HostPort> gateways;
  private final ClusterSecurity security;
  private final KafkaSettings settings;
  private final History history;
  private final Random random;
  private int connectionCount;

  /** {@code security} is null for a cluster without TLS and authentication. */
  AbandoningProbe(
      List<HostPort> gateways,
      ClusterSecurity security,
      KafkaSettings settings,
      History history,
      long seed)
      throws Exception {
    this.gateways = gateways;
    this.security = security;
    this.settings = settings;
    this.history = history;
    this.random = new Random(seed);
    try (Admin admin = settings.createAdmin()) {
      admin.createTopics(List.of(new NewTopic(STREAM, 1, (short) 3))).all().get();
    }
    if (security != null) {
      security.createDevice(CLIENT_ID);
    }
  }

  void runCycle() {
    int rank = 2 * connectionCount++;
    HostPort gateway = gateways.get(random.nextInt(gateways.size()));
    String password = security == null ? null : ClusterSecurity.getPassword(CLIENT_ID);
    SocketDevice device = null;
    try (Socket socket = new Socket()) {
      socket.setSoTimeout(TIMEOUT_MS);
      socket.setTcpNoDelay(true);
      socket.connect(new InetSocketAddress(gateway.host(), gateway.port()), TIMEOUT_MS);
      device = new SocketDevice(security == null ? socket : security.startTls(socket, gateway));
      device.startSession(
          SocketDevice.encodeConnect(
              CLIENT_ID, random.nextBoolean(), password, TOPIC, Integer.toString(rank + 1)));
      for (int count = random.nextInt(20); count >= 0; count--) {
        device.publishMessage(TOPIC, false, Integer.toString(rank));
        device.sendPackets(SocketDevice.encodePublish(TOPIC, 0, false, Integer.toString(rank)));
      }
    } catch (IOException _) {
      history.record(
          new Event.ProbeConnectionFailed(rank, device == null ? 0 : device.getCloseReasonCode()));
    }
  }

  /** Records the ranks in the log. */
  void scanLog(String reader) {
    try (KafkaConsumer<String, byte[]> consumer = settings.createConsumer(Map.of())) {
      consumer.assign(List.of(SHARD));
      consumer.seek(SHARD, 0);
      long endOffset = consumer.endOffsets(List.of(SHARD)).get(SHARD);
      await("the end of " + SHARD)
          .atMost(LocalCluster.TIMEOUT)
          .pollInSameThread()
          .pollInterval(Duration.ofMillis(1))
          .until(
              () -> {
                for (ConsumerRecord<String, byte[]> record :
                    consumer.poll(Duration.ofMillis(TIMEOUT_MS))) {
                  history.record(
                      new Event.RankRead(
                          reader, Integer.parseInt(new String(record.value(), UTF_8))));
                }
                return consumer.position(SHARD) >= endOffset;
              });
    }
  }
}
