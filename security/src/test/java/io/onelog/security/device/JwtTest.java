package io.onelog.security.device;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSSigner;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.crypto.factories.DefaultJWSSignerFactory;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.KeyOperation;
import com.nimbusds.jose.jwk.OctetSequenceKey;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.OctetSequenceKeyGenerator;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import io.onelog.core.disk.IoExecutor;
import io.onelog.core.time.ClusterClock;
import io.onelog.security.device.JwtResult.Refused;
import io.onelog.testkit.SimulatedProcess;
import io.onelog.testkit.Simulator;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JwtTest {
  private static final JwtConfig CONFIG = new JwtConfig(Path.of("keys.json"), "fleet", "onelog");
  private static final long NOW_SECONDS = 1_800_000_000;

  private static RSAKey rsaKey;
  private static ECKey ecKey;
  private static OctetSequenceKey secretKey;
  private static JwtVerifier verifier;

  @BeforeAll
  static void generateKeys() throws JOSEException {
    rsaKey = new RSAKeyGenerator(2048).keyID("rsa").algorithm(JWSAlgorithm.RS256).generate();
    ecKey = generateEcKey();
    secretKey = new OctetSequenceKeyGenerator(256).algorithm(JWSAlgorithm.HS256).generate();
    verifier =
        new JwtVerifier(
            CONFIG,
            JwtKeySet.parse(formatKeys(rsaKey.toPublicJWK(), ecKey.toPublicJWK(), secretKey)),
            new ClusterClock(() -> 0, () -> NOW_SECONDS * 1000, "boot"));
  }

  @Test
  void shouldAcceptEachKindOfKey() throws JOSEException {
    for (JWK key : List.of(rsaKey, ecKey, secretKey)) {
      String token = signToken(key, createClaims());

      assertThat(JwtVerifier.hasTokenSyntax(token.getBytes(UTF_8))).isTrue();
      assertThat(verifyToken(token))
          .isEqualTo(
              new JwtResult.Accepted(
                  (NOW_SECONDS + 600) * 1000 + JwtVerifier.CLOCK_SKEW_MS,
                  key.computeThumbprint().toString()));
    }
  }

  @Test
  void shouldNotOverflowTimeClaims() throws JOSEException {
    assertRefusal("exp", Long.MIN_VALUE / 1000 - 1, Refused.EXPIRED);
    assertRefusal("nbf", Long.MAX_VALUE, Refused.EXPIRED);
    assertThat(verifyToken(signToken(secretKey, createClaims().claim("exp", Long.MAX_VALUE))))
        .isInstanceOf(JwtResult.Accepted.class);
  }

  @Test
  void shouldCheckEachClaim() throws JOSEException {
    assertRefusal("exp", null, Refused.EXPIRED);
    assertRefusal("exp", NOW_SECONDS - 60, Refused.EXPIRED);
    assertRefusal("exp", "never", Refused.MALFORMED);
    assertRefusal("nbf", NOW_SECONDS + 61, Refused.EXPIRED);
    assertRefusal("iss", null, Refused.WRONG_ISSUER);
    assertRefusal("iss", "other", Refused.WRONG_ISSUER);
    assertRefusal("aud", null, Refused.WRONG_AUDIENCE);
    assertRefusal("aud", List.of("billing", "onelog2"), Refused.WRONG_AUDIENCE);
    assertRefusal("sub", null, Refused.WRONG_SUBJECT);
    assertRefusal("sub", "d2", Refused.WRONG_SUBJECT);
  }

  @Test
  void shouldUseEachKeyOnlyWithItsAlgorithm() throws JOSEException {
    JWSSigner publicKeyAsSecret = new MACSigner(rsaKey.toRSAPublicKey().getEncoded());
    JWSHeader macHeader = new JWSHeader.Builder(JWSAlgorithm.HS256).keyID("rsa").build();

    assertThat(verifyToken(signToken(macHeader, publicKeyAsSecret, createClaims())))
        .isEqualTo(Refused.BAD_SIGNATURE);
    assertThat(
            verifyToken(
                signToken(
                    new JWSHeader(JWSAlgorithm.PS256), new RSASSASigner(rsaKey), createClaims())))
        .isEqualTo(Refused.UNKNOWN_KEY);
    assertThat(verifyToken(new PlainJWT(createClaims().build()).serialize()))
        .isEqualTo(Refused.MALFORMED);
  }

  @Test
  void shouldIgnoreKeyInHeaderAndRefuseZeroSignature() throws JOSEException {
    ECKey otherKey = generateEcKey();
    JWSHeader header =
        new JWSHeader.Builder(JWSAlgorithm.ES256).jwk(otherKey.toPublicJWK()).build();
    String token = signToken(header, new ECDSASigner(otherKey), createClaims());

    assertThat(verifyToken(token)).isEqualTo(Refused.BAD_SIGNATURE);
    assertThat(verifyToken(token.replaceAll("[^.]*$", "") + Base64URL.encode(new byte[64])))
        .isEqualTo(Refused.BAD_SIGNATURE);
  }

  @Test
  void shouldRefuseUnsafeKeySetWithoutQuotingIt() {
    String secret = Base64URL.encode("0123456789abcdef").toString();
    for (String json :
        List.of(
            "",
            "{\"keys\": [{\"kty\": \"oct\", \"k\": " + secret,
            "{\"keys\": [{\"kty\": \"oct\", \"k\": \"" + secret + "\", \"alg\": \"HS256\"}]}",
            formatKeys(new ECKey.Builder(ecKey).algorithm(null).build()),
            formatKeys(new ECKey.Builder(ecKey).algorithm(JWSAlgorithm.ES512).build()),
            formatKeys(new RSAKey.Builder(rsaKey).algorithm(JWSAlgorithm.HS256).build()))) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> JwtAuthenticator.checkKeysFile(CONFIG, () -> json))
          .withMessageNotContaining(secret)
          .havingCause()
          .withMessageNotContaining(secret)
          .withNoCause();
    }
  }

  @Test
  void shouldFollowKeyFileAndKeepKeysWhileItIsRewritten() throws JOSEException {
    Simulator simulator = new Simulator(1);
    SimulatedProcess process = simulator.getHost("gateway").startProcess();
    String[] keyFile = {formatKeys(rsaKey)};
    JwtAuthenticator authenticator =
        new JwtAuthenticator(process.getEnvironment(), CONFIG, () -> keyFile[0], Runnable::run);
    byte[] token = signToken(rsaKey, createClaims().claim("exp", 1L << 40)).getBytes(UTF_8);
    List<Boolean> outcomes = new ArrayList<>();

    for (String contents : List.of("{", formatKeys(ecKey), formatKeys(ecKey, rsaKey))) {
      keyFile[0] = contents;
      simulator.runFor(JwtAuthenticator.RELOAD_INTERVAL.multipliedBy(2));
      authenticator.authenticateToken(
          token, "d1", "host", result -> outcomes.add(result instanceof JwtResult.Accepted));
    }
    simulator.runFor(JwtAuthenticator.RELOAD_INTERVAL);

    assertThat(outcomes).containsExactly(true, false, true);
    assertThat(
            process
                .getEnvironment()
                .metrics()
                .counter("onelog.security.jwt.reloads.failed")
                .count())
        .isPositive();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'kty':'OKP','crv':'Ed25519','alg':'EdDSA','x':'AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA'}",
        "{'kty':'future'}",
        "{'kty':'RSA','alg':'RS256'}",
        "{'kty':'oct','k':'AAAA'}",
        "{'kty':'oct','alg':'HS256','k':'AAAA'}",
        "{}",
        "null",
        "7"
      })
  void shouldRemoveKeyWhileFileHoldsUnusableKey(String entry) throws JOSEException {
    String json = "{\"keys\":[" + entry.replace('\'', '"') + "," + ecKey.toJSONString() + "]}";

    assertThat(authenticateAfterReload(() -> json, rsaKey)).isEqualTo(Refused.UNKNOWN_KEY);
    assertThat(authenticateAfterReload(() -> json, ecKey)).isInstanceOf(JwtResult.Accepted.class);
  }

  @Test
  void shouldRemoveKeyWhoseOperationsExcludeSignatures() throws JOSEException {
    JWK key = new RSAKey.Builder(rsaKey).keyOperations(Set.of(KeyOperation.ENCRYPT)).build();

    assertThat(authenticateAfterReload(() -> formatKeys(key), rsaKey))
        .isEqualTo(Refused.UNKNOWN_KEY);
  }

  @Test
  void shouldAcceptNoTokenWhileKeyFileStaysEmptyInvalidOrMissing() throws JOSEException {
    assertThat(authenticateAfterReload(() -> "{\"keys\":[]}", rsaKey))
        .isEqualTo(Refused.UNKNOWN_KEY);
    assertThat(authenticateAfterReload(() -> "{", rsaKey)).isEqualTo(Refused.UNAVAILABLE);
    assertThat(
            authenticateAfterReload(
                () -> {
                  throw new NoSuchFileException("keys");
                },
                rsaKey))
        .isEqualTo(Refused.UNAVAILABLE);
  }

  /**
   * Starts with {@link #rsaKey}, follows {@code newFile}, and verifies a token of {@code signer}.
   */
  private static JwtResult authenticateAfterReload(IoExecutor.Task<String> newFile, JWK signer)
      throws JOSEException {
    Simulator simulator = new Simulator(1);
    AtomicBoolean isReplaced = new AtomicBoolean();
    JwtAuthenticator authenticator =
        new JwtAuthenticator(
            simulator.getHost("gateway").startProcess().getEnvironment(),
            CONFIG,
            () -> isReplaced.get() ? newFile.run() : formatKeys(rsaKey),
            Runnable::run);
    isReplaced.set(true);
    simulator.runFor(JwtAuthenticator.RELOAD_INTERVAL.multipliedBy(4));
    List<JwtResult> results = new ArrayList<>();
    authenticator.authenticateToken(
        signToken(signer, createClaims().claim("exp", 1L << 40)).getBytes(UTF_8),
        "d1",
        "host",
        results::add);
    simulator.runFor(JwtAuthenticator.RELOAD_INTERVAL);
    return results.getFirst();
  }

  @Test
  void shouldBoundWaitingTokens() {
    Simulator simulator = new Simulator(1);
    JwtAuthenticator authenticator =
        new JwtAuthenticator(
            simulator.getHost("gateway").startProcess().getEnvironment(),
            CONFIG,
            () -> formatKeys(ecKey),
            _ -> {});
    List<JwtResult> results = new ArrayList<>();
    for (int count = 0; count <= JwtAuthenticator.MAX_PENDING_TOKENS; count++) {
      authenticator.authenticateToken(new byte[0], "d" + count, "host", results::add);
    }
    simulator.runFor(JwtAuthenticator.RELOAD_INTERVAL);

    assertThat(results).containsExactly(Refused.OVERLOADED);
  }

  @Test
  void shouldVerifyTokenOfAnotherHostAheadOfFlood() throws JOSEException {
    Simulator simulator = new Simulator(1);
    Queue<Runnable> tasks = new ArrayDeque<>();
    JwtAuthenticator authenticator =
        new JwtAuthenticator(
            simulator.getHost("gateway").startProcess().getEnvironment(),
            CONFIG,
            () -> formatKeys(rsaKey),
            tasks::add);
    for (int count = 0; count <= JwtAuthenticator.MAX_PENDING_TOKENS; count++) {
      authenticator.authenticateToken(new byte[0], "d" + count, "192.0.2.1", _ -> {});
    }
    byte[] token = signToken(rsaKey, createClaims().claim("exp", 1L << 40)).getBytes(UTF_8);
    List<JwtResult> results = new ArrayList<>();

    authenticator.authenticateToken(token, "d1", "192.0.2.2", results::add);
    for (int count = 0; count < JwtAuthenticator.MAX_RUNNING_TOKENS + 2; count++) {
      tasks.remove().run();
      simulator.runFor(Duration.ofMillis(1));
    }

    assertThat(results).singleElement().isInstanceOf(JwtResult.Accepted.class);
  }

  private static void assertRefusal(String claim, Object value, Refused expected)
      throws JOSEException {
    assertThat(verifyToken(signToken(secretKey, createClaims().claim(claim, value))))
        .as("%s=%s", claim, value)
        .isEqualTo(expected);
  }

  private static JwtResult verifyToken(String token) {
    return verifier.verifyToken(token.getBytes(UTF_8), "d1");
  }

  private static JWTClaimsSet.Builder createClaims() {
    return new JWTClaimsSet.Builder()
        .issuer("fleet")
        .audience("onelog")
        .subject("d1")
        .claim("exp", NOW_SECONDS + 600);
  }

  private static String signToken(JWK key, JWTClaimsSet.Builder claims) throws JOSEException {
    JWSAlgorithm algorithm = JWSAlgorithm.parse(key.getAlgorithm().getName());
    return signToken(
        new JWSHeader.Builder(algorithm).keyID(key.getKeyID()).build(),
        new DefaultJWSSignerFactory().createJWSSigner(key, algorithm),
        claims);
  }

  private static String signToken(JWSHeader header, JWSSigner signer, JWTClaimsSet.Builder claims)
      throws JOSEException {
    SignedJWT token = new SignedJWT(header, claims.build());
    token.sign(signer);
    return token.serialize();
  }

  private static ECKey generateEcKey() throws JOSEException {
    return new ECKeyGenerator(Curve.P_256).keyID("ec").algorithm(JWSAlgorithm.ES256).generate();
  }

  private static String formatKeys(JWK... keys) {
    return new JWKSet(List.of(keys)).toString(false);
  }
}
