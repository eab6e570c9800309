package io.onelog.security;

import static io.onelog.testkit.ExpectedFailure.expectFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.MutableMetadataView;
import io.onelog.metadata.access.AccessChange;
import io.onelog.metadata.access.ScramCredential;
import io.onelog.metadata.access.User;
import io.onelog.security.AuthenticationResult.Accepted;
import io.onelog.security.AuthenticationResult.Refused;
import io.onelog.testkit.SimulatedProcess;
import io.onelog.testkit.Simulator;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UserAuthenticatorTest {
  /** One more is being hashed. */
  private static final int MAX_PENDING_CHECKS = PasswordCheckQueue.MAX_CHECKS_PER_HOST_AND_NAME + 1;

  private static final String HOST = "client";
  private static final String PASSWORD = "correct horse ü";
  private static final List<ScramCredential> CREDENTIALS =
      Scram.hashPassword(PASSWORD, new SplittableRandom(1));

  private final Simulator simulator = new Simulator(1);
  private final SimulatedProcess process = simulator.getHost("node").startProcess();
  private final AccessFixture fixture = new AccessFixture();
  private final Deque<Runnable> hashTasks = new ArrayDeque<>();
  private final List<AuthenticationResult> results = new ArrayList<>();
  private final UserAuthenticator authenticator = createAuthenticator(fixture.view);

  @BeforeEach
  void createUser() {
    fixture.changeAccess(new AccessChange.CreateUser(AccessFixture.createUser("u", CREDENTIALS)));
  }

  @Test
  void shouldHashOffTheLoopAndOnlyOnceForRightPassword() {
    authenticator.authenticatePassword("u", PASSWORD, HOST, results::add);
    authenticator.authenticatePassword("u", PASSWORD, HOST, results::add);
    assertThat(hashTasks).hasSize(1);
    finishHashes();
    authenticator.authenticatePassword("u", PASSWORD, HOST, results::add);

    assertThat(hashTasks).isEmpty();
    finishHashes();
    assertThat(results).hasSize(3).allMatch(Accepted.class::isInstance);
  }

  @Test
  void shouldSpendOneHashOnWrongPasswordAndOnUnknownUser() {
    authenticator.authenticatePassword("u", PASSWORD + "x", HOST, results::add);
    authenticator.authenticatePassword("nobody", PASSWORD, HOST, results::add);

    assertThat(finishHashes()).isEqualTo(2);
    assertThat(results).containsExactly(Refused.BAD_CREDENTIALS, Refused.BAD_CREDENTIALS);
  }

  @Test
  void shouldRefusePasswordThatWasReplacedAfterOrDuringItsCheck() {
    authenticator.authenticatePassword("u", PASSWORD, HOST, _ -> {});
    finishHashes();
    createAuthenticator(fixture.view).authenticatePassword("u", PASSWORD, HOST, results::add);

    changeLogin(new User.Login(List.of(), false));
    authenticator.authenticatePassword("u", PASSWORD, HOST, results::add);
    finishHashes();

    assertThat(results).containsExactly(Refused.BAD_CREDENTIALS, Refused.BAD_CREDENTIALS);
  }

  @Test
  void shouldBoundWaitingHashesAndStillAcceptKnownPassword() {
    authenticator.authenticatePassword("u", PASSWORD, HOST, _ -> {});
    finishHashes();
    for (int i = 0; i <= MAX_PENDING_CHECKS; i++) {
      authenticator.authenticatePassword("u", "wrong" + i, HOST, results::add);
    }
    authenticator.authenticatePassword("u", PASSWORD, HOST, results::add);
    simulator.runFor(Duration.ofMillis(10));

    assertThat(results)
        .containsExactly(
            Refused.UNAVAILABLE,
            new Accepted(new Principal.AuthenticatedUser(fixture.getUser("u"))));
    assertThat(finishHashes()).isEqualTo(MAX_PENDING_CHECKS);
  }

  @Test
  void shouldAcceptFirstLoginDuringWrongPasswordsFromOtherHosts() {
    for (int index = 0; index < 1000; index++) {
      authenticator.authenticatePassword("u", "wrong" + index, "other" + index % 100, _ -> {});
    }
    authenticator.authenticatePassword("u", PASSWORD, HOST, results::add);
    assertThat(finishHashesUntilResult()).isEqualTo(102);

    assertThat(results).singleElement().isInstanceOf(Accepted.class);
    assertThat(102 + finishHashes()).as("one hash for each check").isEqualTo(1001);
  }

  @Test
  void shouldBoundHostsWithWaitingHashes() {
    for (int index = 0; index <= PasswordCheckQueue.MAX_CHECKS + 1; index++) {
      authenticator.authenticatePassword("u", "wrong" + index, "other" + index, results::add);
    }
    simulator.runFor(Duration.ofMillis(10));

    assertThat(results).containsExactly(Refused.UNAVAILABLE);
  }

  @Test
  void shouldAcceptFirstLoginDuringWrongPasswordsForOtherNames() {
    for (int index = 0; index < MAX_PENDING_CHECKS; index++) {
      authenticator.authenticatePassword("other" + index, "wrong", HOST, _ -> {});
    }
    authenticator.authenticatePassword("u", PASSWORD, HOST, results::add);
    finishHashes();

    assertThat(results).singleElement().isInstanceOf(Accepted.class);
  }

  @ParameterizedTest
  @CsvSource({"client, 1", "other, 1", "other, 1000"})
  void shouldHashFirstLoginAheadOfFlood(String floodHost, int floodNameCount) {
    for (int index = 0; index < 1000; index++) {
      authenticator.authenticatePassword(
          "name" + index % floodNameCount, "wrong" + index, floodHost, _ -> {});
    }
    authenticator.authenticatePassword("u", PASSWORD, HOST, results::add);

    for (int count = 0; count < 3; count++) {
      finishOneHash();
    }

    assertThat(results).singleElement().isInstanceOf(Accepted.class);
  }

  @Test
  void shouldAcceptFirstLoginDuringWrongPasswordsForItsNameFromItsHost() {
    for (int index = 0; index < MAX_PENDING_CHECKS; index++) {
      authenticator.authenticatePassword("u", "wrong" + index, HOST, _ -> {});
    }
    authenticator.authenticatePassword("u", PASSWORD, HOST, results::add);
    finishHashes();

    assertThat(results).hasSize(1);
    expectFailure(
        "wrong-passwords-block-logins",
        () -> assertThat(results.getFirst()).isInstanceOf(Accepted.class));
  }

  /** The flood is from many names at the victim's address, or from one IPv6 network. */
  @ParameterizedTest
  @CsvSource({"client, name%d, 300", "2001:db8:0:1::%d, u, 5000"})
  void shouldNotRefuseFirstLoginDuringFloodOfOneHostOrNetwork(
      String hostFormat, String nameFormat, int floodCount) {
    for (int index = 0; index < floodCount; index++) {
      authenticator.authenticatePassword(
          nameFormat.formatted(index), "wrong" + index, hostFormat.formatted(index), _ -> {});
    }

    authenticator.authenticatePassword("u", PASSWORD, HOST, results::add);

    finishHashesUntilResult();
    assertThat(results).singleElement().isInstanceOf(Accepted.class);
  }

  @Test
  void shouldRefuseLargestHoldersInsteadOfHostWithOneCheck() {
    List<AuthenticationResult> floodResults = new ArrayList<>();
    authenticator.authenticatePassword("typo", "wrong", HOST, _ -> {});
    authenticator.authenticatePassword("u", "wrong", HOST, _ -> {});
    for (int index = 0; index < 5000; index++) {
      authenticator.authenticatePassword(
          "name" + index, "wrong", "other" + index % 20, floodResults::add);
    }
    simulator.runFor(Duration.ofMillis(10));
    floodResults.clear();

    authenticator.authenticatePassword("u", PASSWORD, HOST, results::add);

    simulator.runFor(Duration.ofMillis(10));
    assertThat(floodResults).containsExactly(Refused.UNAVAILABLE);
    assertThat(finishHashesUntilResult()).isLessThanOrEqualTo(3 * 21);
    assertThat(results).singleElement().isInstanceOf(Accepted.class);
  }

  @Test
  void shouldBeUnavailableBeforeNodeHasMetadata() {
    UserAuthenticator unregistered = createAuthenticator(new MutableMetadataView());
    unregistered.authenticatePassword("u", PASSWORD, HOST, results::add);
    finishHashes();

    assertThat(results).containsExactly(Refused.UNAVAILABLE);
    assertThat(unregistered.authenticateCertificate("u")).isEqualTo(Refused.UNAVAILABLE);
  }

  @Test
  void shouldAcceptCertificateOnlyOfUserThatAllowsIt() {
    assertThat(authenticator.authenticateCertificate("u")).isEqualTo(Refused.BAD_CREDENTIALS);
    changeLogin(new User.Login(CREDENTIALS, true));

    assertThat(authenticator.authenticateCertificate("u")).isInstanceOf(Accepted.class);
    assertThat(authenticator.authenticateCertificate("v")).isEqualTo(Refused.BAD_CREDENTIALS);
  }

  @Test
  void shouldOfferPlainOnlyWithEncryption() {
    assertThat(SaslExchange.listMechanisms(false))
        .containsExactly("SCRAM-SHA-256", "SCRAM-SHA-512");
    assertThat(SaslExchange.start(authenticator, "PLAIN", HOST, false)).isNull();
  }

  @ParameterizedTest
  @CsvSource({
    "|u|%s, true",
    "u|u|%s, true",
    "v|u|%s, false",
    "u|%s, false",
    "|u|%s|, false",
    "|u|, false"
  })
  void shouldParsePlainMessage(String format, boolean isAccepted) {
    byte[] message = format.replace("%s", PASSWORD).replace('|', '\0').getBytes(UTF_8);
    requireNonNull(SaslExchange.start(authenticator, "PLAIN", HOST, true))
        .processMessage(message, step -> results.add(step.result()));
    finishHashes();

    assertThat(results).singleElement().matches(result -> result instanceof Accepted == isAccepted);
  }

  @Test
  void shouldGiveUnknownUserTheSameSaltOnEveryNode() {
    ScramCredential.Mechanism mechanism = ScramCredential.Mechanism.SHA_256;
    ScramCredential decoy = authenticator.getCredential("nobody", null, mechanism);

    assertThat(createAuthenticator(fixture.view).getCredential("nobody", null, mechanism).salt())
        .isEqualTo(decoy.salt())
        .hasSameSizeAs(CREDENTIALS.getFirst().salt());
    assertThat(authenticator.getCredential("other", null, mechanism).salt())
        .isNotEqualTo(decoy.salt());
  }

  @Test
  void shouldDeriveSaltOfUnknownUserFromDecoyKey() {
    ScramCredential.Mechanism mechanism = ScramCredential.Mechanism.SHA_256;
    AccessFixture other = new AccessFixture();
    fixture.changeAccess(new AccessChange.InitializeDecoyKey("first"));
    other.changeAccess(new AccessChange.InitializeDecoyKey("second"));

    assertThat(createAuthenticator(other.view).getCredential("nobody", null, mechanism).salt())
        .isNotEqualTo(authenticator.getCredential("nobody", null, mechanism).salt());
  }

  @Test
  void shouldDeriveTheKeysOfTheExampleInRfc7677() {
    ScramCredential.Mechanism mechanism = ScramCredential.Mechanism.SHA_256;
    byte[] salt = Base64.getDecoder().decode("W22ZaJ0SNY7soEsUEjb6gQ==");
    String nonce = "r=rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";
    String transcript =
        "n=user,r=rOprNGfwEbeRWgbNEkqO,%s,s=W22ZaJ0SNY7soEsUEjb6gQ==,i=4096,c=biws,%s"
            .formatted(nonce, nonce);
    ScramCredential credential =
        Scram.createCredential(
            mechanism, salt, 4096, Scram.saltPassword(mechanism, "pencil", salt, 4096));

    assertThat(
            Scram.computeHmac(
                mechanism, Base64.getDecoder().decode(credential.serverKey()), transcript))
        .asBase64Encoded()
        .isEqualTo("6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
  }

  @Test
  void shouldKeepHashesOutOfText() {
    String text = fixture.view.getMetadata().getAccessControl().toString();

    for (ScramCredential credential : CREDENTIALS) {
      assertThat(text).doesNotContain(credential.storedKey(), credential.serverKey());
    }
  }

  private UserAuthenticator createAuthenticator(MetadataView view) {
    EventLoop loop = process.getEnvironment().loop();
    return new UserAuthenticator(loop, view, hashTasks::add, loop.getRandom());
  }

  private void changeLogin(User.Login login) {
    User user = fixture.getUser("u");
    fixture.changeAccess(new AccessChange.UpdateUser(user, user.withLogin(login)));
  }

  /** Returns the number of hashes. */
  private int finishHashes() {
    int hashCount = 0;
    for (; !hashTasks.isEmpty(); hashCount++) {
      finishOneHash();
    }
    simulator.runFor(Duration.ofMillis(10));
    return hashCount;
  }

  /** Returns the number of hashes. */
  private int finishHashesUntilResult() {
    simulator.runFor(Duration.ofMillis(10));
    int hashCount = 0;
    for (; results.isEmpty(); hashCount++) {
      finishOneHash();
    }
    return hashCount;
  }

  private void finishOneHash() {
    hashTasks.remove().run();
    simulator.runFor(Duration.ofMillis(10));
  }
}
