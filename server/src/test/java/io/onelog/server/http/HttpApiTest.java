package io.onelog.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.onelog.core.HostPort;
import io.onelog.server.config.HttpConfig;
import io.onelog.server.config.ListenerAddress;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpApiTest {
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(1);
  private static final int READ_TIMEOUT_MS = 20_000;
  private static final int MAX_HEADER_BYTES = 2048;
  private static final int MAX_BODY_BYTES = 1 << 20;
  private static final String GET = "GET /echo/first HTTP/1.1\r\n\r\n";
  private static final String POST = "POST /echo HTTP/1.1\r\nContent-Type: application/json\r\n";

  record Document(String text) {}

  private record NamedCaller(String name) implements Caller {
    @Override
    public String getName() {
      return name;
    }

    @Override
    public boolean isValid() {
      return true;
    }

    @Override
    public boolean isAllowed(Permission permission, String resource) {
      return name.equals("admin");
    }
  }

  private final CompletableFuture<String> blockedResult = new CompletableFuture<>();
  private final CompletableFuture<String> change = new CompletableFuture<>();
  private HostPort address;
  private HttpApi api;

  @BeforeEach
  void startServer() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new HostPort(socket.getInetAddress().getHostAddress(), socket.getLocalPort());
    }
    api = createServer(LONG_TIMEOUT, LONG_TIMEOUT);
  }

  @AfterEach
  void stopServer() {
    blockedResult.complete("");
    api.close();
  }

  @Test
  void shouldAnswerPipelinedRequestsInOrderAfterHalfClose() throws IOException {
    assertThat(
            sendRequests(
                GET + "HEAD /echo/second HTTP/1.1\r\n\r\nGET /missing HTTP/1.1\r\n\r\n" + GET))
        .containsSubsequence("200 OK", "first", "200 OK", "404 Not Found", "200 OK", "first")
        .doesNotContain("second");
  }

  @Test
  void shouldDiscardChangeWhoseClientHasClosedItsSocket() throws IOException {
    connectClient("DELETE /change HTTP/1.1\r\n\r\n").close();

    blockedResult.complete("admin");

    assertThat(change).failsWithin(SHORT_TIMEOUT.multipliedBy(2));
  }

  @Test
  void shouldApplyChangesWhoseClientHasOnlyEndedItsOutput() throws IOException {
    try (Socket client = connectClient("DELETE /change HTTP/1.1\r\n\r\n".repeat(2))) {
      client.shutdownOutput();

      blockedResult.complete("admin");

      assertThat(new String(client.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 200 OK")
          .containsSubsequence("true\nHTTP/1.1 200 OK", "false");
    }
  }

  @Test
  void shouldCloseConnectionAfterRequestWithoutKeepAlive() throws IOException {
    String responses = sendRequests(GET.repeat(10) + "GET /echo/last HTTP/1.0\r\n\r\n" + GET);

    assertThat(responses).endsWith("\"last\"\n");
  }

  @Test
  void shouldServeMoreSequentialRequestsThanPipeliningLimit() throws IOException {
    try (Socket client = connectClient("")) {
      BufferedReader responses =
          new BufferedReader(new InputStreamReader(client.getInputStream(), UTF_8));
      for (int count = 0; count < 300; count++) {
        client.getOutputStream().write(GET.getBytes(UTF_8));
        assertThat(responses.lines().anyMatch("\"first\""::equals)).isTrue();
      }
    }
  }

  @Test
  void shouldTransferLargeBodies() throws IOException {
    String body = "{\"text\":\"" + "x".repeat(MAX_BODY_BYTES / 2) + "\"}";

    assertThat(
            sendRequests(
                POST
                    + "Expect: 100-continue\r\nContent-Length: "
                    + body.length()
                    + "\r\n\r\n"
                    + body
                    + GET))
        .containsSubsequence("100 Continue", "200 OK", "x".repeat(MAX_BODY_BYTES / 2), "first");
  }

  @Test
  void shouldDeliverRefusalToClientThatSendsItsWholeBodyFirst() throws IOException {
    String body = GET.repeat(MAX_BODY_BYTES / 4);

    assertThat(sendRequests(POST + "Content-Length: " + body.length() + "\r\n\r\n" + body))
        .startsWith("HTTP/1.1 413")
        .doesNotContain("first");
  }

  @Test
  void shouldNotRequestBodyOfRefusedRequest() throws IOException {
    assertThat(sendRequests(POST + "Expect: 100-continue\r\nContent-Length: 9999999\r\n\r\n"))
        .startsWith("HTTP/1.1 413")
        .contains("Connection: close");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "invalid\r\n\r\n",
        "GET /echo/%zz HTTP/1.1\r\n\r\n",
        POST + "Content-Length: -1\r\n\r\n" + GET,
        POST + "Content-Length: 0\r\nContent-Length: 2\r\n\r\n" + GET,
        POST + "Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n" + GET,
        POST + "Transfer-Encoding: chunked\r\n\r\ninvalid\r\n" + GET
      })
  void shouldRefuseMalformedRequest(String request) throws IOException {
    assertThat(sendRequests(request))
        .startsWith("HTTP/1.1 400")
        .contains("invalid_request")
        .doesNotContain("first");
  }

  static Stream<String> listOversizedHeads() {
    String half = "x".repeat(MAX_HEADER_BYTES / 2);
    return Stream.of(
        "GET /echo/" + half + half + " HTTP/1.1\r\n",
        POST + "Field: " + half + half + "\r\n",
        "GET /echo/" + half + " HTTP/1.1\r\nField: " + half + "\r\n",
        POST + "a:\r\n".repeat(200));
  }

  @ParameterizedTest
  @MethodSource("listOversizedHeads")
  void shouldCloseConnectionWithOversizedHead(String head) throws IOException {
    assertThat(sendRequests(head + "\r\n")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "GET /ec", POST + "Content-Length: 9\r\n\r\n{"})
  void shouldCloseConnectionAtRequestTimeout(String incompleteRequest) throws IOException {
    api.close();
    api = createServer(SHORT_TIMEOUT, LONG_TIMEOUT);

    try (Socket client = connectClient(incompleteRequest)) {
      assertThat(client.getInputStream().readAllBytes()).isEmpty();
    }
  }

  @Test
  void shouldCloseConnectionAtResponseTimeout() throws IOException {
    api.close();
    api = createServer(LONG_TIMEOUT, SHORT_TIMEOUT);

    try (Socket client = connectClient("GET /blocked HTTP/1.1\r\n\r\n")) {
      assertThat(client.getInputStream().readAllBytes()).isEmpty();
    }
  }

  @Test
  void shouldRefuseConnectionAboveLimit() throws IOException {
    try (Socket first = connectClient(GET);
        Socket second = connectClient(GET)) {
      assertThat(first.getInputStream().read()).isPositive();
      assertThat(second.getInputStream().read()).isPositive();

      try (Socket third = connectClient("")) {
        assertThat(third.getInputStream().readAllBytes()).isEmpty();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"admin, 100 Continue", "guest, 503"})
  void shouldAdmitAdministratorsBodyButNotHoldersWhileBudgetIsFull(
      String userName, String expectedStatus) throws IOException {
    try (Socket first = announceLargeBody("guest")) {
      assertThat(readStatusLine(first)).contains("100 Continue");

      try (Socket second = announceLargeBody(userName)) {
        assertThat(readStatusLine(second)).contains(expectedStatus);
      }
    }
  }

  @Test
  void shouldCloseStalledUploadForAnotherUsersBody() throws IOException {
    try (Socket first = announceLargeBody("guest")) {
      assertThat(readStatusLine(first)).contains("100 Continue");

      try (Socket second = announceLargeBody("other")) {
        assertThat(readStatusLine(second)).contains("100 Continue");
      }
      assertThat(first.getInputStream().readAllBytes()).asString().doesNotContain("HTTP");
    }
  }

  @Test
  void shouldNameAddressThatIsInUse() {
    assertThatThrownBy(() -> createServer(LONG_TIMEOUT, LONG_TIMEOUT))
        .hasMessage("cannot listen on " + address + ": Address already in use");
  }

  private HttpApi createServer(Duration requestTimeout, Duration responseTimeout) {
    HttpConfig config =
        new HttpConfig(
            2,
            MAX_HEADER_BYTES,
            MAX_BODY_BYTES,
            MAX_BODY_BYTES,
            requestTimeout,
            LONG_TIMEOUT,
            responseTimeout,
            LONG_TIMEOUT,
            1);
    Routes routes = new Routes();
    routes.addRoute(
        "GET", "/echo/{text}", Permission.NONE, request -> request.getPathParameter("text"));
    routes.addRoute("GET", "/blocked", Permission.NONE, _ -> blockedResult.join());
    routes.addUnloggedRoute(
        "POST", "/echo", Permission.NONE, request -> request.readBody(Document.class));
    routes.addUnloggedRoute("POST", "/upload", Permission.AUTHENTICATED, _ -> "");
    routes.addUnloggedRoute(
        "DELETE", "/change", Permission.AUTHENTICATED, _ -> change.complete(""));
    return new HttpApi(
        new ListenerAddress(address, address),
        config,
        new HttpApi.Security(
            null,
            credentials ->
                new NamedCaller(
                    credentials.userName() == null ? blockedResult.join() : credentials.userName()),
            new Logins(config, System::nanoTime)),
        routes,
        new SimpleMeterRegistry());
  }

  private Socket announceLargeBody(String userName) throws IOException {
    String login = Base64.getEncoder().encodeToString((userName + ":password").getBytes(UTF_8));
    return connectClient(
        POST.replace("/echo", "/upload")
            + "Authorization: Basic %s\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n"
                .formatted(login, MAX_BODY_BYTES));
  }

  private static String readStatusLine(Socket client) throws IOException {
    return new BufferedReader(new InputStreamReader(client.getInputStream(), UTF_8)).readLine();
  }

  private Socket connectClient(String requests) throws IOException {
    Socket client = new Socket(address.host(), address.port());
    client.setSoTimeout(READ_TIMEOUT_MS);
    client.getOutputStream().write(requests.getBytes(UTF_8));
    return client;
  }

  private String sendRequests(String requests) throws IOException {
    try (Socket client = connectClient(requests)) {
      client.shutdownOutput();
      return new String(client.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
