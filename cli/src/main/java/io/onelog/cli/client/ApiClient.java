package io.onelog.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import io.onelog.server.http.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLEncoder;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * Calls the HTTP API. Every failure is a {@link CommandException}.
 *
 * <p>A request goes to the first server that accepts a connection. Only one that changes nothing is
 * repeated on another server after it has been sent.
 */
public final class ApiClient {
  private static final int CONNECT_TIMEOUT_MILLIS = 3000;
  private static final int HTTP_TEMPORARY_REDIRECT = 307;

  private final List<URI> servers;
  private final @Nullable String authorization;
  private final @Nullable SSLSocketFactory socketFactory;
  private final Duration timeout;
  private volatile int preferredIndex;

  ApiClient(
      List<URI> servers,
      @Nullable String authorization,
      @Nullable SSLSocketFactory socketFactory,
      Duration timeout) {
    this.servers = servers;
    this.authorization = authorization;
    this.socketFactory = socketFactory;
    this.timeout = timeout;
  }

  /** Throws unless a request body with a password may be sent to every server. */
  public void checkPasswordTransport() {
    checkPasswordTransport(servers);
  }

  static void checkPasswordTransport(List<URI> serverUris) {
    for (URI uri : serverUris) {
      if (uri.getScheme().equals("http") && !isLoopbackHost(uri.getHost())) {
        throw new CommandException(
            ExitCodes.USAGE,
            "refusing to send a password unencrypted to " + uri + "; use https:// or --ca-file");
      }
    }
  }

  private static boolean isLoopbackHost(String host) {
    try {
      return host.equals("localhost") || InetAddress.ofLiteral(host).isLoopbackAddress();
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  /** Replaces each {@code %s} of {@code pattern} with a percent-encoded value. */
  public static String formatPath(String pattern, Object... values) {
    return pattern.formatted(
        Stream.of(values)
            .map(value -> URLEncoder.encode(value.toString(), UTF_8).replace("+", "%20"))
            .toArray());
  }

  /** Sends a GET and decodes the response as {@code type}. */
  public <T> T fetchDocument(String path, Class<T> type) {
    return sendRequest("GET", path, null, type);
  }

  /** Sends {@code body}, if any, as JSON, and decodes the response as {@code type}. */
  public <T> T sendRequest(String method, String path, @Nullable Object body, Class<T> type) {
    return sendToServers(method, path, body, type, method.equals("GET"));
  }

  /** Sends a POST that changes nothing, and so may be repeated like a GET. */
  public <T> T sendQuery(String path, Object body, Class<T> type) {
    return sendToServers("POST", path, body, type, true);
  }

  private <T> T sendToServers(
      String method, String path, @Nullable Object body, Class<T> type, boolean isRepeatable) {
    List<String> failures = new ArrayList<>();
    for (int attempt = 0; attempt < servers.size(); attempt++) {
      int index = (preferredIndex + attempt) % servers.size();
      URI server = servers.get(index);
      boolean isSent = false;
      try {
        byte[] content = body == null ? new byte[0] : Json.MAPPER.writeValueAsBytes(body);
        HttpURLConnection connection = openConnection(server, method, path, content.length);
        isSent = true;
        byte[] response = exchangeBodies(connection, content);
        preferredIndex = index;
        if (connection.getResponseCode() == HTTP_TEMPORARY_REDIRECT) {
          // A gateway has done nothing, and names a node that may.
          isSent = false;
          server = parseRedirect(server, connection.getHeaderField("Location"));
          connection = openConnection(server, method, path, content.length);
          isSent = true;
          response = exchangeBodies(connection, content);
        }
        return decodeResponse(server, connection.getResponseCode(), response, type);
      } catch (IOException e) {
        failures.add(server + " (" + describeFailure(server, e, isSent) + ")");
        if (isSent && !isRepeatable) {
          throw new CommandException(
              ExitCodes.UNAVAILABLE,
              "no response from " + failures.getLast() + "; the outcome is unknown");
        }
      }
    }
    throw new CommandException(
        ExitCodes.UNAVAILABLE, "cannot reach " + String.join(" or ", failures));
  }

  /** Credentials follow a redirect only where they are as well protected as to {@code server}. */
  private static URI parseRedirect(URI server, @Nullable String location) throws IOException {
    try {
      URI target = new URI(String.valueOf(location));
      if (server.getScheme().equals(target.getScheme())
          && target.getHost() != null
          && (target.getScheme().equals("https")
              || isLoopbackHost(target.getHost())
              || !isLoopbackHost(server.getHost()))) {
        return target;
      }
    } catch (URISyntaxException e) {
      throw new IOException("malformed redirect to " + location, e);
    }
    throw new IOException("refusing the redirect to " + location);
  }

  private HttpURLConnection openConnection(URI server, String method, String path, int contentBytes)
      throws IOException {
    HttpURLConnection connection =
        (HttpURLConnection)
            URI.create(server.getScheme() + "://" + server.getRawAuthority() + path)
                .toURL()
                .openConnection();
    if (socketFactory != null && connection instanceof HttpsURLConnection secure) {
      secure.setSSLSocketFactory(socketFactory);
    }
    connection.setRequestMethod(method);
    connection.setInstanceFollowRedirects(false);
    connection.setConnectTimeout(CONNECT_TIMEOUT_MILLIS);
    connection.setReadTimeout((int) timeout.toMillis());
    if (authorization != null) {
      connection.setRequestProperty("Authorization", authorization);
    }
    if (!method.equals("GET")) {
      connection.setRequestProperty("Content-Type", "application/json");
      connection.setDoOutput(true);
      // In any other mode, HttpURLConnection silently repeats a request whose connection breaks.
      connection.setFixedLengthStreamingMode(contentBytes);
    }
    connection.connect();
    return connection;
  }

  private static byte[] exchangeBodies(HttpURLConnection connection, byte[] content)
      throws IOException {
    if (connection.getDoOutput()) {
      try (OutputStream output = connection.getOutputStream()) {
        output.write(content);
      }
    }
    boolean isError = connection.getResponseCode() >= HttpURLConnection.HTTP_BAD_REQUEST;
    try (InputStream input = isError ? connection.getErrorStream() : connection.getInputStream()) {
      return input == null ? new byte[0] : input.readAllBytes();
    }
  }

  private <T> T decodeResponse(URI server, int status, byte[] body, Class<T> type)
      throws IOException {
    try {
      if (status == HttpURLConnection.HTTP_OK) {
        // During a rolling upgrade a node may send fields that this version does not know.
        return Json.MAPPER
            .readerFor(type)
            .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .readValue(body);
      }
      // In streaming mode, HttpURLConnection discards the body of a response with status 401.
      String message =
          status == HttpURLConnection.HTTP_UNAUTHORIZED
              ? describeRefusedLogin()
              : Json.MAPPER.readTree(body).path("message").asText("HTTP status " + status);
      throw new CommandException(getExitCode(status), message);
    } catch (JsonProcessingException _) {
      throw new CommandException(
          ExitCodes.UNAVAILABLE,
          server + " answered with HTTP status " + status + ", but not as Onelog's API does");
    }
  }

  private String describeRefusedLogin() {
    return authorization == null
        ? "this path needs a user name and a password, or a user's certificate; use --user or ONELOG_CLI_USER"
        : "wrong user name, password or certificate";
  }

  private static int getExitCode(int status) {
    return switch (status) {
      case 400, 413 -> ExitCodes.USAGE;
      case 401, 403 -> ExitCodes.ACCESS_DENIED;
      case 404 -> ExitCodes.NOT_FOUND;
      case 429, 502, 503, 504 -> ExitCodes.UNAVAILABLE;
      default -> ExitCodes.FAILURE;
    };
  }

  private static String describeFailure(URI server, IOException failure, boolean isSent) {
    if (failure instanceof SSLException) {
      return "TLS failed: " + failure.getMessage() + "; check --ca-file and the scheme";
    }
    String reason =
        failure instanceof UnknownHostException
            ? "unknown host"
            : String.valueOf(failure.getMessage());
    return isSent && server.getScheme().equals("http")
        ? reason + "; if the node uses TLS, use https://"
        : reason;
  }
}
