package io.onelog.transport.tls;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.security.InvalidKeyException;
import java.security.InvalidParameterException;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.PublicKey;
import java.security.Security;
import java.security.SignatureSpi;
import java.util.List;
import org.bouncycastle.crypto.Signer;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.digests.SHA384Digest;
import org.bouncycastle.crypto.digests.SHA512Digest;
import org.bouncycastle.crypto.signers.DSADigestSigner;
import org.bouncycastle.crypto.signers.ECDSASigner;
import org.bouncycastle.crypto.util.PublicKeyFactory;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the ECDSA signatures of certificates with Bouncy Castle, which takes a fraction of the
 * JDK's time. A PKIX validator accepts only one provider for a whole chain, so this one passes
 * other algorithms on to the JDK's. Bouncy Castle's own provider would load hundreds of classes
 * into every gateway. See journal/2520-tls-handshakes.md.
 */
final class EcdsaProvider extends Provider {
  private static final long serialVersionUID = 1;
  private static final String NAME = "OnelogEcdsa";
  private static final String TYPE = "Signature";
  private static final List<String> ALGORITHMS =
      List.of("SHA256withECDSA", "SHA384withECDSA", "SHA512withECDSA");

  static {
    // It is the last provider, so only a caller that names it gets it.
    Security.addProvider(new EcdsaProvider());
  }

  private EcdsaProvider() {
    super(NAME, "1", "ECDSA verification");
  }

  /** Returns the name under which the provider has been registered. */
  static String getRegisteredName() {
    return NAME;
  }

  @Override
  public @Nullable Service getService(String type, String algorithm) {
    if (!type.equals(TYPE)) {
      return null;
    } else if (ALGORITHMS.contains(algorithm)) {
      return new Service(this, TYPE, algorithm, Verifier.class.getName(), null, null) {
        @Override
        public Object newInstance(Object parameter) {
          return new Verifier(algorithm);
        }
      };
    }
    for (Provider other : Security.getProviders()) {
      Service service = other instanceof EcdsaProvider ? null : other.getService(type, algorithm);
      if (service != null) {
        return service;
      }
    }
    return null;
  }

  private static final class Verifier extends SignatureSpi {
    private final Signer signer;

    Verifier(String algorithm) {
      signer =
          new DSADigestSigner(
              new ECDSASigner(),
              switch (ALGORITHMS.indexOf(algorithm)) {
                case 0 -> new SHA256Digest();
                case 1 -> new SHA384Digest();
                default -> new SHA512Digest();
              });
    }

    @Override
    protected void engineInitVerify(PublicKey key) throws InvalidKeyException {
      try {
        signer.init(false, PublicKeyFactory.createKey(requireNonNull(key.getEncoded())));
      } catch (IOException | RuntimeException e) {
        throw new InvalidKeyException("expected an EC key, not " + key.getAlgorithm(), e);
      }
    }

    @Override
    protected void engineUpdate(byte value) {
      signer.update(value);
    }

    @Override
    protected void engineUpdate(byte[] bytes, int offset, int length) {
      signer.update(bytes, offset, length);
    }

    @Override
    protected boolean engineVerify(byte[] signature) {
      return signer.verifySignature(signature);
    }

    @Override
    protected void engineInitSign(PrivateKey key) throws InvalidKeyException {
      throw new InvalidKeyException(NAME + " only verifies");
    }

    @Override
    protected byte[] engineSign() {
      throw new UnsupportedOperationException(NAME + " only verifies");
    }

    @Override
    @Deprecated
    protected void engineSetParameter(String name, Object value) {
      throw new InvalidParameterException("ECDSA has no parameter " + name);
    }

    @Override
    @Deprecated
    protected Object engineGetParameter(String name) {
      throw new InvalidParameterException("ECDSA has no parameter " + name);
    }
  }
}
