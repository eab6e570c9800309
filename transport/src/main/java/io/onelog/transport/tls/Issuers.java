package io.onelog.transport.tls;

import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.BiPredicate;

/** Finds the authorities on which a verified chain depends. */
final class Issuers {
  private Issuers() {}

  /**
   * Returns the {@code authorities} that issued a certificate of {@code chain}, or all of them if
   * none did. Signatures are checked only if the names are ambiguous.
   */
  static List<X509Certificate> selectIssuers(
      List<X509Certificate> chain, List<X509Certificate> authorities) {
    List<X509Certificate> issuers = filterAuthorities(chain, authorities, Issuers::namesIssuer);
    if (issuers.size() > 1) {
      issuers = filterAuthorities(chain, issuers, Issuers::isSignedBy);
    }
    return issuers.isEmpty() ? authorities : issuers;
  }

  private static List<X509Certificate> filterAuthorities(
      List<X509Certificate> chain,
      List<X509Certificate> authorities,
      BiPredicate<X509Certificate, X509Certificate> condition) {
    return authorities.stream()
        .filter(authority -> chain.stream().anyMatch(link -> condition.test(link, authority)))
        .toList();
  }

  private static boolean namesIssuer(X509Certificate link, X509Certificate authority) {
    return link.getIssuerX500Principal().equals(authority.getSubjectX500Principal());
  }

  private static boolean isSignedBy(X509Certificate link, X509Certificate authority) {
    try {
      link.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException _) {
      return false;
    }
  }
}
