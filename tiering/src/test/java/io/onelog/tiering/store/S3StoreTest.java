package io.onelog.tiering.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.onelog.core.object.ObjectStore;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Servers that differ from a general purpose bucket of Amazon's. */
class S3StoreTest {
  private static final int PAGE_KEY_COUNT = 700;
  private static final List<String> KEYS =
      IntStream.range(0, 2500)
          .mapToObj(index -> "streams/" + index % 2 + "/" + index)
          .sorted()
          .toList();

  private final HttpServer server;
  private final BlockingStore store;
  private volatile boolean isOrdered = true;
  private volatile boolean supportsStartAfter = true;

  S3StoreTest() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::handleRequest);
    server.start();
    store =
        new StoreLocation(
                URI.create("s3://history/root"),
                URI.create("http://127.0.0.1:" + server.getAddress().getPort()),
                "eu-central-1")
            .openBlockingStore(1, Duration.ofSeconds(60));
  }

  @BeforeAll
  static void setCredentials() {
    System.setProperty("aws.accessKeyId", "test");
    System.setProperty("aws.secretAccessKey", "test");
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @ParameterizedTest
  @CsvSource({"true,true", "false,true", "true,false", "false,false"})
  void shouldListInAscendingOrder(boolean isServerOrdered, boolean isStartAfterSupported)
      throws IOException {
    isOrdered = isServerOrdered;
    supportsStartAfter = isStartAfterSupported;

    assertThat(store.listKeys("streams/", "", 1)).containsExactly(KEYS.getFirst());
    assertThat(store.listKeys("streams/", KEYS.get(999), ObjectStore.MAX_KEY_COUNT))
        .isEqualTo(KEYS.subList(1000, 2000));
    assertThat(store.listKeys("streams/", "streams/0/~", 1)).containsExactly("streams/1/1");
    assertThat(store.listKeys("streams/1/99", "streams/1/995", 5))
        .containsExactly("streams/1/997", "streams/1/999");
  }

  @Test
  void shouldSendContentMd5WithDeletion() throws IOException {
    store.deleteObjects(KEYS.subList(0, 2));
  }

  @Test
  void shouldReportConflictAsIoException() {
    assertThatIOException().isThrownBy(() -> store.putObject("key", List.of(new byte[1]), false));
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    exchange.getRequestBody().readAllBytes();
    if (exchange.getRequestMethod().equals("GET")) {
      sendResponse(exchange, HttpURLConnection.HTTP_OK, formatListing(exchange.getRequestURI()));
    } else if (exchange.getRequestMethod().equals("PUT")) {
      sendResponse(exchange, HttpURLConnection.HTTP_CONFLICT, "<Error></Error>");
    } else if (exchange.getRequestHeaders().containsKey("Content-MD5")) {
      sendResponse(exchange, HttpURLConnection.HTTP_OK, "<DeleteResult></DeleteResult>");
    } else {
      sendResponse(exchange, HttpURLConnection.HTTP_BAD_REQUEST, "<Error></Error>");
    }
  }

  private String formatListing(URI request) {
    Map<String, String> query = new HashMap<>();
    for (String parameter : request.getQuery().split("&", -1)) {
      String[] parts = parameter.split("=", 2);
      query.put(parts[0], parts[parts.length - 1]);
    }
    String prefix = query.getOrDefault("prefix", "");
    String afterKey = supportsStartAfter ? query.getOrDefault("start-after", "") : "";
    List<String> elements =
        new ArrayList<>(
            KEYS.stream()
                .map(key -> "root/" + key)
                .filter(key -> key.startsWith(prefix) && key.compareTo(afterKey) > 0)
                .map(key -> formatElement(key, prefix, query.containsKey("delimiter")))
                .distinct()
                .toList());
    if (!isOrdered) {
      Collections.shuffle(elements, new Random(1));
    }
    int start = Integer.parseInt(query.getOrDefault("continuation-token", "0"));
    int end = Math.min(elements.size(), start + PAGE_KEY_COUNT);
    return "<ListBucketResult>"
        + (end < elements.size()
            ? "<NextContinuationToken>" + end + "</NextContinuationToken>"
            : "")
        + String.join("", elements.subList(start, end))
        + "</ListBucketResult>";
  }

  private static String formatElement(String key, String prefix, boolean hasDelimiter) {
    int index = hasDelimiter ? key.indexOf('/', prefix.length()) : -1;
    return index < 0
        ? "<Contents><Key>" + key + "</Key></Contents>"
        : "<CommonPrefixes><Prefix>" + key.substring(0, index + 1) + "</Prefix></CommonPrefixes>";
  }

  private static void sendResponse(HttpExchange exchange, int status, String body)
      throws IOException {
    try (exchange) {
      byte[] bytes = body.getBytes(UTF_8);
      exchange.sendResponseHeaders(status, bytes.length);
      exchange.getResponseBody().write(bytes);
    }
  }
}
