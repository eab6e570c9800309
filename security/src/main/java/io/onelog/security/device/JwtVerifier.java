package io.onelog.security.device;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jwt.JWTClaimNames;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.onelog.core.time.ClusterClock;
import io.onelog.security.device.JwtResult.Refused;
import java.text.ParseException;
import java.util.List;
import java.util.Map;

/**
 * Verifies tokens against one set of keys. Each key has exactly one algorithm, and a token's header
 * only selects among the keys: it can neither supply a key nor change how one is used.
 */
public final class JwtVerifier {
  /** The allowed difference between the issuer's clock and cluster time. */
  static final long CLOCK_SKEW_MS = 60_000;

  private static final long MAX_EPOCH_SECONDS = (Long.MAX_VALUE - CLOCK_SKEW_MS) / 1000;

  private static final int MAX_TOKEN_BYTES = 8192;

  private final JwtConfig config;
  private final JwtKeySet keySet;
  private final ClusterClock clock;

  JwtVerifier(JwtConfig config, JwtKeySet keySet, ClusterClock clock) {
    this.config = config;
    this.keySet = keySet;
    this.clock = clock;
  }

  /** Returns whether {@code password} starts like a JSON header in Base64, and has three parts. */
  public static boolean hasTokenSyntax(byte[] password) {
    int dotCount = 0;
    for (byte value : password) {
      dotCount += value == '.' ? 1 : 0;
    }
    return dotCount == 2
        && new String(password, ISO_8859_1).matches("(?s)e[yw][A-Za-z0-9_-]{15}.*");
  }

  /** Verifies the signature first, so that the claims of a forged token are never parsed. */
  public JwtResult verifyToken(byte[] token, String clientId) {
    if (token.length > MAX_TOKEN_BYTES) {
      return Refused.MALFORMED;
    }
    try {
      SignedJWT jwt = SignedJWT.parse(new String(token, ISO_8859_1));
      Refused refusal = Refused.UNKNOWN_KEY;
      for (JwtKeySet.Key key : keySet.keys()) {
        if (key.matchesHeader(jwt.getHeader())) {
          if (jwt.verify(key.verifier())) {
            return checkClaims(parseClaims(jwt), clientId, key);
          }
          refusal = Refused.BAD_SIGNATURE;
        }
      }
      return refusal;
    } catch (ParseException | JOSEException | RuntimeException _) {
      // The library reports some malformed headers with unchecked exceptions.
      return Refused.MALFORMED;
    }
  }

  /** Clamps the times, whose conversion to milliseconds would overflow in the library. */
  private static JWTClaimsSet parseClaims(SignedJWT jwt) throws ParseException {
    Map<String, Object> claims = JSONObjectUtils.parse(jwt.getPayload().toString());
    for (String name : List.of(JWTClaimNames.EXPIRATION_TIME, JWTClaimNames.NOT_BEFORE)) {
      if (claims.get(name) instanceof Number seconds) {
        claims.put(name, Math.clamp(seconds.longValue(), 0, MAX_EPOCH_SECONDS));
      }
    }
    return JWTClaimsSet.parse(claims);
  }

  @SuppressWarnings("JavaUtilDate") // The library's type for times.
  private JwtResult checkClaims(JWTClaimsSet claims, String clientId, JwtKeySet.Key key) {
    if (claims.getExpirationTime() == null
        || claims.getExpirationTime().getTime() <= clock.getEarliestMillis() - CLOCK_SKEW_MS
        || (claims.getNotBeforeTime() != null
            && claims.getNotBeforeTime().getTime() > clock.getLatestMillis() + CLOCK_SKEW_MS)) {
      return Refused.EXPIRED;
    }
    if (!config.issuer().equals(claims.getIssuer())) {
      return Refused.WRONG_ISSUER;
    }
    if (!claims.getAudience().contains(config.audience())) {
      return Refused.WRONG_AUDIENCE;
    }
    if (!clientId.equals(claims.getSubject())) {
      return Refused.WRONG_SUBJECT;
    }
    long expiryMs = claims.getExpirationTime().getTime();
    return new JwtResult.Accepted(expiryMs + CLOCK_SKEW_MS, key.thumbprint());
  }
}
