package io.onelog.systemtests.fault.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.onelog.core.HostPort;
import io.onelog.systemtests.cluster.ClusterCredentials;
import io.onelog.systemtests.cluster.LocalCluster;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.common.security.scram.ScramLoginModule;

/** Creates the credentials of the load on a secured cluster, and configures clients with them. */
public final class ClusterSecurity {
  private static final String KAFKA_USER = "fault-test";

  private final ClusterCredentials credentials;
  private final List<HostPort> httpAddresses;
  private final SSLContext context;
  private final HttpClient httpClient;

  public ClusterSecurity(ClusterCredentials credentials, List<HostPort> httpAddresses)
      throws IOException {
    this.credentials = credentials;
    this.httpAddresses = httpAddresses;
    context = credentials.createClientContext();
    httpClient = HttpClient.newBuilder().sslContext(context).build();
  }

  static String getPassword(String name) {
    return "the-password-of-" + name;
  }

  List<HostPort> getHttpAddresses() {
    return httpAddresses;
  }

  /** Creates the Kafka user and the rules, and waits until every node has them. */
  void createUserAndRules() throws IOException, InterruptedException {
    submitChange("POST", "/v1/users/" + KAFKA_USER, Map.of("password", getPassword(KAFKA_USER)));
    List<Map<String, String>> rules = new ArrayList<>();
    for (String rule :
        List.of(
            "read group *",
            "read stream *",
            "write stream " + Load.COMMANDS,
            "manage stream " + AbandoningProbe.STREAM,
            "write transaction *",
            "write stream " + TransactionProbe.STREAM,
            "manage stream " + TransactionProbe.STREAM,
            "write stream " + StoppedGroupProbe.STREAM,
            "manage stream " + StoppedGroupProbe.STREAM)) {
      String[] words = rule.split(" ", -1);
      rules.add(
          Map.of(
              "subject", "user:" + KAFKA_USER,
              "operation", words[0],
              "resource", words[1],
              "name", words[2]));
    }
    rules.add(
        Map.of(
            "subject", "role:device",
            "operation", "read",
            "resource", "stream",
            "name", Load.READINGS,
            "key", "{client_id}"));
    rules.add(
        Map.of(
            "subject",
            "role:device",
            "operation",
            "write",
            "resource",
            "stream",
            "name",
            AbandoningProbe.STREAM));
    submitChange("POST", "/v1/rules/add", Map.of("rules", rules));
    String expected = fetchRules(httpAddresses.getFirst());
    for (HostPort address : httpAddresses) {
      await("the rules on " + address)
          .atMost(LocalCluster.TIMEOUT)
          .until(() -> fetchRules(address).equals(expected));
    }
  }

  /** Creates a stream that the Kafka user manages, and that each device uses under its own key. */
  void createDeviceStream(String stream, int shardCount, String template)
      throws IOException, InterruptedException {
    submitChange(
        "POST", "/v1/streams/" + stream, Map.of("shard_count", shardCount, "template", template));
    List<Map<String, String>> rules = new ArrayList<>();
    rules.add(
        Map.of(
            "subject",
            "user:" + KAFKA_USER,
            "operation",
            "manage",
            "resource",
            "stream",
            "name",
            stream));
    for (String operation : List.of("read", "write")) {
      rules.add(
          Map.of(
              "subject",
              "role:device",
              "operation",
              operation,
              "resource",
              "stream",
              "name",
              stream,
              "key",
              "{client_id}"));
    }
    submitChange("POST", "/v1/rules/add", Map.of("rules", rules));
  }

  void createDevice(String id) throws IOException, InterruptedException {
    submitChange("PUT", "/v1/devices/" + id + "/password", Map.of("password", getPassword(id)));
  }

  /** Returns the settings of a Java client that authenticates with the SASL {@code mechanism}. */
  Map<String, Object> getKafkaProperties(String mechanism) {
    Class<?> module = mechanism.equals("PLAIN") ? PlainLoginModule.class : ScramLoginModule.class;
    return Map.of(
        "security.protocol",
        "SASL_SSL",
        "ssl.truststore.type",
        "PEM",
        "ssl.truststore.location",
        credentials.caFile().toString(),
        "sasl.mechanism",
        mechanism,
        "sasl.jaas.config",
        "%s required username=\"%s\" password=\"%s\";"
            .formatted(module.getName(), KAFKA_USER, getPassword(KAFKA_USER)));
  }

  /** Returns options that each start with a space. */
  String getKcatOptions() {
    return (" -X security.protocol=SASL_SSL -X ssl.ca.location=%s -X sasl.mechanism=SCRAM-SHA-512"
            + " -X sasl.username=%s -X sasl.password=%s")
        .formatted(credentials.caFile(), KAFKA_USER, getPassword(KAFKA_USER));
  }

  /** Completes a handshake with {@code peer} over the connected {@code socket}. */
  Socket startTls(Socket socket, HostPort peer) throws IOException {
    SSLSocket tlsSocket =
        (SSLSocket) context.getSocketFactory().createSocket(socket, peer.host(), peer.port(), true);
    SSLParameters parameters = tlsSocket.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    tlsSocket.setSSLParameters(parameters);
    tlsSocket.startHandshake();
    return tlsSocket;
  }

  /**
   * Sends a request as the administrator, and follows a gateway's redirect. A null {@code body} is
   * omitted.
   */
  HttpResponse<String> sendRequest(
      HostPort address, String method, String path, Object body, Duration timeout)
      throws IOException, InterruptedException {
    HttpResponse<String> response =
        sendToUri(URI.create("https://" + address + path), method, body, timeout);
    Optional<String> location = response.headers().firstValue("Location");
    return location.isEmpty()
        ? response
        : sendToUri(URI.create(location.get()), method, body, timeout);
  }

  private HttpResponse<String> sendToUri(URI uri, String method, Object body, Duration timeout)
      throws IOException, InterruptedException {
    byte[] login = (credentials.adminUser() + ":" + credentials.adminPassword()).getBytes(UTF_8);
    return httpClient.send(
        HttpRequest.newBuilder(uri)
            .timeout(timeout)
            .header("Authorization", "Basic " + Base64.getEncoder().encodeToString(login))
            .header("Content-Type", "application/json")
            .method(
                method,
                body == null
                    ? HttpRequest.BodyPublishers.noBody()
                    : HttpRequest.BodyPublishers.ofString(
                        new ObjectMapper().writeValueAsString(body)))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private void submitChange(String method, String path, Object body)
      throws IOException, InterruptedException {
    HttpResponse<String> response =
        sendRequest(httpAddresses.getFirst(), method, path, body, LocalCluster.TIMEOUT);
    assertThat(response.statusCode())
        .as("status of %s %s: %s", method, path, response.body())
        .isEqualTo(HttpURLConnection.HTTP_OK);
  }

  private String fetchRules(HostPort address) throws IOException, InterruptedException {
    return sendRequest(address, "GET", "/v1/rules", null, LocalCluster.TIMEOUT).body();
  }
}
