package io.onelog.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ApiClientTest {
  private final HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
  private final ApiClient client =
      new ApiClient(
          List.of(URI.create("http://127.0.0.1:" + server.getAddress().getPort())),
          null,
          null,
          Duration.ofMinutes(1));

  ApiClientTest() throws IOException {
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"POST", "PUT", "DELETE"})
  void shouldSendChangeOnceIfConnectionClosesBeforeResponse(String method) {
    AtomicInteger requestCount = new AtomicInteger();
    server.createContext(
        "/",
        exchange -> {
          requestCount.incrementAndGet();
          exchange.close();
        });

    assertThatThrownBy(() -> client.sendRequest(method, "/v1/sessions/d1", null, Object.class))
        .hasMessageContaining("the outcome is unknown");
    assertThat(requestCount).hasValue(1);
  }

  @Test
  void shouldReportRefusedLoginOfChange() {
    server.createContext("/", exchange -> exchange.sendResponseHeaders(401, -1));

    assertThatThrownBy(() -> client.sendRequest("DELETE", "/v1/sessions/d1", null, Object.class))
        .hasMessageContaining("user name")
        .extracting("exitCode")
        .isEqualTo(ExitCodes.ACCESS_DENIED);
  }
}
