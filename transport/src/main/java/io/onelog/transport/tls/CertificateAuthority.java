package io.onelog.transport.tls;

import io.onelog.core.net.PeerIdentity;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.DEROctetString;
import org.bouncycastle.asn1.DERUTF8String;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectKeyIdentifier;
import org.bouncycastle.cert.CertIOException;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX500NameUtil;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * Issues X.509 certificates (RFC 5280) for new P-256 keys. Only a node's certificate is valid for a
 * server, so a device cannot impersonate a broker. Thread-safe.
 */
public record CertificateAuthority(CertifiedKey signer) {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Pattern HOST_NAME = Pattern.compile("(\\*\\.)?[\\w-]+(\\.[\\w-]+)*");
  private static final int SERIAL_BITS = 127;
  private static final int MAX_COMMON_NAME_LENGTH = 64;

  /**
   * A client verifies the CA's signature in every full handshake, and a node does so for every
   * client certificate. The JDK verifies RSA much faster than ECDSA; see journal/22-tls.md.
   */
  private static final int AUTHORITY_RSA_BITS = 3072;

  /** The period in which a certificate is valid. */
  public record Validity(Instant notBefore, Instant notAfter) {
    private static final Duration CLOCK_SKEW = Duration.ofMinutes(5);

    /** Starts a few minutes ago, for peers whose clock is behind. */
    public static Validity startNow(Duration duration) {
      Instant now = Instant.now();
      return new Validity(now.minus(CLOCK_SKEW), now.plus(duration));
    }
  }

  /** Creates a self-signed authority that can issue end-entity certificates only. */
  public static CertificateAuthority create(String name, Validity validity)
      throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("RSA");
    generator.initialize(AUTHORITY_RSA_BITS);
    KeyPair keys = generator.generateKeyPair();
    X509Certificate certificate =
        signCertificate(
            new CertifiedKey(List.of(), keys.getPrivate()),
            name,
            keys.getPublic(),
            validity,
            List.of(
                createExtension(Extension.basicConstraints, true, new BasicConstraints(0)),
                createExtension(
                    Extension.keyUsage,
                    true,
                    new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign))));
    return new CertificateAuthority(new CertifiedKey(List.of(certificate), keys.getPrivate()));
  }

  /**
   * Issues a certificate for a new key. If the signer is an intermediate authority, its chain is
   * appended.
   *
   * @param hosts the DNS names and IP addresses under which clients reach a node
   */
  public CertifiedKey issueCertificate(
      PeerIdentity.Kind kind, String name, List<String> hosts, Validity validity)
      throws GeneralSecurityException {
    if (signer.getCertificate().getBasicConstraints() < 0) {
      throw new GeneralSecurityException(signer + " is not a certificate authority");
    }
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    KeyPair keys = generator.generateKeyPair();
    List<X509Certificate> chain = new ArrayList<>();
    chain.add(
        signCertificate(
            signer,
            kind.isNode() ? kind.name().toLowerCase(Locale.ROOT) + " " + name : name,
            keys.getPublic(),
            validity,
            createLeafExtensions(kind, name, hosts)));
    signer.chain().stream()
        .filter(link -> !link.getSubjectX500Principal().equals(link.getIssuerX500Principal()))
        .forEach(chain::add);
    return new CertifiedKey(List.copyOf(chain), keys.getPrivate());
  }

  List<Extension> createLeafExtensions(PeerIdentity.Kind kind, String name, List<String> hosts)
      throws GeneralSecurityException {
    List<GeneralName> names = new ArrayList<>();
    names.add(
        new GeneralName(
            GeneralName.uniformResourceIdentifier, CertificateIdentities.formatUrn(kind, name)));
    hosts.forEach(host -> names.add(parseHost(host)));
    KeyPurposeId[] purposes =
        kind.isNode()
            ? new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth}
            : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth};
    List<Extension> extensions = new ArrayList<>();
    extensions.add(createExtension(Extension.basicConstraints, true, new BasicConstraints(false)));
    extensions.add(
        createExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature)));
    extensions.add(
        createExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes)));
    extensions.add(
        createExtension(
            Extension.subjectAlternativeName,
            false,
            new GeneralNames(names.toArray(GeneralName[]::new))));
    SubjectKeyIdentifier issuerKey =
        SubjectKeyIdentifier.fromExtensions(
            new JcaX509CertificateHolder(signer.getCertificate()).getExtensions());
    if (issuerKey != null) {
      extensions.add(
          createExtension(
              Extension.authorityKeyIdentifier,
              false,
              new AuthorityKeyIdentifier(issuerKey.getKeyIdentifier())));
    }
    return extensions;
  }

  /** The certificate is self-signed if {@code signer} has an empty chain. */
  static X509Certificate signCertificate(
      CertifiedKey signer,
      String commonName,
      PublicKey subjectKey,
      Validity validity,
      List<Extension> extensions)
      throws GeneralSecurityException {
    X500Name subject = createName(commonName);
    X509v3CertificateBuilder builder =
        new JcaX509v3CertificateBuilder(
            signer.chain().isEmpty()
                ? subject
                : JcaX500NameUtil.getSubject(signer.getCertificate()),
            new BigInteger(SERIAL_BITS, RANDOM).setBit(0),
            Date.from(validity.notBefore()),
            Date.from(validity.notAfter()),
            subject,
            subjectKey);
    try {
      for (Extension extension : extensions) {
        builder.addExtension(extension);
      }
      builder.addExtension(
          Extension.subjectKeyIdentifier,
          false,
          new JcaX509ExtensionUtils().createSubjectKeyIdentifier(subjectKey));
      return new JcaX509CertificateConverter()
          .getCertificate(
              builder.build(
                  new JcaContentSignerBuilder(signer.getSignatureAlgorithm()).build(signer.key())));
    } catch (CertIOException | OperatorCreationException e) {
      throw new GeneralSecurityException(
          "cannot sign the certificate of " + subject + ": " + e.getMessage(), e);
    }
  }

  static Extension createExtension(
      ASN1ObjectIdentifier identifier, boolean isCritical, ASN1Encodable value)
      throws GeneralSecurityException {
    try {
      return Extension.create(identifier, isCritical, value);
    } catch (IOException e) {
      throw new GeneralSecurityException("cannot encode extension=" + identifier, e);
    }
  }

  private static GeneralName parseHost(String host) {
    try {
      return new GeneralName(
          GeneralName.iPAddress, new DEROctetString(InetAddress.ofLiteral(host).getAddress()));
    } catch (IllegalArgumentException e) {
      if (!HOST_NAME.matcher(host).matches()) {
        throw new IllegalArgumentException("host=" + host + " is no DNS name or IP address", e);
      }
      return new GeneralName(GeneralName.dNSName, host);
    }
  }

  /** The common name is for display, and is truncated to its limit. The URN has the whole name. */
  private static X500Name createName(String commonName) {
    int[] codePoints = commonName.codePoints().limit(MAX_COMMON_NAME_LENGTH).toArray();
    return new X500NameBuilder()
        .addRDN(BCStyle.CN, new DERUTF8String(new String(codePoints, 0, codePoints.length)))
        .build();
  }
}
