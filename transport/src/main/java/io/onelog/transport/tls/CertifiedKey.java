package io.onelog.transport.tls;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.util.List;

/** A private key, and a chain that starts with its certificate. */
public record CertifiedKey(List<X509Certificate> chain, PrivateKey key) {
  public static CertifiedKey read(Path certificateFile, Path keyFile) throws IOException {
    return parse(Pem.read(certificateFile), Pem.read(keyFile));
  }

  /** Throws unless the key belongs to the first certificate. */
  public static CertifiedKey parse(Pem certificatePem, Pem keyPem) throws IOException {
    List<X509Certificate> chain = certificatePem.parseCertificates();
    CertifiedKey parsed =
        new CertifiedKey(chain, keyPem.parsePrivateKey(chain.getFirst().getPublicKey()));
    String mismatch = keyPem + " is not the key of the first certificate in " + certificatePem;
    try {
      byte[] message = parsed.getCertificate().getEncoded();
      Signature verifier = Signature.getInstance(parsed.getSignatureAlgorithm());
      verifier.initVerify(parsed.getCertificate().getPublicKey());
      verifier.update(message);
      if (!verifier.verify(parsed.signMessage(message))) {
        throw new IOException(mismatch);
      }
    } catch (GeneralSecurityException e) {
      throw new IOException(mismatch + ": " + e.getMessage(), e);
    }
    return parsed;
  }

  public X509Certificate getCertificate() {
    return chain.getFirst();
  }

  private byte[] signMessage(byte[] message) throws GeneralSecurityException {
    Signature signer = Signature.getInstance(getSignatureAlgorithm());
    signer.initSign(key);
    signer.update(message);
    return signer.sign();
  }

  String getSignatureAlgorithm() throws GeneralSecurityException {
    return switch (key.getAlgorithm()) {
      case "EC" -> "SHA256withECDSA";
      case "RSA" -> "SHA256withRSA";
      default ->
          throw new GeneralSecurityException(
              "algorithm=" + key.getAlgorithm() + " is not supported; use EC or RSA");
    };
  }

  @Override
  public String toString() {
    return getCertificate().getSubjectX500Principal().getName();
  }
}
