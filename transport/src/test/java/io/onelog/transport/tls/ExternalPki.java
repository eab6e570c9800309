package io.onelog.transport.tls;

import io.onelog.core.net.PeerIdentity.Kind;
import io.onelog.transport.tls.CertificateAuthority.Validity;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;
import java.util.List;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;

/** Issues certificates under {@link TlsFixture#CA} of kinds that only other tools create. */
final class ExternalPki {
  private ExternalPki() {}

  static CertificateAuthority createIntermediate(Validity validity)
      throws GeneralSecurityException {
    return new CertificateAuthority(
        signNewKey(
            "secp256r1",
            "intermediate",
            validity,
            List.of(
                CertificateAuthority.createExtension(
                    Extension.basicConstraints, true, new BasicConstraints(true)))));
  }

  static CertifiedKey issueCertificate(String curve, Kind kind, String name)
      throws GeneralSecurityException {
    return signNewKey(
        curve, name, TlsFixture.VALID, TlsFixture.CA.createLeafExtensions(kind, name, List.of()));
  }

  private static CertifiedKey signNewKey(
      String curve, String name, Validity validity, List<Extension> extensions)
      throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec(curve));
    KeyPair keys = generator.generateKeyPair();
    CertifiedKey root = TlsFixture.CA.signer();
    return new CertifiedKey(
        List.of(
            CertificateAuthority.signCertificate(
                root, name, keys.getPublic(), validity, extensions)),
        keys.getPrivate());
  }
}
