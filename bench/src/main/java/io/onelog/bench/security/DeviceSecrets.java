package io.onelog.bench.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.onelog.bench.workload.Credentials;
import io.onelog.bench.workload.RunPlan;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** Computes what a device sends in CONNECT, so that no process stores a secret per device. */
public final class DeviceSecrets {
  private static final String ALGORITHM = "HmacSHA256";
  private static final Duration TOKEN_LIFETIME = Duration.ofDays(1);

  private DeviceSecrets() {}

  /** Returns the login of {@code device}. The index after the last device is the subscriber. */
  public static Credentials.@Nullable User createLogin(RunPlan plan, int device) {
    Credentials credentials = plan.credentials();
    if (device == plan.workload().deviceCount()) {
      return credentials.user();
    }
    String clientId = plan.getDeviceId(device);
    return switch (credentials.deviceLogin()) {
      case NONE, CERTIFICATE -> null;
      case USER -> requireNonNull(credentials.user());
      case PASSWORD -> new Credentials.User(clientId, derivePassword(credentials, clientId));
      case JWT -> new Credentials.User(clientId, signToken(credentials, clientId));
    };
  }

  public static String derivePassword(Credentials credentials, String clientId) {
    return signText(credentials.deviceSecret().getBytes(UTF_8), clientId);
  }

  private static String signToken(Credentials credentials, String clientId) {
    String claims =
        "{\"iss\":\"%1$s\",\"aud\":\"%1$s\",\"sub\":\"%2$s\",\"exp\":%3$d}"
            .formatted(
                Credentials.JWT_PARTY,
                clientId,
                Instant.now().plus(TOKEN_LIFETIME).getEpochSecond());
    String body =
        encodeBase64("{\"alg\":\"HS256\",\"typ\":\"JWT\"}".getBytes(UTF_8))
            + "."
            + encodeBase64(claims.getBytes(UTF_8));
    return body + "." + signText(Base64.getUrlDecoder().decode(credentials.deviceSecret()), body);
  }

  private static String signText(byte[] key, String text) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(key, ALGORITHM));
      return encodeBase64(mac.doFinal(text.getBytes(UTF_8)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks " + ALGORITHM, e);
    }
  }

  private static String encodeBase64(byte[] bytes) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }
}
