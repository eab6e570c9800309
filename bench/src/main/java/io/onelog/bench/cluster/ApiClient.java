package io.onelog.bench.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.onelog.bench.security.DeviceTls;
import io.onelog.bench.workload.Credentials;
import io.onelog.transport.tls.JdkTls;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Base64;

/** A client of the nodes' HTTP API. Thread-safe. */
public final class ApiClient implements AutoCloseable {
  private final Credentials credentials;
  private final Duration timeout;
  private final HttpClient client;

  /** {@code timeout} bounds each request. */
  public ApiClient(Credentials credentials, Duration timeout) throws IOException {
    this.credentials = credentials;
    this.timeout = timeout;
    HttpClient.Builder builder = HttpClient.newBuilder();
    if (credentials.caPem() != null) {
      builder.sslContext(
          JdkTls.createContext(
              null, JdkTls.createTrustManager(DeviceTls.parseAuthorities(credentials))));
    }
    client = builder.build();
  }

  /** Returns an authenticated request for {@code path} on the listener at {@code address}. */
  public HttpRequest.Builder createRequest(String address, String path) {
    String scheme = credentials.caPem() == null ? "http://" : "https://";
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(scheme + address + path)).timeout(timeout);
    Credentials.User user = credentials.user();
    if (user != null) {
      byte[] login = (user.name() + ":" + user.password()).getBytes(UTF_8);
      request.header("Authorization", "Basic " + Base64.getEncoder().encodeToString(login));
    }
    return request;
  }

  /** Returns the response, whatever its status. */
  public HttpResponse<String> sendRequest(HttpRequest request)
      throws IOException, InterruptedException {
    try {
      return client.send(request, HttpResponse.BodyHandlers.ofString());
    } catch (IOException e) {
      throw new IOException("cannot reach " + request.uri() + ": " + e, e);
    }
  }

  public MetricValues fetchMetrics(String address) throws IOException, InterruptedException {
    return MetricValues.parse(fetchResource(address, "/metrics"));
  }

  public ClusterState fetchClusterState(String address) throws IOException, InterruptedException {
    return ClusterState.parse(new ObjectMapper().readTree(fetchResource(address, "/v1/cluster")));
  }

  /** Returns whether the node answers, and reports that every shard accepts writes. */
  public boolean isWritable(String address) throws InterruptedException {
    try {
      int status = sendRequest(createRequest(address, "/health/writable").build()).statusCode();
      if (status != HttpURLConnection.HTTP_OK && status < HttpURLConnection.HTTP_INTERNAL_ERROR) {
        // Release 0.1.0 has this probe under another path.
        status = sendRequest(createRequest(address, "/health/ready").build()).statusCode();
      }
      return status == HttpURLConnection.HTTP_OK;
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns whether the node answers {@code /health/PROBE} with 200. */
  public boolean passesProbe(String address, String probe) throws InterruptedException {
    try {
      HttpRequest request = createRequest(address, "/health/" + probe).build();

      return sendRequest(request).statusCode() == HttpURLConnection.HTTP_OK;
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns whether every replica is in sync and every shard has its preferred leader. */
  public boolean isSettled(String address) throws IOException, InterruptedException {
    return new ObjectMapper()
        .readTree(fetchResource(address, "/v1/membership"))
        .required("pending_work")
        .isEmpty();
  }

  @Override
  public void close() {
    client.shutdownNow();
  }

  private String fetchResource(String address, String path)
      throws IOException, InterruptedException {
    HttpResponse<String> response = sendRequest(createRequest(address, path).build());
    if (response.statusCode() != HttpURLConnection.HTTP_OK) {
      throw new IOException(response.uri() + " answered " + response.statusCode());
    }
    return response.body();
  }
}
