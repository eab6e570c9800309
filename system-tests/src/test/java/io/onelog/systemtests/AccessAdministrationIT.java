package io.onelog.systemtests;

import static io.onelog.systemtests.client.AccessClient.getPassword;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.AccessClient;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import io.onelog.transport.tls.JdkTls;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The roles of the HTTP API, {@code onelog user}, {@code onelog rule} and password recovery. */
class AccessAdministrationIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(0).enableSecurity();

  private static AccessClient access;

  @BeforeAll
  static void createUsers() throws Exception {
    access = new AccessClient(CLUSTER, CLUSTER.getCredentials().createClientContext());
    access.createUser("operator", "viewer");
    access.createUser("prometheus", "metrics");
  }

  @Test
  void shouldAnswerEachRoleWithItsStatus() throws Exception {
    // Without credentials, with a wrong password, as the scraper, and as the viewer.
    String expected =
        """
        GET /health/live 200 200 200 200
        GET /health/ready 200 200 200 200
        GET /health/writable 200 200 200 200
        GET /metrics 401 401 200 200
        GET /v1/cluster 401 401 403 200
        GET /v1/users 401 401 403 403
        GET /v1/rules 401 401 403 403
        POST /v1/users/mallory 401 401 403 403
        PUT /v1/users/operator 401 401 403 403
        DELETE /v1/users/admin 401 401 403 403
        POST /v1/rules/add 401 401 403 403
        POST /v1/rules/remove 401 401 403 403
        """;
    List<String> logins =
        Arrays.asList(
            null,
            "admin:" + getPassword("operator"),
            formatLogin("prometheus"),
            formatLogin("operator"));
    for (String line : expected.lines().toList()) {
      String[] fields = line.split(" ", 3);
      StringBuilder actual = new StringBuilder(fields[0] + " " + fields[1]);
      for (String login : logins) {
        actual.append(' ').append(fetchStatus(login, fields[0], fields[1]));
      }
      assertThat(actual).hasToString(line);
    }
  }

  @Test
  void shouldShowExactlyTheResourcesThatUserMayDescribe() throws Exception {
    access.createUser("reader");
    access.addRules("user:reader", "stream:readings", "read");
    access.addRules("user:reader", "group:own", "describe");
    access.addRules("user:reader", "transaction:own", "describe");
    access.awaitPropagation();
    String login = formatLogin("reader");
    String expected =
        """
        /v1/streams/readings 200
        /v1/streams/commands 403
        /v1/streams/absent 403
        /v1/groups 200
        /v1/groups/own 404
        /v1/groups/other 403
        /v1/transactions 200
        /v1/transactions/own 404
        /v1/transactions/other 403
        /v1/shards 403
        """;

    for (String line : expected.lines().toList()) {
      String path = line.split(" ")[0];
      assertThat(path + " " + fetchStatus(login, "GET", path)).isEqualTo(line);
    }
    assertThat(access.sendRequest(CLUSTER.getNode(0), login, "GET", "/v1/streams", null).body())
        .contains("\"readings\"")
        .doesNotContain("commands");
  }

  /** A proxy on the node's host makes a remote client's request arrive from loopback. */
  @Test
  void shouldGrantStopLeaseOnlyToProcessOnSameHost() throws Exception {
    ClusterNode node = CLUSTER.getNode(0);
    for (String query :
        List.of("", "?proof=/etc/passwd", "?proof=/tmp/onelog-stop-lease.0123456789abcdef")) {
      assertThat(fetchStatus(null, "POST", "/health/stop-lease" + query)).isEqualTo(403);
    }
    assertThat(fetchMembership()).containsPattern("\"stop_leases\": ?\\[ ?]");

    Path hook =
        Path.of(System.getProperty("basedir"))
            .resolveSibling("deploy/helm/onelog/files/wait-until-stoppable.sh");
    try {
      Program.run("bash %s https://%s".formatted(hook, node.getHttpAddress()));
      assertThat(fetchMembership()).containsPattern("\"stop_leases\": ?\\[ ?0 ?]");
    } finally {
      fetchStatus(access.getAdminLogin(), "DELETE", "/v1/nodes/0/stop-lease");
    }
  }

  @Test
  void shouldManageUsersAndRulesFromTheCommandLine() throws Exception {
    Program.run(
        formatCommand("user create billing --roles metrics --new-password-file -"),
        getPassword("billing"));
    Program.run(formatCommand("rule add user:billing read stream:readings group:billing-*"));
    Program.run(formatCommand("rule remove user:billing read group:billing-*"));
    access.awaitPropagation();

    assertThat(Program.run(formatCommand("rule list user:billing")))
        .map(line -> line.replaceAll(" +", " "))
        .containsExactly("SUBJECT OPERATION RESOURCE KEY", "user:billing read stream:readings -");
    assertThat(Program.run(formatCommand("rule check device:d1 publish devices/d1/readings")))
        .containsExactly("allowed (stream:readings)");
    assertThat(fetchStatus(formatLogin("billing"), "GET", "/metrics")).isEqualTo(200);

    Program.run(formatCommand("user delete billing"));
    access.awaitPropagation();
    assertThat(fetchStatus(formatLogin("billing"), "GET", "/metrics")).isEqualTo(401);
    assertThat(fetchStatus(access.getAdminLogin(), "DELETE", "/v1/users/admin")).isEqualTo(409);
  }

  @Test
  void shouldAuthenticateUserByCertificate() throws Exception {
    Path directory = CLUSTER.getCredentials().getCertificateDirectory();
    Program.run(System.getProperty("onelog.launcher") + " tls issue user probe --dir " + directory);
    AccessClient probe =
        new AccessClient(
            CLUSTER,
            JdkTls.createClientContext(
                CLUSTER.getCredentials().caFile(),
                directory.resolve("user-probe.pem"),
                directory.resolve("user-probe.key")));
    access.createUser("probe", "metrics");
    assertThat(probe.sendRequest(CLUSTER.getNode(1), null, "GET", "/metrics", null).statusCode())
        .isEqualTo(401);

    access.submitChange("PUT", "/v1/users/probe", Map.of("certificate", true));

    assertThat(probe.sendRequest(CLUSTER.getNode(1), null, "GET", "/metrics", null).statusCode())
        .isEqualTo(200);
  }

  @Test
  void shouldResetLostPasswordOnlyAtStartThatAsksForIt() throws Exception {
    ClusterNode node = CLUSTER.getNode(1);
    String lostLogin = "admin:" + getPassword("admin");
    access.sendRequest(
        node,
        access.getAdminLogin(),
        "PUT",
        "/v1/users/admin",
        Map.of("password", getPassword("admin")));

    node.kill();
    node.restart();
    awaitStatus(lostLogin, 200);
    assertThat(fetchFinalStatus(access.getAdminLogin())).isEqualTo(401);

    node.kill();
    node.setCommandPrefix(List.of("env", "ONELOG_SECURITY_RESET_ADMIN_PASSWORD=true"));
    node.restart();
    awaitStatus(access.getAdminLogin(), 200);
    assertThat(fetchFinalStatus(lostLogin)).isEqualTo(401);
    assertThat(fetchStatus(formatLogin("operator"), "GET", "/v1/cluster")).isEqualTo(200);
    access.awaitPropagation();
  }

  @Test
  void shouldNeitherStoreNorLogNorEchoPasswords() throws Exception {
    String password = getPassword("operator");
    for (Object body :
        List.of(
            Map.of("password", password, "roles", List.of("not a role")),
            Map.of("password", password.repeat(20)),
            Map.of("password", List.of(password)),
            Map.of("certificate", password))) {
      HttpResponse<String> response =
          access.sendRequest(
              CLUSTER.getNode(0), access.getAdminLogin(), "POST", "/v1/users/u", body);
      assertThat(response.statusCode()).isEqualTo(400);
      assertThat(response.body()).doesNotContain(password);
    }
    assertThat(fetchStatus(password + ":" + password, "GET", "/metrics")).isEqualTo(401);

    StringBuilder stored =
        new StringBuilder(Files.readString(CLUSTER.getDirectory().resolve("node-0.log")));
    try (Stream<Path> paths =
        Files.walk(CLUSTER.getNode(0).getDataDirectory().resolve("controller"))) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        stored.append(Files.readString(file, ISO_8859_1));
      }
    }
    assertThat(stored.indexOf("prometheus")).isNotNegative();
    assertThat(stored.indexOf(password)).isNegative();
    assertThat(stored.indexOf(CLUSTER.getCredentials().adminPassword())).isNegative();
  }

  @Test
  void shouldLogEveryChangeWithItsAuthor() throws Exception {
    ClusterNode node = CLUSTER.getNode(0);
    String login = access.getAdminLogin();
    String password = getPassword("audited-device");
    int revocationCount = 50;
    access.sendRequest(node, login, "POST", "/v1/streams/audited", Map.of("shard_count", 1));
    access.sendRequest(node, login, "PUT", "/v1/balancing", Map.of("enabled", true));
    access.sendRequest(
        node,
        login,
        "POST",
        "/v1/devices/import",
        Map.of("devices", List.of(Map.of("client_id", "audited", "password", password))));
    access.sendRequest(node, login, "POST", "/v1/streams/audited/read", Map.of());
    access.sendRequest(node, formatLogin("operator"), "DELETE", "/v1/streams/audited", null);
    for (int index = 0; index < revocationCount; index++) {
      access.sendRequest(node, login, "PUT", "/v1/devices/d%0A" + index + "/revocation", null);
    }
    access.sendRequest(node, login, "DELETE", "/v1/streams/audited", null);

    Path logFile = CLUSTER.getDirectory().resolve("node-0.log");
    await().until(() -> Files.readString(logFile).contains("'admin' applied DELETE /v1/streams/"));
    assertThat(Files.readAllLines(logFile))
        .filteredOn(line -> line.contains("User 'admin' applied PUT /v1/devices/d%0A"))
        .hasSize(revocationCount);
    assertThat(Files.readString(logFile))
        .contains(
            "User 'admin' applied POST /v1/streams/audited: ",
            "User 'admin' applied PUT /v1/balancing: ",
            "User 'admin' applied POST /v1/devices/import: 1 passwords")
        .doesNotContain(password, "/audited/read", "User 'operator'");
  }

  @Test
  void shouldAnswerProbeWhileOneAddressHoldsAllConnections() throws Exception {
    ClusterNode node = CLUSTER.getNode(2);
    List<Socket> sockets = new ArrayList<>();
    try {
      // An earlier connection's idle timeout can free a slot, so that a probe needs no eviction.
      double evictionCount = 0;
      for (int round = 0; round < 10 && evictionCount == 0; round++) {
        // A new client has no pooled connection.
        AccessClient probe =
            new AccessClient(CLUSTER, CLUSTER.getCredentials().createClientContext());
        connectUntilRefused(node, sockets);

        assertThat(probe.sendRequest(node, null, "GET", "/health/live", null).statusCode())
            .isEqualTo(200);
        evictionCount = node.fetchMetric("onelog_listener_refusals_total", "\"evicted\"");
      }
      assertThat(evictionCount).isPositive();
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private static void connectUntilRefused(ClusterNode node, List<Socket> sockets) throws Exception {
    InetAddress serverAddress = InetAddress.ofLiteral("127.0.0.1");
    InetAddress clientAddress = InetAddress.ofLiteral("127.0.0.2");
    int port = node.getHttpAddress().port();
    double refusalCount = node.fetchMetric("onelog_listener_refusals_total", "\"connections\"");
    await()
        .pollInterval(Duration.ofMillis(200))
        .until(
            () -> {
              for (int index = 0; index < 40; index++) {
                sockets.add(new Socket(serverAddress, port, clientAddress, 0));
              }
              return node.fetchMetric("onelog_listener_refusals_total", "\"connections\"")
                  > refusalCount;
            });
  }

  private static String formatLogin(String userName) {
    return userName + ":" + getPassword(userName);
  }

  private static String formatCommand(String arguments) {
    return "%s %s --server %s --ca-file %s --user admin --password-file %s"
        .formatted(
            System.getProperty("onelog.launcher"),
            arguments,
            CLUSTER.getNode(0).getHttpAddress(),
            CLUSTER.getCredentials().caFile(),
            CLUSTER.getDirectory().resolve("admin.password"));
  }

  private static int fetchStatus(String login, String method, String path)
      throws IOException, InterruptedException {
    return access.sendRequest(CLUSTER.getNode(1), login, method, path, null).statusCode();
  }

  /** Until a restarted node reaches the controller, it refuses a login with the retriable 503. */
  private static int fetchFinalStatus(String login) {
    return await()
        .atMost(LocalCluster.TIMEOUT)
        .until(() -> fetchStatus(login, "GET", "/v1/users"), status -> status != 503);
  }

  private static void awaitStatus(String login, int expected) {
    await()
        .atMost(LocalCluster.TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(() -> fetchStatus(login, "GET", "/v1/users") == expected);
  }

  private static String fetchMembership() throws Exception {
    return access
        .sendRequest(CLUSTER.getNode(0), access.getAdminLogin(), "GET", "/v1/membership", null)
        .body();
  }
}
