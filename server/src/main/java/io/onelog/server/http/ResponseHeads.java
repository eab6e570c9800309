package io.onelog.server.http;

import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.time.Instant;
import java.util.Date;
import java.util.Map;

/** Creates the status line and header fields of responses. */
final class ResponseHeads {
  private static final Map<String, String> SECURITY_HEADERS =
      Map.of(
          "Content-Security-Policy",
          "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
              + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
              + " require-trusted-types-for 'script'; trusted-types 'none'",
          "X-Content-Type-Options",
          "nosniff",
          "Cross-Origin-Resource-Policy",
          "same-origin",
          "Cross-Origin-Opener-Policy",
          "same-origin",
          "Referrer-Policy",
          "same-origin",
          "Cache-Control",
          "no-store");

  private ResponseHeads() {}

  static HttpResponse createHead(ApiResponse response, boolean isKeepAlive) {
    HttpResponse head =
        new DefaultHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(response.status()));
    SECURITY_HEADERS.forEach(head.headers()::set);
    head.headers()
        .set("Date", Date.from(Instant.now()))
        .set("Content-Type", response.contentType())
        .set("Content-Length", response.body().length)
        .set("Connection", isKeepAlive ? "keep-alive" : "close");
    if (head.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
      head.headers().set("WWW-Authenticate", "Basic realm=\"onelog\", charset=\"UTF-8\"");
    }
    if (response.location() != null) {
      head.headers().set("Location", response.location());
    }
    return head;
  }
}
