package io.onelog.systemtests.stored;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.LocalCluster;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;

/** Writes and verifies sessions, wills and retained messages whose names start with a prefix. */
final class StoredMqttState implements AutoCloseable {
  /** 60 years, which outlasts the archive. */
  private static final long LONG_EXPIRY_SECONDS = 60L * 365 * 24 * 3600;

  /** More than an inbox holds, so the rest is behind a cursor. */
  private static final int BACKLOG_COUNT = 3000;

  private final String prefix;
  private final KafkaClients kafka;
  private final ClientPrograms programs;
  private Program connectedDevice;

  StoredMqttState(LocalCluster cluster, String prefix) {
    this.prefix = prefix;
    kafka = new KafkaClients(cluster);
    programs = new ClientPrograms(cluster);
  }

  /** One device stays connected until {@link #close}. */
  void writeState() throws Exception {
    writeOfflineSessions();
    writeRetainedMessages();
    connectDevice("delayed", "-D will will-delay-interval " + LONG_EXPIRY_SECONDS).close();
    connectedDevice = connectDevice("connected", "--will-retain");
  }

  void verifyState() throws Exception {
    verifyOfflineSessions();
    verifyRetainedMessages();
    verifyWills();
  }

  @Override
  public void close() throws IOException {
    if (connectedDevice != null) {
      connectedDevice.close();
    }
  }

  private void writeOfflineSessions() throws Exception {
    runSubscriber(
        "properties", "-E -q 2 -t PREFIX/events/# -D subscribe subscription-identifier 7");
    publish("-q 1 -t PREFIX/events/a -m expired -D publish message-expiry-interval 1");
    publish(
        "-q 2 -t PREFIX/events/b -m kept -D publish user-property site north"
            + " -D publish response-topic replies -D publish message-expiry-interval "
            + LONG_EXPIRY_SECONDS);

    runSubscriber("member", "-E -q 1 -t $share/workers/PREFIX/jobs");
    publish("-q 1 -t PREFIX/jobs -m first");
    publish("-q 1 -t PREFIX/jobs -m second");

    runSubscriber("backlog", "-E -q 2 -t devices/PREFIX-backlog/commands");
    runSubscriber("wide", "-E -q 1 -t devices/+/readings/PREFIX");
    publish("-q 1 -t devices/meter/readings/PREFIX -m 7.4");
    try (var producer = kafka.createProducer("lz4")) {
      for (String command : listBacklog()) {
        producer.send(new ProducerRecord<>("commands", prefix + "-backlog", command));
      }
    }
  }

  private void verifyOfflineSessions() throws Exception {
    assertThat(runSubscriber("properties", "-t unused -C 1 -F %t,%q,%S,%P,%R,%p"))
        .containsExactly(prefix + "/events/b,2,7,site:north,replies,kept");
    assertThat(runSubscriber("member", "-t unused -C 2")).containsExactly("first", "second");
    assertThat(runSubscriber("wide", "-t unused -C 1")).containsExactly("7.4");
    assertThat(runSubscriber("backlog", "-t unused -C " + BACKLOG_COUNT)).isEqualTo(listBacklog());
  }

  /** A new stream inherits three retained messages from {@code mqtt}, and changes two. */
  private void writeRetainedMessages() throws Exception {
    for (String key : List.of("inherited", "replaced", "deleted")) {
      publish("-q 1 -r -m before -t PREFIX-sites/" + key);
    }
    programs.runOnelog(
        applyPrefix(
            "stream create PREFIX-sites --shards 2 --retention-time 36500d"
                + " --template PREFIX-sites/{key}"));
    publish("-q 1 -r -m after -t PREFIX-sites/replaced");
    publish("-q 1 -r -m after -t PREFIX-sites/added");
    publish("-q 1 -r -n -t PREFIX-sites/deleted");
  }

  private void verifyRetainedMessages() throws Exception {
    try (Program subscriber = programs.startMosquitto("sub", applyPrefix("-v -t PREFIX-sites/#"))) {
      await().atMost(LocalCluster.TIMEOUT).until(() -> subscriber.readOutput().size() >= 3);
      // A retained message of this topic would precede the live one.
      publish("-q 1 -m live -t PREFIX-sites/deleted");
      await().atMost(LocalCluster.TIMEOUT).until(() -> subscriber.readOutput().size() >= 4);
      assertThat(subscriber.readOutput())
          .containsExactlyInAnyOrder(
              prefix + "-sites/inherited before",
              prefix + "-sites/replaced after",
              prefix + "-sites/added after",
              prefix + "-sites/deleted live");
    }
  }

  /** Returns a device with a will, once a retained message shows that it is connected. */
  private Program connectDevice(String name, String willOptions) throws IOException {
    String options =
        "-t PREFIX-sites/added --will-topic PREFIX/wills/%s --will-payload gone --will-qos 1 %s"
            .formatted(name, willOptions);
    Program device = programs.startMosquitto("sub", formatSessionOptions(name, options));
    await().atMost(LocalCluster.TIMEOUT).until(() -> !device.readOutput().isEmpty());
    return device;
  }

  private void verifyWills() throws Exception {
    awaitWill("connected");
    assertThat(programs.runMosquitto("sub", applyPrefix("-C 1 -t PREFIX/wills/connected")))
        .containsExactly("gone");
    assertThat(readWills("delayed")).isEmpty();
    programs.runOnelog(applyPrefix("device delete-session PREFIX-delayed --yes"));
    awaitWill("delayed");
  }

  private void awaitWill(String name) {
    await("will of " + name).atMost(LocalCluster.TIMEOUT).until(() -> !readWills(name).isEmpty());
    assertThat(readWills(name)).containsExactly("gone");
  }

  private List<String> readWills(String name) {
    return kafka.readValues("mqtt", prefix + "/wills/" + name);
  }

  private static List<String> listBacklog() {
    return IntStream.range(0, BACKLOG_COUNT).mapToObj(index -> "command-" + index).toList();
  }

  private void publish(String options) throws Exception {
    programs.runMosquitto("pub", applyPrefix("-V 5 " + options));
  }

  private List<String> runSubscriber(String name, String options) throws Exception {
    return programs.runMosquitto("sub", formatSessionOptions(name, options));
  }

  private String formatSessionOptions(String name, String options) {
    return applyPrefix(
        "-V 5 -c -x %d -i PREFIX-%s %s".formatted(LONG_EXPIRY_SECONDS, name, options));
  }

  private String applyPrefix(String text) {
    return text.replace("PREFIX", prefix);
  }
}
