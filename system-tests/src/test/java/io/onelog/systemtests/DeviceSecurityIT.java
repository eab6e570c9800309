package io.onelog.systemtests;

import static io.onelog.systemtests.client.LoginClient.createPublish;
import static io.onelog.systemtests.cluster.LocalCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import io.onelog.core.HostPort;
import io.onelog.systemtests.client.DeviceTokens;
import io.onelog.systemtests.client.LoginClient;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import io.onelog.transport.tls.JdkTls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.eclipse.paho.client.mqttv3.MqttClient;
import org.eclipse.paho.client.mqttv3.MqttConnectOptions;
import org.eclipse.paho.client.mqttv3.MqttException;
import org.eclipse.paho.client.mqttv3.persist.MemoryPersistence;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Each way in which a device authenticates, and each refusal, with stock clients over TLS. */
class DeviceSecurityIT {
  private static final int BAD_PASSWORD = 0x86;
  private static final int NOT_AUTHORIZED = 0x87;
  private static final String PASSWORD_PREFIX = "device-password-";
  private static final int GATEWAY_ID = LocalCluster.STORAGE_NODE_COUNT;

  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(1).enableSecurity();

  @TempDir static Path inputDirectory;

  private final List<LoginClient> clients = new ArrayList<>();

  @BeforeAll
  static void importDevices() throws Exception {
    Path file = inputDirectory.resolve("devices.csv");
    Files.writeString(
        file,
        IntStream.range(0, 6000)
            .mapToObj(index -> "d%d;\"%sd%d\"".formatted(index, PASSWORD_PREFIX, index))
            .collect(Collectors.joining("\r\n", "\uFEFFClient ID;Password\r\n", "\r\n;\r\n")));

    assertThat(runCommand("device import " + file))
        .containsExactly("Imported 6,000 devices: 6,000 new or changed, 0 unchanged.");
  }

  @AfterEach
  void closeClients() {
    clients.forEach(LoginClient::close);
  }

  @AfterAll
  static void checkThatNoLogHoldsPassword() throws IOException {
    try (Stream<Path> files = Files.list(CLUSTER.getDirectory())) {
      List<Path> logs = files.filter(file -> file.toString().endsWith(".log")).toList();
      assertThat(logs).hasSizeGreaterThan(GATEWAY_ID);
      for (Path log : logs) {
        assertThat(Files.readString(log, ISO_8859_1)).doesNotContain(PASSWORD_PREFIX, "eyJ");
      }
    }
  }

  @Test
  void shouldImportNothingFromFileWithInvalidRow() throws Exception {
    Path file = inputDirectory.resolve("invalid.csv");
    Files.writeString(file, "client_id,password\nnew," + PASSWORD_PREFIX + "new\nd1,Tiny\n");

    assertThatThrownBy(() -> runCommand("device import " + file))
        .hasMessageContainingAll("line 3: the password must have 16", "nothing was imported")
        .hasMessageNotContaining("Tiny");
    assertThat(logIn("new", PASSWORD_PREFIX + "new")).isEqualTo(BAD_PASSWORD);
  }

  @Test
  void shouldKeepSessionFromOtherDeviceAndFromUser() throws Exception {
    LoginClient device = connectDevice("d1", null);
    device.subscribe("devices/d1/commands");

    assertThat(createClient("d1").connect("d2", PASSWORD_PREFIX + "d2", null))
        .isEqualTo(BAD_PASSWORD);
    assertThat(createClient("d1").connect("admin", CLUSTER.getCredentials().adminPassword(), null))
        .isEqualTo(NOT_AUTHORIZED);
    connectAdministrator("dispatch-1").publish(createPublish("devices/d1/commands", 1, "on"));
    assertThat(device.awaitMessage()).isEqualTo("devices/d1/commands on");
  }

  @Test
  void shouldNotPublishAsAnotherDevice() throws Exception {
    LoginClient observer = connectAdministrator("observer-1");
    observer.subscribe("devices/d3/#");
    observer.subscribe("devices/d4/#");
    LoginClient device = connectDevice("d3", null);

    for (String topic :
        List.of(
            "devices/d4/readings",
            "devices/d4/commands",
            "devices/d3/commands",
            "devices/d4/other",
            "$streams/readings/d4")) {
      assertThat(device.publish(createPublish(topic, 1, "denied")))
          .as(topic)
          .isEqualTo(NOT_AUTHORIZED);
      assertThat(device.publish(createPublish(topic, 2, "denied").extend().retain(true).build()))
          .as(topic)
          .isEqualTo(NOT_AUTHORIZED);
    }
    assertThat(createClient("d3").connect("d3", PASSWORD_PREFIX + "d3", "devices/d4/commands"))
        .isEqualTo(NOT_AUTHORIZED);
    device.publish(
        createPublish("devices/d3/readings", 2, "own")
            .extend()
            .userProperties()
            .add("mqtt.topic", "../../d4/commands")
            .applyUserProperties()
            .build());

    assertThat(observer.awaitMessage()).isEqualTo("devices/d3/readings own");
    assertThat(CLUSTER.getNode(GATEWAY_ID).fetchMetric("onelog_mqtt_publishes_unauthorized_total"))
        .isGreaterThanOrEqualTo(10);
  }

  @Test
  void shouldNotReadCommandsOfAnotherDevice() throws Exception {
    LoginClient dispatch = connectAdministrator("dispatch-2");
    dispatch.publish(
        createPublish("devices/d6/commands", 1, "retained").extend().retain(true).build());
    LoginClient device = connectDevice("d5", null);

    for (String filter :
        List.of(
            "#",
            "+/+/commands",
            "devices/+/commands/#",
            "devices/d6/commands",
            "devices/d5/#",
            "$share/g/devices/d6/commands",
            "$share/g/#",
            "$streams/#",
            "$streams/commands/d6")) {
      assertThat(device.subscribe(filter)).as(filter).isEqualTo(NOT_AUTHORIZED);
    }
    assertThat(device.subscribe("devices/d5/commands/#")).isOne();
    dispatch.publish(createPublish("devices/d6/commands", 1, "other"));
    dispatch.publish(createPublish("devices/d5/commands", 1, "own"));
    assertThat(device.awaitMessage()).isEqualTo("devices/d5/commands own");
  }

  @Test
  void shouldRefuseMqtt311WithItsOwnCodes() throws Exception {
    MqttConnectOptions options = createPahoOptions(null);
    try (MqttClient client = createPahoClient("d7")) {
      assertThatThrownBy(() -> client.connect(options))
          .hasFieldOrPropertyWithValue("reasonCode", 5);
      options.setUserName("d7");
      options.setPassword((PASSWORD_PREFIX + "d8").toCharArray());
      assertThatThrownBy(() -> client.connect(options))
          .hasFieldOrPropertyWithValue("reasonCode", 4);
      options.setPassword((PASSWORD_PREFIX + "d7").toCharArray());
      client.connect(options);

      assertThatThrownBy(() -> client.subscribe("devices/d8/commands"))
          .hasFieldOrPropertyWithValue("reasonCode", 0x80);
      assertThatThrownBy(() -> client.publish("devices/d8/readings", new byte[1], 1, false))
          .hasFieldOrPropertyWithValue(
              "reasonCode", (int) MqttException.REASON_CODE_CONNECTION_LOST);
      await().atMost(TIMEOUT).until(() -> !client.isConnected());
    }
  }

  @Test
  void shouldAcceptCertificateForItsClientIdUntilRevoked() throws Exception {
    Path certificates = CLUSTER.getCredentials().getCertificateDirectory();
    Program.run(
        System.getProperty("onelog.launcher") + " tls issue device c1 --dir " + certificates);
    HostPort address = CLUSTER.getNode(GATEWAY_ID).getMqttAddress();
    Program.run(
        "mosquitto_pub -h %s -p %d --cafile %s/ca.pem --cert %<s/device-c1.pem --key %<s/device-c1.key -i c1 -q 2 -t devices/c1/readings -m 1"
            .formatted(address.host(), address.port(), certificates));
    MqttConnectOptions options = createPahoOptions("device-c1");
    try (MqttClient own = createPahoClient("c1");
        MqttClient other = createPahoClient("c2")) {
      assertThatThrownBy(() -> other.connect(options)).hasFieldOrPropertyWithValue("reasonCode", 5);
      own.connect(options);

      assertThat(runCommand("device revoke c1")).containsExactly("Revoked and disconnected c1.");
      await().atMost(TIMEOUT).until(() -> !own.isConnected());
    }
    try (MqttClient revoked = createPahoClient("c1")) {
      assertThatThrownBy(() -> revoked.connect(options))
          .hasFieldOrPropertyWithValue("reasonCode", 5);
    }
  }

  @Test
  void shouldAcceptTokenOfReloadedKeyUntilRevoked() throws Exception {
    ECKey key = new ECKeyGenerator(Curve.P_256).algorithm(JWSAlgorithm.ES256).generate();
    String token = DeviceTokens.signToken(key, "t1", 600);
    assertThat(logIn("t1", token)).isEqualTo(BAD_PASSWORD);

    Files.writeString(CLUSTER.getDirectory().resolve("jwt-keys.json"), new JWKSet(key).toString());
    await().atMost(TIMEOUT).until(() -> logIn("t1", token) == 0);
    assertThat(logIn("t2", token)).isEqualTo(BAD_PASSWORD);
    assertThat(logIn("t1", DeviceTokens.signToken(key, "t1", -120))).isEqualTo(BAD_PASSWORD);

    LoginClient device = createClient("t1");
    assertThat(device.connect("t1", token, null)).isZero();
    runCommand("device revoke t1");
    assertThat(device.awaitDisconnect()).isEqualTo(NOT_AUTHORIZED);
    assertThat(logIn("t1", token)).isEqualTo(NOT_AUTHORIZED);
  }

  @Test
  void shouldRevokeWithoutWillAndRememberItWhenTheLeaderFails() throws Exception {
    LoginClient observer = connectAdministrator("observer-2");
    observer.subscribe("devices/d9/readings/#");
    LoginClient device = connectDevice("d9", "devices/d9/readings/status");

    runCommand("device revoke d9");
    assertThat(device.awaitDisconnect()).isEqualTo(NOT_AUTHORIZED);
    CLUSTER.getNode(CLUSTER.getNode(GATEWAY_ID).fetchSessionLeaderId("d9")).kill();
    int verdict =
        await()
            .atMost(TIMEOUT)
            .until(() -> logIn("d9", PASSWORD_PREFIX + "d9"), code -> code <= NOT_AUTHORIZED);
    assertThat(verdict).isEqualTo(NOT_AUTHORIZED);

    runCommand("device restore d9");
    connectDevice("d9", null).publish(createPublish("devices/d9/readings/status", 1, "online"));
    assertThat(observer.awaitMessage()).isEqualTo("devices/d9/readings/status online");
  }

  @Test
  void shouldReportPendingUntilEveryNodeEnforcesChange() throws Exception {
    ClusterNode node = CLUSTER.getNode(0);
    clients.add(new LoginClient(node.getMqttAddress(), CLUSTER.getCredentials().caFile(), "d11"));
    LoginClient device = clients.getLast();
    assertThat(device.connect("d11", PASSWORD_PREFIX + "d11", null)).isZero();
    runCommand("user create former --certificate");

    node.freeze();
    try {
      long startNanos = System.nanoTime();
      await()
          .atMost(Duration.ofMinutes(2))
          .until(
              () -> {
                Throwable failure = catchThrowable(() -> runCommand("device revoke d11"));
                if (failure != null) {
                  assertThat(failure).hasMessageContaining("pending on the nodes [0]");
                }
                return failure == null;
              });
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .as("the wait for the lease")
          .isGreaterThan(Duration.ofSeconds(30));
      assertThatThrownBy(() -> runCommand("user delete former"))
          .hasMessageContaining("pending on the nodes [0]");
    } finally {
      node.resume();
    }

    CLUSTER.awaitRecovery();
    int serverBusy = 0x89;
    assertThat(device.awaitDisconnect()).isIn(NOT_AUTHORIZED, serverBusy);
    clients.add(new LoginClient(node.getMqttAddress(), CLUSTER.getCredentials().caFile(), "d11"));
    assertThat(clients.getLast().connect("d11", PASSWORD_PREFIX + "d11", null))
        .isEqualTo(NOT_AUTHORIZED);
  }

  @Test
  void shouldKeepNewAndInheritedDataFilesOwnerOnly() throws Exception {
    ClusterNode node = CLUSTER.getNode(0);
    String listing = "find " + node.getDataDirectory() + " -perm /077";
    node.kill();
    assertThat(Program.run(listing)).isEmpty();

    Program.run("chmod -R go+rX " + node.getDataDirectory());
    node.restart();
    CLUSTER.awaitRecovery();
    node.kill();

    assertThat(Program.run(listing)).isEmpty();
  }

  @Test
  void shouldReplaceAndDeletePassword() throws Exception {
    String password = runCommand("device set-password d10 --generate").getFirst();
    assertThat(logIn("d10", PASSWORD_PREFIX + "d10")).isEqualTo(BAD_PASSWORD);
    assertThat(logIn("d10", password)).isZero();

    runCommand("device delete d10 --yes");
    assertThat(logIn("d10", password)).isEqualTo(BAD_PASSWORD);
  }

  private static List<String> runCommand(String arguments) throws Exception {
    return Program.run(
        "%s %s --server %s --ca-file %s --user admin --password-file -"
            .formatted(
                System.getProperty("onelog.launcher"),
                arguments,
                CLUSTER.getNode(GATEWAY_ID).getHttpAddress(),
                CLUSTER.getCredentials().caFile()),
        CLUSTER.getCredentials().adminPassword());
  }

  private LoginClient createClient(String clientId) throws Exception {
    clients.add(
        new LoginClient(
            CLUSTER.getNode(GATEWAY_ID).getMqttAddress(),
            CLUSTER.getCredentials().caFile(),
            clientId));
    return clients.getLast();
  }

  /** Returns the reason code of CONNACK, and disconnects. */
  private int logIn(String clientId, String password) throws Exception {
    try (LoginClient client = createClient(clientId)) {
      return client.connect(clientId, password, null);
    }
  }

  private LoginClient connectDevice(String clientId, String willTopic) throws Exception {
    LoginClient client = createClient(clientId);
    assertThat(client.connect(clientId, PASSWORD_PREFIX + clientId, willTopic)).isZero();
    return client;
  }

  private LoginClient connectAdministrator(String clientId) throws Exception {
    LoginClient client = createClient(clientId);
    assertThat(client.connect("admin", CLUSTER.getCredentials().adminPassword(), null)).isZero();
    return client;
  }

  private static MqttClient createPahoClient(String clientId) throws MqttException {
    return new MqttClient(
        "ssl://" + CLUSTER.getNode(GATEWAY_ID).getMqttAddress(), clientId, new MemoryPersistence());
  }

  /** {@code certificateName} may be null. */
  private static MqttConnectOptions createPahoOptions(String certificateName) throws IOException {
    Path directory = CLUSTER.getCredentials().getCertificateDirectory();
    MqttConnectOptions options = new MqttConnectOptions();
    options.setMqttVersion(MqttConnectOptions.MQTT_VERSION_3_1_1);
    options.setSocketFactory(
        (certificateName == null
                ? CLUSTER.getCredentials().createClientContext()
                : JdkTls.createClientContext(
                    CLUSTER.getCredentials().caFile(),
                    directory.resolve(certificateName + ".pem"),
                    directory.resolve(certificateName + ".key")))
            .getSocketFactory());
    return options;
  }
}
