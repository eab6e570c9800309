package io.onelog.transport.tls;

import static io.onelog.transport.tls.TlsFixture.CA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.core.net.PeerIdentity.Kind;
import io.onelog.core.time.ClusterClock;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EcdsaProviderTest {
  private static final byte[] MESSAGE = {1, 2, 3};

  @ParameterizedTest
  @CsvSource({
    "secp256r1, SHA256withECDSA",
    "secp256r1, SHA512withECDSA",
    "secp384r1, SHA384withECDSA",
    "secp521r1, SHA512withECDSA"
  })
  void shouldAcceptOnlyIntactSignatureOfKey(String curve, String algorithm) throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec(curve));
    KeyPair keys = generator.generateKeyPair();
    Signature signer = Signature.getInstance(algorithm);
    signer.initSign(keys.getPrivate());
    signer.update(MESSAGE);
    byte[] signature = signer.sign();
    byte[] zeroSignature = {0x30, 6, 2, 1, 0, 2, 1, 0};

    assertThat(verifyMessage(algorithm, keys.getPublic(), signature)).isTrue();
    assertThat(verifyMessage(algorithm, generator.generateKeyPair().getPublic(), signature))
        .isFalse();
    assertThat(verifyMessage(algorithm, keys.getPublic(), zeroSignature)).isFalse();
    for (int index = 0; index < signature.length; index++) {
      byte[] changed = signature.clone();
      changed[index] ^= 1;
      assertThat(verifyMessage(algorithm, keys.getPublic(), changed)).isFalse();
    }
  }

  @Test
  void shouldVerifyChainWithRsaRootAndEcIntermediate() throws Exception {
    X509Certificate[] chain = createChain();
    PeerVerifier verifier =
        new PeerVerifier(
            new TlsMaterial(CA.signer(), CA.signer().chain(), null),
            Kind.DEVICE,
            false,
            ClusterClock.createForHost());

    assertThat(verifier.verifyChain(chain, false).identity().name()).isEqualTo("d");

    // This intermediate has the same name and another key.
    chain[1] = createChain()[1];
    assertThatThrownBy(() -> verifier.verifyChain(chain, false))
        .isInstanceOf(PeerVerifier.RefusedException.class);
  }

  private static X509Certificate[] createChain() throws GeneralSecurityException {
    return TlsFixture.issueCertificate(
            ExternalPki.createIntermediate(TlsFixture.VALID), Kind.DEVICE, "d")
        .chain()
        .toArray(X509Certificate[]::new);
  }

  private static boolean verifyMessage(String algorithm, PublicKey key, byte[] signature)
      throws GeneralSecurityException {
    Signature verifier = Signature.getInstance(algorithm, EcdsaProvider.getRegisteredName());
    verifier.initVerify(key);
    verifier.update(MESSAGE);
    return verifier.verify(signature);
  }
}
