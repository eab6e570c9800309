package io.onelog.transport.tls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.internal.tcnative.SessionTicketKey;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.LongStream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Derives the keys that encrypt session tickets, so that all nodes agree without communicating. A
 * key depends on the day and on what the listener trusts, so after a change of the authorities
 * every client makes one full handshake.
 */
final class TicketKeys {
  /** BoringSSL's fixed lifetime of a TLS 1.3 ticket. */
  static final Duration TICKET_LIFETIME = Duration.ofDays(2);

  /** How long after a full handshake BoringSSL renews TLS 1.3 tickets. */
  static final Duration MAX_SESSION_LIFETIME = Duration.ofDays(7);

  private static final String ALGORITHM = "HmacSHA384";
  private static final int PART_BYTES = 16;
  private static final byte[] PROCESS_SECRET = new byte[32];

  static {
    new SecureRandom().nextBytes(PROCESS_SECRET);
  }

  private final SecretKeySpec secret;
  private final String scope;

  TicketKeys(String listenerName, TlsSettings settings, TlsMaterial material) {
    String configured = material.ticketSecret();
    secret =
        new SecretKeySpec(
            configured == null ? PROCESS_SECRET : configured.getBytes(ISO_8859_1), ALGORITHM);
    scope =
        String.join(
            "\n",
            "onelog ticket key 1",
            listenerName,
            settings.clientCertificates().name(),
            Pem.formatCertificates(material.authorities()));
  }

  /** The first key encrypts. The next day's key is accepted for nodes whose clock is ahead. */
  SessionTicketKey[] deriveKeys(long epochDay) {
    return LongStream.of(0, 1, -1, -2)
        .mapToObj(offset -> deriveKey(epochDay + offset))
        .toArray(SessionTicketKey[]::new);
  }

  private SessionTicketKey deriveKey(long epochDay) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(secret);
      byte[] bytes = mac.doFinal((scope + "\n" + epochDay).getBytes(UTF_8));
      return new SessionTicketKey(
          Arrays.copyOfRange(bytes, 0, PART_BYTES),
          Arrays.copyOfRange(bytes, PART_BYTES, 2 * PART_BYTES),
          Arrays.copyOfRange(bytes, 2 * PART_BYTES, 3 * PART_BYTES));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks " + ALGORITHM, e);
    }
  }
}
