package io.onelog.systemtests.client;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import java.time.Instant;

/** Creates JWTs with the issuer and audience of a secured local cluster. */
public final class DeviceTokens {
  private DeviceTokens() {}

  /** Returns an ES256 token, which has already expired if {@code lifetimeSeconds} is negative. */
  public static String signToken(ECKey key, String clientId, long lifetimeSeconds)
      throws JOSEException {
    SignedJWT token =
        new SignedJWT(
            new JWSHeader(JWSAlgorithm.ES256),
            new JWTClaimsSet.Builder()
                .issuer("onelog-local")
                .audience("onelog-local")
                .subject(clientId)
                .claim("exp", Instant.now().getEpochSecond() + lifetimeSeconds)
                .build());
    token.sign(new ECDSASigner(key));
    return token.serialize();
  }
}
