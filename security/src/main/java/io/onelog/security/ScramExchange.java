package io.onelog.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.metadata.access.ScramCredential;
import io.onelog.metadata.access.ScramCredential.Mechanism;
import io.onelog.metadata.access.User;
import java.util.Base64;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * SCRAM (RFC 5802) without channel binding. The client does the slow hash, so every step here takes
 * microseconds. An unknown user gets a challenge like any other, and fails at the proof.
 *
 * <pre>
 * client  n,[a=NAME],n=NAME,r=CLIENT_NONCE[,extensions]
 * server  r=NONCE,s=SALT,i=ITERATIONS
 * client  c=BASE64(header),r=NONCE[,extensions],p=PROOF
 * server  v=SIGNATURE
 * </pre>
 */
final class ScramExchange implements SaslExchange {
  /** No valid user name holds a comma or an equals sign, so names need no unescaping. */
  private static final Pattern FIRST_MESSAGE =
      Pattern.compile(
          "(?<header>[ny],(?:a=(?<authzid>[^,]+))?,)"
              + "(?<bare>n=(?<name>[^,]+),r=(?<nonce>[!-~&&[^,]]+)(?:,.*)?)");

  private static final Pattern FINAL_MESSAGE =
      Pattern.compile(
          "(?<signed>c=(?<header>[^,]++),r=(?<nonce>[^,]++)(?:,.*)?),p=(?<proof>[A-Za-z0-9+/=]++)");

  private final UserAuthenticator authenticator;
  private final Mechanism mechanism;
  private @Nullable Challenge challenge;

  private record Challenge(
      String name,
      long loginVersion,
      ScramCredential credential,
      String encodedHeader,
      String nonce,
      String transcript) {}

  ScramExchange(UserAuthenticator authenticator, Mechanism mechanism) {
    this.authenticator = authenticator;
    this.mechanism = mechanism;
  }

  @Override
  public void processMessage(byte[] message, Consumer<Step> callback) {
    String text = new String(message, UTF_8);
    callback.accept(challenge == null ? createChallenge(text) : verifyProof(challenge, text));
  }

  private Step createChallenge(String message) {
    if (!authenticator.isAvailable()) {
      return new Step("", AuthenticationResult.Refused.UNAVAILABLE);
    }
    Matcher fields = FIRST_MESSAGE.matcher(message);
    if (!fields.matches()) {
      return Step.FAILURE;
    }
    String name = fields.group("name");
    if (fields.group("authzid") != null && !fields.group("authzid").equals(name)) {
      return Step.FAILURE;
    }
    User user = authenticator.findUser(name);
    ScramCredential credential = authenticator.getCredential(name, user, mechanism);
    String nonce = fields.group("nonce") + authenticator.createNonce();
    String reply = "r=" + nonce + ",s=" + credential.salt() + ",i=" + credential.iterationCount();
    challenge =
        new Challenge(
            name,
            user == null ? 0 : user.loginVersion(),
            credential,
            Base64.getEncoder().encodeToString(fields.group("header").getBytes(UTF_8)),
            nonce,
            fields.group("bare") + "," + reply);
    return new Step(reply, null);
  }

  private Step verifyProof(Challenge sent, String message) {
    Matcher fields = FINAL_MESSAGE.matcher(message);
    // librdkafka before 2.6.1 repeats its own nonce in front. The proof covers both messages.
    if (!fields.matches()
        || !fields.group("header").equals(sent.encodedHeader())
        || !fields.group("nonce").endsWith(sent.nonce())) {
      return Step.FAILURE;
    }
    String transcript = sent.transcript() + "," + fields.group("signed");
    byte[] clientKey = signTranscript(sent.credential().storedKey(), transcript);
    byte[] proof = decodeProof(fields.group("proof"));
    if (proof.length != clientKey.length) {
      return Step.FAILURE;
    }
    for (int i = 0; i < proof.length; i++) {
      clientKey[i] ^= proof[i];
    }
    if (!Scram.verifyClientKey(sent.credential(), clientKey)) {
      return new Step("", authenticator.createRefusal(sent.name(), sent.loginVersion()));
    }
    byte[] signature = signTranscript(sent.credential().serverKey(), transcript);
    return new Step(
        "v=" + Base64.getEncoder().encodeToString(signature),
        authenticator.createResult(sent.name(), sent.loginVersion()));
  }

  private byte[] signTranscript(String encodedKey, String transcript) {
    return Scram.computeHmac(mechanism, Base64.getDecoder().decode(encodedKey), transcript);
  }

  private static byte[] decodeProof(String text) {
    try {
      return Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException _) {
      return new byte[0];
    }
  }
}
