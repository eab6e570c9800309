package io.onelog.systemtests.tls;

import static io.onelog.systemtests.cluster.LocalCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.core.HostPort;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.client.RawClient;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import io.onelog.transport.tls.JdkTls;
import io.onelog.transport.tls.Pem;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.apache.kafka.clients.admin.Admin;
import org.eclipse.paho.client.mqttv3.MqttClient;
import org.eclipse.paho.client.mqttv3.MqttConnectOptions;
import org.eclipse.paho.client.mqttv3.persist.MemoryPersistence;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Node 0 gets the refused handshakes, node 1 new files, node 2 overload, and node 3 a proxy. */
final class TlsIT {
  private static final int MAX_UNAUTHENTICATED = 24;
  private static final String TLS_REFUSALS = "onelog_tls_refusals_total";
  private static final String LIMIT_REFUSALS = "onelog_listener_refusals_total";

  @RegisterExtension
  static final LocalCluster CLUSTER =
      new LocalCluster(
              1,
              Map.of(
                  "ONELOG_MQTT_WEBSOCKET", "true",
                  "ONELOG_MQTT_THREADS", "1",
                  "ONELOG_TLS_RELOAD_INTERVAL", "200ms"))
          .enableSecurity();

  private static Certificates certificates;

  private enum Port {
    MQTT,
    KAFKA,
    CLUSTER,
    HTTP;

    HostPort getAddress(ClusterNode node) {
      return switch (this) {
        case MQTT -> node.getMqttAddress();
        case KAFKA -> node.getKafkaAddress();
        case CLUSTER -> new HostPort("127.0.0.1", node.getClusterPort());
        case HTTP -> node.getHttpAddress();
      };
    }

    String getName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  @BeforeAll
  static void prepareCluster() throws Exception {
    StringBuilder limits = new StringBuilder("\n[limits]\nhttp.connections_per_second = 10\n");
    for (Port port : List.of(Port.MQTT, Port.KAFKA, Port.CLUSTER)) {
      // The cluster port closes a silent peer after 3 s by itself.
      int timeoutSeconds = port == Port.CLUSTER ? 2 : 4;
      limits.append(
          "%s = { connections_per_second = 50, max_unauthenticated = %d, authentication_timeout = \"%ds\" }\n"
              .formatted(port.getName(), MAX_UNAUTHENTICATED, timeoutSeconds));
    }
    restartNode(
        2,
        readConfig(2)
                .replace(
                    "[mqtt]\n",
                    "[mqtt]\ntls_cipher_suites = [\"TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256\", \"TLS_ECDHE_ECDSA_WITH_AES_128_CBC_SHA\"]\n")
            + limits);
    restartNode(
        3,
        readConfig(3).replace("[mqtt]\n", "[mqtt]\nproxy_protocol = true\n")
            + "\n[tls.mqtt]\nclient_certificates = \"required\"\n");
    certificates = new Certificates(CLUSTER.getCredentials());
    certificates.issueCertificates("device meter service");
    certificates.issueCertificates("user service");
    certificates.issueExpiredCertificate();
    certificates.issueUntrustedCertificate();
    certificates.issueForeignDeviceCertificate("vendor-meter");
    CLUSTER.awaitRecovery();
    runCommand(
        "user create service --certificate --roles admin --user admin --password-file "
            + CLUSTER.getDirectory().resolve("admin.password"));
  }

  @Test
  void shouldCarryReadingsFromMosquittoAndPahoToKafkaClientsByCertificate() throws Exception {
    HostPort address = CLUSTER.getNode(0).getMqttAddress();
    for (String version : List.of("tlsv1.2", "tlsv1.3")) {
      Program.run(
          formatPublish(address, "device-meter.key", "meter") + " --tls-version " + version);
    }
    Program.run(formatPublish(address, "foreign.key", "vendor-meter"));
    publishWithPaho("ssl://" + address, createClient("foreign.key"), "vendor-meter");
    publishWithPaho("wss://" + address + "/mqtt", createClient("device-meter.key"), "meter");

    assertThat(Program.run(formatKcat("user-service.key") + " -C -t readings -e -f %k\\n"))
        .contains("meter", "vendor-meter");
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            CLUSTER.getBootstrapServers(),
            "security.protocol",
            "SSL",
            "ssl.truststore.type",
            "PEM",
            "ssl.truststore.location",
            certificates.getFile("ca.pem").toString(),
            "ssl.keystore.type",
            "PEM",
            "ssl.keystore.location",
            certificates.getFile("user-service.key").toString());
    try (Admin admin = Admin.create(settings)) {
      assertThat(admin.listTopics().names().get()).contains("readings");
    }
    assertThat(runCommand("user list --cert-file " + certificates.getFile("user-service.key")))
        .anyMatch(line -> line.contains("service"));
  }

  @Test
  void shouldRefuseValidCertificateOfAnotherIdentity() throws Exception {
    ClusterNode node = CLUSTER.getNode(0);
    assertThat(runToExit(formatPublish(node.getMqttAddress(), "device-meter.key", "other")))
        .contains("not authorised");
    assertThat(runToExit(formatPublish(node.getMqttAddress(), "node-1.key", "1")))
        .contains("not authorised");
    assertThat(runToExit(formatKcat("device-service.key") + " -L -m 2"))
        .contains("Failed to acquire metadata");
    assertThat(runToExit(formatCurl(node, "device-service.key"))).endsWith("401");
    assertThat(runToExit(formatCurl(node, "user-service.key"))).endsWith("200");
    for (String file : List.of("device-meter.key", "user-service.key", "foreign.key")) {
      expectRefusal(Port.CLUSTER, "wrong_identity", () -> runStockClient(Port.CLUSTER, file));
    }
  }

  @ParameterizedTest
  @EnumSource
  void shouldRefuseExpiredAndUntrustedCertificates(Port port) throws Exception {
    expectRefusal(port, "expired", () -> runStockClient(port, "expired.key"));
    expectRefusal(port, "untrusted", () -> runStockClient(port, "untrusted.key"));
  }

  @Test
  void shouldRefusePlaintextAndNodeWithoutCertificate() throws Exception {
    ClusterNode node = CLUSTER.getNode(0);
    int mqttPort = node.getMqttAddress().port();
    expectRefusal(
        Port.MQTT,
        "plaintext",
        () -> runToExit("mosquitto_pub -h 127.0.0.1 -t a -m b -p " + mqttPort));
    expectRefusal(
        Port.KAFKA, "plaintext", () -> runToExit("kcat -L -m 1 -b " + node.getKafkaAddress()));
    for (Port port : List.of(Port.MQTT, Port.CLUSTER, Port.HTTP)) {
      String curl = "curl --noproxy * http://" + port.getAddress(node);
      expectRefusal(port, "plaintext", () -> runToExit(curl));
    }
    expectRefusal(
        Port.CLUSTER,
        "no_certificate",
        () -> runToExit("openssl s_client -quiet -connect " + Port.CLUSTER.getAddress(node)));
  }

  @Test
  void shouldResumeSessionOnAnotherGateway() throws Exception {
    Path sessionFile = CLUSTER.getDirectory().resolve("session.pem");
    String client =
        "openssl s_client -ign_eof -cert %s -connect %%s -sess_%%s %s"
            .formatted(certificates.getFile("device-meter.key"), sessionFile);
    // CONNECT and DISCONNECT.
    String packets = "\20\21\0\4MQTT\4\2\0\0\0\5meter\340\0";
    String connAck = "\40\2\0\0";

    assertThat(runToExit(client.formatted(CLUSTER.getNode(0).getMqttAddress(), "out"), packets))
        .contains("New, TLSv1.3", connAck);
    assertThat(runToExit(client.formatted(CLUSTER.getNode(1).getMqttAddress(), "in"), packets))
        .contains("Reused, TLSv1.3", connAck);
  }

  @Test
  void shouldReadProxyHeaderBeforeHandshakeAndRequireCertificate() throws Exception {
    HostPort frontend;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      frontend = new HostPort("127.0.0.1", socket.getLocalPort());
    }
    ClusterNode gateway = CLUSTER.getNode(3);
    Path configFile =
        Files.writeString(
            CLUSTER.getDirectory().resolve("haproxy.cfg"),
            "global\n maxconn 100\nlisten mqtt\n mode tcp\n bind %s\n server gateway %s send-proxy-v2\n"
                .formatted(frontend, gateway.getMqttAddress()));
    try (Program _ = new Program("/usr/sbin/haproxy -db -f " + configFile)) {
      await().atMost(TIMEOUT).ignoreExceptions().until(() -> openAndClose(frontend));
      Program.run(formatPublish(frontend, "device-meter.key", "meter"));
      runToExit(
          "mosquitto_pub -h 127.0.0.1 -p %d -t a -m b --cafile %s"
              .formatted(frontend.port(), certificates.getFile("ca.pem")));
    }
    await()
        .atMost(TIMEOUT)
        .until(() -> fetchCount(gateway, TLS_REFUSALS, Port.MQTT, "no_certificate") == 1);
  }

  @Test
  void shouldReloadValidFilesOnEveryListenerAndKeepConnections() throws Exception {
    ClusterNode node = CLUSTER.getNode(1);
    Path file = certificates.getFile("node-1.pem");
    Object original = Pem.read(file).parseCertificates().getFirst();
    MqttClient device =
        connectPaho("ssl://" + node.getMqttAddress(), createClient("device-meter.key"), "meter");

    Files.writeString(file, Files.readString(file).substring(0, 300));
    await().atMost(TIMEOUT).until(() -> node.fetchMetric("onelog_tls_files_invalid") == 4);
    assertThat(fetchServerCertificates(node)).containsOnly(original);

    certificates.issueCertificates("node 1 --host 127.0.0.1 --days 30 --replace");
    var renewed = Pem.read(file).parseCertificates().getFirst();
    await()
        .atMost(TIMEOUT)
        .until(() -> node.fetchMetric("onelog_tls_reloads_total", "success") == 4);
    assertThat(fetchServerCertificates(node)).containsOnly(renewed);
    assertThat(node.fetchMetric("onelog_tls_expiry_timestamp_seconds", "mqtt", "certificate"))
        .isEqualTo((double) renewed.getNotAfter().toInstant().getEpochSecond());
    device.publish("devices/meter/readings", new byte[1], 1, false);
    device.disconnect();
    device.close();
  }

  @Test
  void shouldLimitUnauthenticatedConnectionsAndTheirTime() throws Exception {
    ClusterNode node = CLUSTER.getNode(2);
    List<Port> ports = List.of(Port.MQTT, Port.KAFKA, Port.CLUSTER);
    List<RawClient> clients = new ArrayList<>();
    for (Port port : ports) {
      double countBefore = fetchCount(node, LIMIT_REFUSALS, port, "unauthenticated");
      await()
          .atMost(TIMEOUT)
          .pollInterval(Duration.ofMillis(10))
          .until(
              () -> {
                for (int count = 0; count < MAX_UNAUTHENTICATED / 4; count++) {
                  clients.add(new RawClient(port.getAddress(node)));
                  // The start of a record that never ends.
                  clients.getLast().writeUnlessClosed(new byte[] {0x16, 3, 1, 1});
                }
                return fetchCount(node, LIMIT_REFUSALS, port, "unauthenticated") > countBefore;
              });
    }
    try (RawClient client = new RawClient(node.getHttpAddress())) {
      client.writeHex("16030101");
      byte alertRecordType = 21;
      assertThat(client.readUntilClosed()).startsWith(alertRecordType);
    }
    for (RawClient client : clients) {
      assertThat(client.readUntilClosed()).isEmpty();
      client.close();
    }
    for (Port port : ports) {
      assertThat(fetchCount(node, LIMIT_REFUSALS, port, "authentication_timeout")).isPositive();
    }
    Program.run(formatPublish(node.getMqttAddress(), "device-meter.key", "meter"));
  }

  @ParameterizedTest
  @EnumSource
  void shouldLimitConnectionRate(Port port) throws Exception {
    ClusterNode node = CLUSTER.getNode(2);
    double countBefore = fetchCount(node, LIMIT_REFUSALS, port, "rate");
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(10))
        .until(
            () -> {
              for (int count = 0; count < MAX_UNAUTHENTICATED / 2; count++) {
                openAndClose(port.getAddress(node));
              }
              return fetchCount(node, LIMIT_REFUSALS, port, "rate") > countBefore;
            });
  }

  @Test
  void shouldAcceptCbcOnlyWhereItIsListed() throws Exception {
    String options = " --tls-version tlsv1.2 --ciphers ECDHE-ECDSA-AES128-SHA";
    String command = "openssl s_client -tls1_2 -cipher ECDHE-ECDSA-AES128-SHA -connect ";

    assertThat(runToExit(command + CLUSTER.getNode(0).getMqttAddress(), "Q\n"))
        .contains("Cipher is (NONE)");
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(runToExit(command + CLUSTER.getNode(2).getMqttAddress(), "Q\n"))
                    .contains("Cipher is ECDHE-ECDSA-AES128-SHA"));
    Program.run(
        formatPublish(CLUSTER.getNode(2).getMqttAddress(), "device-meter.key", "meter") + options);
  }

  @Test
  void shouldOpenWebSocketOfChromiumOnListenerWithOptionalCertificates() throws Exception {
    assertThat(
            Program.run(
                "node %s/src/test/clients/mqtt/browser_login.js wss://%s/mqtt admin %s"
                    .formatted(
                        System.getProperty("basedir"),
                        CLUSTER.getNode(0).getMqttAddress(),
                        CLUSTER.getDirectory().resolve("admin.password"))))
        .containsExactly("CONNACK 0");
  }

  private static String readConfig(int nodeId) throws IOException {
    return Files.readString(CLUSTER.getDirectory().resolve("node-" + nodeId + ".toml"));
  }

  private static void restartNode(int nodeId, String config) throws IOException {
    CLUSTER.getNode(nodeId).kill();
    Files.writeString(CLUSTER.getDirectory().resolve("node-" + nodeId + ".toml"), config);
    CLUSTER.getNode(nodeId).restart();
  }

  private static List<String> runCommand(String arguments) throws Exception {
    return Certificates.runOnelog(
        "%s --server %s --ca-file %s"
            .formatted(
                arguments, CLUSTER.getNode(0).getHttpAddress(), certificates.getFile("ca.pem")));
  }

  /** Returns the output and the errors of a client that may fail. */
  private static String runToExit(String commandLine) throws Exception {
    return runToExit(commandLine, "");
  }

  private static String runToExit(String commandLine, String input) throws Exception {
    Process process = new ProcessBuilder(commandLine.split(" ")).redirectErrorStream(true).start();
    try {
      process.getOutputStream().write(input.getBytes(ISO_8859_1));
      process.getOutputStream().flush();
      assertThat(process.waitFor(TIMEOUT)).as("exit of `%s`", commandLine).isTrue();
      return new String(process.getInputStream().readAllBytes(), ISO_8859_1).strip();
    } finally {
      process.destroyForcibly();
    }
  }

  private static String runStockClient(Port port, String file) throws Exception {
    ClusterNode node = CLUSTER.getNode(0);
    return runToExit(
        switch (port) {
          case MQTT -> formatPublish(node.getMqttAddress(), file, "meter");
          case KAFKA -> formatKcat(file) + " -L -m 1";
          case HTTP -> formatCurl(node, file);
          case CLUSTER ->
              "openssl s_client -quiet -connect %s -cert %s"
                  .formatted(port.getAddress(node), certificates.getFile(file));
        });
  }

  private static void expectRefusal(Port port, String reason, Callable<String> client)
      throws Exception {
    ClusterNode node = CLUSTER.getNode(0);
    double countBefore = fetchCount(node, TLS_REFUSALS, port, reason);
    String output = client.call();
    await(reason + " on " + port + " after: " + output)
        .atMost(TIMEOUT)
        .until(() -> fetchCount(node, TLS_REFUSALS, port, reason) > countBefore);
  }

  private static double fetchCount(ClusterNode node, String name, Port port, String reason)
      throws IOException, InterruptedException {
    return node.fetchMetric(name, "\"" + port.getName() + "\"", "\"" + reason + "\"");
  }

  private static String formatPublish(HostPort address, String file, String clientId) {
    return "mosquitto_pub -h 127.0.0.1 -p %d --cafile %s --cert %3$s --key %3$s -i %4$s -q 1 -m 1 -t devices/%4$s/readings"
        .formatted(
            address.port(), certificates.getFile("ca.pem"), certificates.getFile(file), clientId);
  }

  private static String formatKcat(String file) {
    return "kcat -b %s -X security.protocol=ssl -X ssl.ca.location=%s -X ssl.certificate.location=%3$s -X ssl.key.location=%3$s"
        .formatted(
            CLUSTER.getNode(0).getKafkaAddress(),
            certificates.getFile("ca.pem"),
            certificates.getFile(file));
  }

  private static String formatCurl(ClusterNode node, String file) {
    return "curl -s --noproxy * -w %%{http_code} --cacert %s --cert %s https://%s/v1/cluster"
        .formatted(
            certificates.getFile("ca.pem"), certificates.getFile(file), node.getHttpAddress());
  }

  private static SSLContext createClient(String file) throws IOException {
    return JdkTls.createClientContext(
        certificates.getFile("ca.pem"), certificates.getFile(file), null);
  }

  private static MqttClient connectPaho(String uri, SSLContext context, String clientId)
      throws Exception {
    MqttClient client = new MqttClient(uri, clientId, new MemoryPersistence());
    MqttConnectOptions options = new MqttConnectOptions();
    options.setSocketFactory(context.getSocketFactory());
    client.connect(options);
    return client;
  }

  private static void publishWithPaho(String uri, SSLContext context, String clientId)
      throws Exception {
    try (MqttClient client = connectPaho(uri, context, clientId)) {
      client.publish("devices/" + clientId + "/readings", new byte[100_000], 1, false);
      client.disconnect();
    }
  }

  private static List<Object> fetchServerCertificates(ClusterNode node) throws IOException {
    List<Object> presented = new ArrayList<>();
    for (Port port : Port.values()) {
      HostPort address = port.getAddress(node);
      try (SSLSocket socket =
          (SSLSocket)
              createClient("node-0.key")
                  .getSocketFactory()
                  .createSocket(address.host(), address.port())) {
        presented.add(socket.getSession().getPeerCertificates()[0]);
      }
    }
    return presented;
  }

  private static boolean openAndClose(HostPort address) throws IOException {
    new Socket(address.host(), address.port()).close();
    return true;
  }
}
