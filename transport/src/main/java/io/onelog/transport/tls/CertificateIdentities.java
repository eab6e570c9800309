package io.onelog.transport.tls;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.core.net.PeerIdentity;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import javax.naming.NamingException;
import javax.naming.directory.Attribute;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;

/**
 * Maps certificates to identities. The subject alternative name {@code urn:onelog:KIND:NAME}, whose
 * name is percent-encoded, gives both. Without it, the name is the subject's common name, and the
 * kind is the listener's default, which is never a node.
 */
public final class CertificateIdentities {
  static final int URI_NAME_TYPE = 6;

  private static final String URN_PREFIX = "urn:onelog:";

  private CertificateIdentities() {}

  public static String formatUrn(PeerIdentity.Kind kind, String name) {
    return getPrefix(kind) + URLEncoder.encode(name, UTF_8).replace("+", "%20");
  }

  /** Throws if {@code certificate} names no identity, or more than one. */
  public static PeerIdentity readIdentity(
      X509Certificate certificate, PeerIdentity.Kind defaultKind) throws CertificateException {
    List<String> urns = listUrns(certificate);
    long notBeforeMillis = certificate.getNotBefore().toInstant().toEpochMilli();
    if (urns.isEmpty()) {
      return new PeerIdentity(defaultKind, readCommonName(certificate), notBeforeMillis);
    }
    for (PeerIdentity.Kind kind : PeerIdentity.Kind.values()) {
      String prefix = getPrefix(kind);
      String urn = urns.getFirst();
      if (urns.size() == 1 && urn.startsWith(prefix) && urn.length() > prefix.length()) {
        return new PeerIdentity(kind, decodeName(urn.substring(prefix.length())), notBeforeMillis);
      }
    }
    throw new CertificateException("expected one URN urn:onelog:device|user|node|gateway:NAME");
  }

  private static String getPrefix(PeerIdentity.Kind kind) {
    return URN_PREFIX + kind.name().toLowerCase(Locale.ROOT) + ":";
  }

  private static String decodeName(String encoded) throws CertificateException {
    try {
      return URLDecoder.decode(encoded.replace("+", "%2B"), UTF_8);
    } catch (IllegalArgumentException e) {
      throw new CertificateException("the URN has an invalid percent-encoding", e);
    }
  }

  private static List<String> listUrns(X509Certificate certificate) throws CertificateException {
    Collection<List<?>> names = certificate.getSubjectAlternativeNames();
    return names == null
        ? List.of()
        : names.stream()
            .filter(name -> name.getFirst().equals(URI_NAME_TYPE))
            .map(name -> name.get(1).toString())
            .filter(uri -> uri.startsWith(URN_PREFIX))
            .toList();
  }

  private static String readCommonName(X509Certificate certificate) throws CertificateException {
    List<Object> values = new ArrayList<>();
    try {
      for (Rdn part : new LdapName(certificate.getSubjectX500Principal().getName()).getRdns()) {
        Attribute attribute = part.toAttributes().get("CN");
        for (int index = 0; attribute != null && index < attribute.size(); index++) {
          values.add(attribute.get(index));
        }
      }
    } catch (NamingException e) {
      throw new CertificateException("the subject is malformed", e);
    }
    if (values.size() == 1 && values.getFirst() instanceof String name && !name.isEmpty()) {
      return name;
    }
    throw new CertificateException("expected an Onelog URN or exactly one common name");
  }
}
