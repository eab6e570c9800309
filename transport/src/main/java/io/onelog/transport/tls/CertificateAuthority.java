package io.onelog.transport.tls;

import static io.onelog.transport.tls.Der.encodeIdentifier;
import static io.onelog.transport.tls.Der.encodeInteger;
import static io.onelog.transport.tls.Der.encodeSequence;
import static io.onelog.transport.tls.Der.encodeValue;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.core.net.PeerIdentity;
import java.math.BigInteger;
import java.net.InetAddress;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.MessageDigest;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Issues X.509 certificates (RFC 5280) for new P-256 keys. Only a node's certificate is valid for a
 * server, so a device cannot impersonate a broker. Thread-safe.
 */
public record CertificateAuthority(CertifiedKey signer) {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Pattern HOST_NAME = Pattern.compile("(\\*\\.)?[\\w-]+(\\.[\\w-]+)*");
  private static final int SERIAL_BITS = 127;
  private static final int KEY_IDENTIFIER_BYTES = 20;
  private static final int MAX_COMMON_NAME_LENGTH = 64;
  private static final int DNS_NAME_TYPE = 2;
  private static final int IP_ADDRESS_TYPE = 7;

  /**
   * A client verifies the CA's signature in every full handshake, and a node does so for every
   * client certificate. The JDK verifies RSA much faster than ECDSA; see journal/22-tls.md.
   */
  private static final int AUTHORITY_RSA_BITS = 3072;

  private static final String COMMON_NAME = "550403";
  private static final String SUBJECT_KEY_IDENTIFIER = "551d0e";
  private static final String KEY_USAGE = "551d0f";
  private static final String SUBJECT_ALTERNATIVE_NAME = "551d11";
  private static final String BASIC_CONSTRAINTS = "551d13";
  private static final String AUTHORITY_KEY_IDENTIFIER = "551d23";
  private static final String EXTENDED_KEY_USAGE = "551d25";
  private static final String SERVER_AUTHENTICATION = "2b06010505070301";
  private static final String CLIENT_AUTHENTICATION = "2b06010505070302";
  private static final String SHA256_WITH_ECDSA = "300a06082a8648ce3d040302";
  private static final String SHA256_WITH_RSA = "300d06092a864886f70d01010b0500";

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
    byte[] subject = encodeName(name);
    byte[] certificateAndCrlSigning = {1, 0x06};
    X509Certificate certificate =
        signCertificate(
            new CertifiedKey(List.of(), keys.getPrivate()),
            subject,
            subject,
            keys.getPublic(),
            validity,
            List.of(
                encodeExtension(
                    BASIC_CONSTRAINTS,
                    true,
                    encodeSequence(encodeTrue(), encodeInteger(BigInteger.ZERO))),
                encodeExtension(
                    KEY_USAGE, true, encodeValue(Der.BIT_STRING, certificateAndCrlSigning))));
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
    X509Certificate issuer = signer.getCertificate();
    if (issuer.getBasicConstraints() < 0) {
      throw new GeneralSecurityException(signer + " is not a certificate authority");
    }
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    KeyPair keys = generator.generateKeyPair();
    List<X509Certificate> chain = new ArrayList<>();
    chain.add(
        signCertificate(
            signer,
            issuer.getSubjectX500Principal().getEncoded(),
            encodeName(kind == PeerIdentity.Kind.NODE ? "node " + name : name),
            keys.getPublic(),
            validity,
            encodeLeafExtensions(kind, name, hosts)));
    signer.chain().stream()
        .filter(link -> !link.getSubjectX500Principal().equals(link.getIssuerX500Principal()))
        .forEach(chain::add);
    return new CertifiedKey(List.copyOf(chain), keys.getPrivate());
  }

  List<byte[]> encodeLeafExtensions(PeerIdentity.Kind kind, String name, List<String> hosts) {
    List<byte[]> names = new ArrayList<>();
    names.add(
        encodeValue(
            Der.IMPLICIT + CertificateIdentities.URI_NAME_TYPE,
            CertificateIdentities.formatUrn(kind, name).getBytes(US_ASCII)));
    hosts.forEach(host -> names.add(encodeHost(host)));
    byte[] usages =
        encodeSequence(
            kind == PeerIdentity.Kind.NODE ? encodeIdentifier(SERVER_AUTHENTICATION) : new byte[0],
            encodeIdentifier(CLIENT_AUTHENTICATION));
    byte[] digitalSignature = {7, (byte) 0x80};
    List<byte[]> extensions = new ArrayList<>();
    extensions.add(encodeExtension(BASIC_CONSTRAINTS, true, encodeSequence()));
    extensions.add(encodeExtension(KEY_USAGE, true, encodeValue(Der.BIT_STRING, digitalSignature)));
    extensions.add(encodeExtension(EXTENDED_KEY_USAGE, false, usages));
    extensions.add(
        encodeExtension(
            SUBJECT_ALTERNATIVE_NAME, false, encodeSequence(names.toArray(byte[][]::new))));
    byte[] issuerKeyExtension = signer.getCertificate().getExtensionValue("2.5.29.14");
    if (issuerKeyExtension != null) {
      byte[] identifier = Der.getContents(Der.getContents(issuerKeyExtension));
      extensions.add(
          encodeExtension(
              AUTHORITY_KEY_IDENTIFIER,
              false,
              encodeSequence(encodeValue(Der.IMPLICIT, identifier))));
    }
    return extensions;
  }

  static X509Certificate signCertificate(
      CertifiedKey signer,
      byte[] issuer,
      byte[] subject,
      PublicKey subjectKey,
      Validity validity,
      List<byte[]> otherExtensions)
      throws GeneralSecurityException {
    byte[] keyDigest = MessageDigest.getInstance("SHA-256").digest(subjectKey.getEncoded());
    List<byte[]> extensions = new ArrayList<>(otherExtensions);
    extensions.add(
        encodeExtension(
            SUBJECT_KEY_IDENTIFIER,
            false,
            encodeValue(Der.OCTET_STRING, Arrays.copyOf(keyDigest, KEY_IDENTIFIER_BYTES))));
    byte[] algorithm =
        HexFormat.of()
            .parseHex(
                signer.key().getAlgorithm().equals("RSA") ? SHA256_WITH_RSA : SHA256_WITH_ECDSA);
    byte[] body =
        encodeSequence(
            encodeValue(Der.EXPLICIT, encodeInteger(BigInteger.TWO)),
            encodeInteger(new BigInteger(SERIAL_BITS, RANDOM).setBit(0)),
            algorithm,
            issuer,
            encodeSequence(
                Der.encodeTime(validity.notBefore()), Der.encodeTime(validity.notAfter())),
            subject,
            subjectKey.getEncoded(),
            encodeValue(Der.EXPLICIT + 3, encodeSequence(extensions.toArray(byte[][]::new))));
    byte[] signature = encodeValue(Der.BIT_STRING, new byte[1], signer.signMessage(body));
    return Pem.decodeCertificate(encodeSequence(body, algorithm, signature));
  }

  private static byte[] encodeHost(String host) {
    try {
      return encodeValue(Der.IMPLICIT + IP_ADDRESS_TYPE, InetAddress.ofLiteral(host).getAddress());
    } catch (IllegalArgumentException e) {
      if (!HOST_NAME.matcher(host).matches()) {
        throw new IllegalArgumentException("host=" + host + " is no DNS name or IP address", e);
      }
      return encodeValue(Der.IMPLICIT + DNS_NAME_TYPE, host.getBytes(US_ASCII));
    }
  }

  /** The common name is for display, and is truncated to its limit. The URN has the whole name. */
  static byte[] encodeName(String commonName) {
    int[] codePoints = commonName.codePoints().limit(MAX_COMMON_NAME_LENGTH).toArray();
    byte[] value = new String(codePoints, 0, codePoints.length).getBytes(UTF_8);
    return encodeSequence(
        encodeValue(
            Der.SET,
            encodeSequence(encodeIdentifier(COMMON_NAME), encodeValue(Der.UTF8_STRING, value))));
  }

  static byte[] encodeExtension(String identifier, boolean isCritical, byte[] value) {
    return encodeSequence(
        encodeIdentifier(identifier),
        isCritical ? encodeTrue() : new byte[0],
        encodeValue(Der.OCTET_STRING, value));
  }

  private static byte[] encodeTrue() {
    return encodeValue(Der.BOOLEAN, new byte[] {(byte) 0xFF});
  }
}
