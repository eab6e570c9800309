package io.onelog.server.config;

import java.time.Duration;

/**
 * The limits of the HTTP listener.
 *
 * @param maxBufferedBodyBytes the sum of the request bodies in memory; administrators have another
 *     {@code maxBodyBytes}. When it is full, a user's first body replaces uploads that are over 2 s
 *     old.
 * @param requestTimeout the time for a client to send a whole request, the TLS handshake included
 * @param handlerTimeout the time that a handler waits for each call onto the main loop
 * @param responseTimeout the time from the end of a request to the end of its response
 * @param loginTimeout the lifetime of a console login
 */
public record HttpConfig(
    int maxConnections,
    int maxHeaderBytes,
    int maxBodyBytes,
    int maxBufferedBodyBytes,
    Duration requestTimeout,
    Duration handlerTimeout,
    Duration responseTimeout,
    Duration loginTimeout,
    int maxLogins) {
  public static final HttpConfig DEFAULT =
      new HttpConfig(
          256,
          64 << 10,
          4 << 20,
          16 << 20,
          Duration.ofSeconds(10),
          Duration.ofSeconds(30),
          Duration.ofSeconds(120),
          Duration.ofHours(12),
          1024);
}
