package io.onelog.security.device;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.nimbusds.jose.util.Base64URL;
import io.onelog.core.time.ClusterClock;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** Run as a regression test, or as a fuzzer with {@code JAZZER_FUZZ=1}. */
class JwtFuzzTest {
  private static final Base64URL CLAIMS =
      Base64URL.encode("{\"iss\":\"i\",\"aud\":\"a\",\"sub\":\"d1\",\"exp\":100}");
  private static final JwtVerifier VERIFIER =
      new JwtVerifier(
          new JwtConfig(Path.of("keys.json"), "i", "a"),
          JwtKeySet.parse(
              "{\"keys\": [{\"kty\": \"oct\", \"alg\": \"HS256\", \"k\": \"%s\"}]}"
                  .formatted("A".repeat(44))),
          new ClusterClock(() -> 0, () -> 0, "boot"));

  static Stream<byte[]> listHeaders() {
    return Stream.of(
            "{\"alg\":\"HS256\",\"kid\":\"a\",\"crit\":[\"b64\"],\"b64\":false}",
            "{\"alg\":\"ES256\",\"x5c\":[\"AA\"],\"jwk\":{\"kty\":\"EC\"}}",
            "[".repeat(5000),
            "null")
        .map(header -> header.getBytes(UTF_8));
  }

  @MethodSource("listHeaders")
  @FuzzTest(maxDuration = "60s")
  void shouldRefuseAnyUnsignedToken(byte[] input) {
    if (input != null) {
      byte[] withHeader = (Base64URL.encode(input) + "." + CLAIMS + ".AAAA").getBytes(UTF_8);

      assertThat(VERIFIER.verifyToken(input, "d1")).isInstanceOf(JwtResult.Refused.class);
      assertThat(VERIFIER.verifyToken(withHeader, "d1")).isInstanceOf(JwtResult.Refused.class);
    }
  }
}
