package io.onelog.server.http;

import io.onelog.server.config.HttpConfig;
import io.onelog.server.http.ApiException.Code;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * The bearer tokens of console logins, which spare a browser from keeping the password. They exist
 * only in this node's memory. Thread-safe.
 */
public final class Logins {
  private static final int TOKEN_BYTES = 32;

  /** The caller behind a token. */
  private record Login(String token, Caller caller, long startNanos) implements ForwardingCaller {}

  private final SequencedMap<String, Login> logins = new LinkedHashMap<>();
  private final HttpConfig config;
  private final LongSupplier monotonicNanos;

  public Logins(HttpConfig config, LongSupplier monotonicNanos) {
    this.config = config;
    this.monotonicNanos = monotonicNanos;
  }

  /**
   * Returns a token for {@code caller}. Above the limit, the user with the most logins loses its
   * oldest, so one user cannot end the logins of another.
   */
  public synchronized String createToken(Caller caller) {
    if (caller instanceof Login login) {
      // A token cannot be exchanged for one that expires later.
      return login.token();
    }
    byte[] bytes = new byte[TOKEN_BYTES];
    new SecureRandom().nextBytes(bytes);
    String token = Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    logins.put(token, new Login(token, caller, monotonicNanos.getAsLong()));
    if (logins.size() > config.maxLogins()) {
      evictLogin(caller.getName());
    }
    return token;
  }

  /** In a tie, {@code requesterName} loses an earlier login if it has one. */
  private void evictLogin(String requesterName) {
    Map<String, Long> counts =
        logins.values().stream()
            .collect(Collectors.groupingBy(Login::getName, Collectors.counting()));
    long maxCount = Collections.max(counts.values());
    boolean isRequesterLargest = maxCount > 1 && counts.getOrDefault(requesterName, 0L) == maxCount;
    logins.values().stream()
        .filter(login -> counts.getOrDefault(login.getName(), 0L) == maxCount)
        .filter(login -> !isRequesterLargest || login.getName().equals(requesterName))
        .findFirst()
        .ifPresent(login -> logins.remove(login.token()));
  }

  /** Invalidates the token with which {@code caller} authenticated, if there is one. */
  public synchronized void revokeToken(Caller caller) {
    if (caller instanceof Login login) {
      logins.remove(login.token());
    }
  }

  synchronized Caller authenticateToken(String token) {
    Login login = logins.get(token);
    if (login == null
        || monotonicNanos.getAsLong() - login.startNanos() > config.loginTimeout().toNanos()
        || !login.isValid()) {
      logins.remove(token);
      throw new ApiException(Code.UNAUTHENTICATED, "the login has expired; log in again");
    }
    return login;
  }
}
