package io.onelog.transport.tls;

import io.onelog.core.net.PeerIdentity.Kind;
import io.onelog.transport.tls.CertificateAuthority.Validity;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;
import java.util.List;

/** Issues certificates under {@link TlsFixture#CA} of kinds that only other tools create. */
final class ExternalPki {
  private static final String BASIC_CONSTRAINTS = "551d13";

  private ExternalPki() {}

  static CertificateAuthority createIntermediate(Validity validity)
      throws GeneralSecurityException {
    byte[] isAuthority = Der.encodeSequence(Der.encodeValue(Der.BOOLEAN, new byte[] {-1}));
    return new CertificateAuthority(
        signNewKey(
            "secp256r1",
            "intermediate",
            validity,
            List.of(CertificateAuthority.encodeExtension(BASIC_CONSTRAINTS, true, isAuthority))));
  }

  static CertifiedKey issueCertificate(String curve, Kind kind, String name)
      throws GeneralSecurityException {
    return signNewKey(
        curve, name, TlsFixture.VALID, TlsFixture.CA.encodeLeafExtensions(kind, name, List.of()));
  }

  private static CertifiedKey signNewKey(
      String curve, String name, Validity validity, List<byte[]> extensions)
      throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec(curve));
    KeyPair keys = generator.generateKeyPair();
    CertifiedKey root = TlsFixture.CA.signer();
    return new CertifiedKey(
        List.of(
            CertificateAuthority.signCertificate(
                root,
                root.getCertificate().getSubjectX500Principal().getEncoded(),
                CertificateAuthority.encodeName(name),
                keys.getPublic(),
                validity,
                extensions)),
        keys.getPrivate());
  }
}
