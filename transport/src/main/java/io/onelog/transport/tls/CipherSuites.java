package io.onelog.transport.tls;

import java.util.List;
import java.util.Set;

/**
 * The cipher suites of a listener, by their IANA names. BoringSSL always enables those of TLS 1.3.
 *
 * @param names in order of preference; empty for the default
 */
public record CipherSuites(List<String> names) {
  /** TLS 1.2 is limited to forward secrecy and authenticated encryption, as TLS 1.3 is. */
  public static final CipherSuites DEFAULT = new CipherSuites(List.of());

  /** BoringSSL skips a name that it does not know, so this lists those that use certificates. */
  static final List<String> TLS_1_2_NAMES =
      List.of(
          "TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256",
          "TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384",
          "TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256",
          "TLS_ECDHE_ECDSA_WITH_AES_128_CBC_SHA",
          "TLS_ECDHE_ECDSA_WITH_AES_256_CBC_SHA",
          "TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256",
          "TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384",
          "TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256",
          "TLS_ECDHE_RSA_WITH_AES_128_CBC_SHA256",
          "TLS_ECDHE_RSA_WITH_AES_128_CBC_SHA",
          "TLS_ECDHE_RSA_WITH_AES_256_CBC_SHA",
          "TLS_RSA_WITH_AES_128_GCM_SHA256",
          "TLS_RSA_WITH_AES_256_GCM_SHA384",
          "TLS_RSA_WITH_AES_128_CBC_SHA",
          "TLS_RSA_WITH_AES_256_CBC_SHA");

  private static final Set<String> TLS_1_3_NAMES =
      Set.of("TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384", "TLS_CHACHA20_POLY1305_SHA256");

  public CipherSuites {
    names = List.copyOf(names);
    for (String name : names) {
      if (!TLS_1_2_NAMES.contains(name) && !TLS_1_3_NAMES.contains(name)) {
        throw new IllegalArgumentException(
            "cipher suite '%s' is not supported; the suites of TLS 1.2 are %s"
                .formatted(name, String.join(", ", TLS_1_2_NAMES)));
      }
    }
  }

  /** Returns BoringSSL's cipher string, which is empty if only TLS 1.3 is allowed. */
  String formatTls12Ciphers() {
    return names.isEmpty()
        ? "ECDHE+AESGCM:ECDHE+CHACHA20"
        : String.join(":", names.stream().filter(TLS_1_2_NAMES::contains).toList());
  }
}
