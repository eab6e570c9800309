package io.onelog.security.device;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSVerifier;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.MACVerifier;
import com.nimbusds.jose.crypto.RSASSAVerifier;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.KeyOperation;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.jwk.OctetSequenceKey;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.util.JSONObjectUtils;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The usable signature keys of a JSON Web Key Set. Other keys are skipped one by one (RFC 7517,
 * section 5), so that they cannot keep a removed key in use.
 *
 * @param warnings why keys were skipped, without any key material
 */
record JwtKeySet(List<Key> keys, List<String> warnings) {
  static final JwtKeySet EMPTY = new JwtKeySet(List.of(), List.of());

  private static final int MIN_RSA_BITS = 2048;

  /** One key, which {@code thumbprint} identifies across versions of the file. */
  record Key(@Nullable String id, String thumbprint, JWSAlgorithm algorithm, JWSVerifier verifier) {
    boolean matchesHeader(JWSHeader header) {
      return algorithm.equals(header.getAlgorithm())
          && (id == null || header.getKeyID() == null || id.equals(header.getKeyID()));
    }
  }

  /** Throws {@link IllegalArgumentException} only if {@code json} as a whole is no key set. */
  static JwtKeySet parse(String json) {
    List<Object> entries;
    try {
      entries = JSONObjectUtils.getJSONArray(JSONObjectUtils.parse(json), "keys");
    } catch (ParseException | RuntimeException _) {
      // The library's message can quote the file.
      entries = null;
    }
    if (entries == null) {
      throw new IllegalArgumentException(
          "expected a JSON Web Key Set, in valid JSON without comments: {\"keys\": [...]}");
    }
    List<Key> keys = new ArrayList<>();
    List<String> warnings = new ArrayList<>();
    for (int index = 0; index < entries.size(); index++) {
      String name = "key " + (index + 1);
      try {
        JWK webKey = parseEntry(entries.get(index), name);
        if (isSignatureKey(webKey)) {
          keys.add(createKey(webKey, name));
        }
      } catch (IllegalArgumentException e) {
        warnings.add(String.valueOf(e.getMessage()));
      }
    }
    return new JwtKeySet(keys, warnings);
  }

  private static boolean isSignatureKey(JWK webKey) {
    Set<KeyOperation> operations = webKey.getKeyOperations();
    return operations == null
        ? !KeyUse.ENCRYPTION.equals(webKey.getKeyUse())
        : operations.contains(KeyOperation.VERIFY) || operations.contains(KeyOperation.SIGN);
  }

  boolean containsKey(String thumbprint) {
    return keys.stream().anyMatch(key -> key.thumbprint().equals(thumbprint));
  }

  private static JWK parseEntry(Object entry, String name) {
    try {
      return JWK.parse(JSONObjectUtils.getJSONObject(Map.of(name, entry), name));
    } catch (ParseException | RuntimeException _) {
      throw new IllegalArgumentException(name + " is malformed or has an unknown \"kty\"");
    }
  }

  private static Key createKey(JWK webKey, String name) {
    if (webKey.getAlgorithm() == null) {
      throw new IllegalArgumentException(name + " has no \"alg\", such as RS256, ES256 or HS256");
    }
    JWSAlgorithm algorithm = JWSAlgorithm.parse(webKey.getAlgorithm().getName());
    try {
      JWSVerifier verifier =
          switch (webKey) {
            case RSAKey rsa when rsa.size() >= MIN_RSA_BITS -> new RSASSAVerifier(rsa);
            case ECKey ec -> new ECDSAVerifier(ec);
            case OctetSequenceKey secret
                when secret.size() >= MACSigner.getMinRequiredSecretLength(algorithm) ->
                new MACVerifier(secret);
            default -> null;
          };
      if (verifier != null && verifier.supportedJWSAlgorithms().contains(algorithm)) {
        return new Key(
            webKey.getKeyID(), webKey.computeThumbprint().toString(), algorithm, verifier);
      }
    } catch (JOSEException | RuntimeException _) {
      // Reported below, without the library's message.
    }
    throw new IllegalArgumentException(
        ("%s does not fit alg=%s: expected an RSA key of at least %d bits, an EC key on the"
                + " algorithm's curve, or a secret as long as the algorithm's hash")
            .formatted(name, algorithm, MIN_RSA_BITS));
  }
}
