package io.onelog.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.onelog.core.HostPort;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Serves a node's read-only HTTP endpoints. */
public final class HttpApi implements AutoCloseable {
  private static final String TEXT = "text/plain; charset=utf-8";

  /** Sources of the responses. They are called on HTTP threads and may block. */
  public record Sources(
      BooleanSupplier isReady,
      Supplier<String> prometheusMetrics,
      Supplier<ClusterStatus> clusterStatus) {}

  private record Response(int status, String contentType, String body) {}

  private final HttpServer server;
  private final Sources sources;

  public HttpApi(HostPort address, Sources sources) {
    this.sources = sources;
    try {
      server =
          HttpServer.create(
              new InetSocketAddress(address.host(), address.port()), 0, "/", this::handleRequest);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot listen on " + address + ": " + e.getMessage(), e);
    }
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  /** Returns a mapper for Onelog's JSON documents, whose names are in snake case. */
  public static ObjectMapper createJsonMapper() {
    return JsonMapper.builder()
        .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
        .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
        .build();
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      Response response =
          exchange.getRequestMethod().equals("GET")
              ? createResponse(exchange.getRequestURI().getPath())
              : new Response(HttpURLConnection.HTTP_BAD_METHOD, TEXT, "only GET is supported\n");
      byte[] body = response.body().getBytes(UTF_8);
      exchange.getResponseHeaders().set("Content-Type", response.contentType());
      exchange.sendResponseHeaders(response.status(), body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private Response createResponse(String path) throws IOException {
    return switch (path) {
      case "/health/live" -> new Response(HttpURLConnection.HTTP_OK, TEXT, "live\n");
      case "/health/ready" ->
          sources.isReady().getAsBoolean()
              ? new Response(HttpURLConnection.HTTP_OK, TEXT, "ready\n")
              : new Response(HttpURLConnection.HTTP_UNAVAILABLE, TEXT, "not ready\n");
      case "/metrics" ->
          new Response(
              HttpURLConnection.HTTP_OK,
              "text/plain; version=0.0.4; charset=utf-8",
              sources.prometheusMetrics().get());
      case "/v1/cluster" ->
          new Response(
              HttpURLConnection.HTTP_OK,
              "application/json",
              createJsonMapper().writeValueAsString(sources.clusterStatus().get()) + "\n");
      default ->
          new Response(
              HttpURLConnection.HTTP_NOT_FOUND,
              TEXT,
              "paths: /health/live /health/ready /metrics /v1/cluster\n");
    };
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
