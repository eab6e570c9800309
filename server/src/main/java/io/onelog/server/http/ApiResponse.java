package io.onelog.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.net.HttpURLConnection;
import org.jspecify.annotations.Nullable;

/** A complete response. Only a redirect has a {@code location}. */
@SuppressWarnings("ArrayRecordComponent") // The body is written once and never compared.
public record ApiResponse(int status, String contentType, byte[] body, @Nullable String location) {
  static final String JSON_TYPE = "application/json";

  public ApiResponse(int status, String contentType, byte[] body) {
    this(status, contentType, body, null);
  }

  /** Makes the client repeat its request, with the same method and body, at {@code location}. */
  static ApiResponse createRedirect(String location) {
    return new ApiResponse(
        HttpResponseStatus.TEMPORARY_REDIRECT.code(),
        "text/plain; charset=utf-8",
        ("a gateway does not serve this request; repeat it at " + location + "\n").getBytes(UTF_8),
        location);
  }

  public static ApiResponse createText(int status, String text) {
    return new ApiResponse(status, "text/plain; charset=utf-8", text.getBytes(UTF_8));
  }

  public static ApiResponse createJson(int status, Object document) {
    try {
      ByteArrayBuilder body = new ByteArrayBuilder();
      Json.MAPPER.writeValue(new OutputStreamWriter(body, UTF_8), document);
      body.write('\n');
      return new ApiResponse(status, JSON_TYPE, body.toByteArray());
    } catch (IOException e) {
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
