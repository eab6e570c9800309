package io.onelog.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.net.HttpURLConnection;

/** A complete response. */
@SuppressWarnings("ArrayRecordComponent") // The body is written once and never compared.
public record ApiResponse(int status, String contentType, byte[] body) {
  static final String JSON_TYPE = "application/json";

  public static ApiResponse createText(int status, String text) {
    return new ApiResponse(status, "text/plain; charset=utf-8", text.getBytes(UTF_8));
  }

  public static ApiResponse createJson(int status, Object document) {
    try {
      return new ApiResponse(
          status, JSON_TYPE, (Json.MAPPER.writeValueAsString(document) + "\n").getBytes(UTF_8));
    } catch (JsonProcessingException e) {
      throw new IllegalStateException("cannot encode " + document.getClass() + " as JSON", e);
    }
  }

  /** Converts what a {@link Routes.Handler} returned. */
  static ApiResponse fromResult(Object result) {
    return result instanceof ApiResponse response
        ? response
        : createJson(HttpURLConnection.HTTP_OK, result);
  }
}
