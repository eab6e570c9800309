package io.onelog.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.access.ScramCredential;
import io.onelog.metadata.access.ScramCredential.Mechanism;
import io.onelog.metadata.access.User;
import io.onelog.security.AuthenticationResult.Accepted;
import io.onelog.security.AuthenticationResult.Refused;
import io.onelog.security.PasswordCheckQueue.Check;
import io.onelog.security.StoredKeyVerifier.Verdict;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates the controller's users. Confined to the view's loop.
 *
 * <p>A password is hashed on a worker thread. Once it has been accepted, a keyed digest of it stays
 * in memory, so that a scraper or a reconnecting client costs a microsecond and is not delayed by
 * the wrong guesses of others.
 */
public final class UserAuthenticator {
  private static final int MAX_WAITERS_PER_HASH = 1024;
  private static final int SECRET_BYTES = 32;
  private static final int NONCE_BYTES = 24;

  private final EventLoop loop;
  private final MetadataView view;
  private final Executor workers;
  private final RandomGenerator random;
  private final @Nullable StoredKeyVerifier remoteVerifier;
  private final Map<String, AcceptedPassword> acceptedPasswords = new HashMap<>();
  private final Map<String, List<Consumer<AuthenticationResult>>> waitersByDigest = new HashMap<>();
  private final PasswordCheckQueue checks = new PasswordCheckQueue(PasswordCheckQueue.MAX_CHECKS);
  private final byte[] secret = new byte[SECRET_BYTES];
  private boolean isHashing;

  private record AcceptedPassword(long loginVersion, String digest) {}

  /** Creates an authenticator whose {@code view} has the keys of the passwords. */
  public UserAuthenticator(
      EventLoop loop, MetadataView view, Executor workers, RandomGenerator random) {
    this(loop, view, workers, random, null);
  }

  /**
   * Creates the authenticator of {@code loop}.
   *
   * @param workers runs password hashes
   * @param random a cryptographically strong source that any thread may use
   * @param remoteVerifier null unless the node has only the gateway role, and so has no keys from
   *     cluster version 4 on
   */
  public UserAuthenticator(
      EventLoop loop,
      MetadataView view,
      Executor workers,
      RandomGenerator random,
      @Nullable StoredKeyVerifier remoteVerifier) {
    this.remoteVerifier = remoteVerifier;
    this.loop = loop;
    this.view = view;
    this.workers = workers;
    this.random = random;
    random.nextBytes(secret);
  }

  /** Returns whether the node has its users. Until then every attempt is {@code UNAVAILABLE}. */
  public boolean isAvailable() {
    return view.getMetadata().getVersion() > 0;
  }

  /** Returns whether a user is called {@code name}. */
  public boolean hasUser(String name) {
    return findUser(name) != null;
  }

  /** Authenticates the name in a verified client certificate. */
  public AuthenticationResult authenticateCertificate(String name) {
    User user = findUser(name);
    if (user != null && user.login().acceptsCertificate()) {
      return new Accepted(new Principal.AuthenticatedUser(user));
    }
    return createRefusal(name, user == null ? 0 : user.loginVersion());
  }

  /**
   * Checks a password. An unknown name takes as long as a wrong password.
   *
   * @param host the client's address, whose guesses must not lock out other addresses
   * @param callback runs once on the loop, never inside this call
   * @return whether the result waits for a hash, which a flood of guesses can delay by seconds
   */
  public boolean authenticatePassword(
      String name, String password, String host, Consumer<AuthenticationResult> callback) {
    if (!isAvailable() || password.isEmpty() || password.length() > Scram.MAX_PASSWORD_LENGTH) {
      Refused refusal = isAvailable() ? Refused.BAD_CREDENTIALS : Refused.UNAVAILABLE;
      loop.execute(() -> callback.accept(refusal));
      return false;
    }
    User user = findUser(name);
    long loginVersion = user == null ? 0 : user.loginVersion();
    AcceptedPassword attempt =
        new AcceptedPassword(
            loginVersion,
            computeDigest(loginVersion + ":" + name.length() + ":" + name + password));
    // The digests have a secret key, so the time that comparing them takes reveals nothing.
    if (attempt.equals(acceptedPasswords.get(name))) {
      loop.execute(() -> callback.accept(createResult(name, loginVersion)));
      return false;
    }
    List<Consumer<AuthenticationResult>> waiters = waitersByDigest.get(attempt.digest());
    if (waiters != null && waiters.size() < MAX_WAITERS_PER_HASH) {
      waiters.add(callback);
    } else if (waiters == null) {
      waitersByDigest.put(attempt.digest(), new ArrayList<>(List.of(callback)));
      queueCheck(name, password, host, attempt);
      startNextHash();
    } else {
      loop.execute(() -> callback.accept(Refused.UNAVAILABLE));
      return false;
    }
    return true;
  }

  private void queueCheck(String name, String password, String host, AcceptedPassword attempt) {
    ScramCredential credential = selectPasswordCredential(name, findUser(name));
    StoredKeyVerifier verifier = selectVerifier(credential);
    Consumer<Verdict> callback = verdict -> loop.execute(() -> finishHash(name, attempt, verdict));
    Runnable hash =
        () ->
            verifier.verifyKey(
                name,
                attempt.loginVersion(),
                Scram.deriveStoredKey(credential, password),
                callback);
    Check refused =
        checks.addCheck(host, name, new Check(hash, () -> callback.accept(Verdict.UNKNOWN)));
    if (refused != null) {
      refused.refusal().run();
    }
  }

  /** With one hash at a time, the loops that share the workers take turns too. */
  private void startNextHash() {
    Check check = isHashing ? null : checks.pollCheck();
    if (check != null) {
      isHashing = true;
      workers.execute(
          () -> {
            check.hash().run();
            loop.execute(
                () -> {
                  isHashing = false;
                  startNextHash();
                });
          });
    }
  }

  private StoredKeyVerifier selectVerifier(ScramCredential credential) {
    return remoteVerifier != null
            && view.getMetadata().getMembership().upgrade().isActive(ClusterVersion.V4)
        ? remoteVerifier
        : (_, _, storedKey, callback) ->
            callback.accept(
                Scram.verifyStoredKey(credential, storedKey) ? Verdict.VALID : Verdict.INVALID);
  }

  @Nullable User findUser(String name) {
    return view.getMetadata().getAccessControl().getUser(name);
  }

  String createNonce() {
    byte[] nonce = new byte[NONCE_BYTES];
    random.nextBytes(nonce);
    return Base64.getEncoder().encodeToString(nonce);
  }

  /** Returns the user's credential, or else one that looks alike and that no password matches. */
  ScramCredential getCredential(String name, @Nullable User user, Mechanism mechanism) {
    // A salt that differed between nodes would reveal that the user does not exist.
    byte[] saltKey = ("salt:" + view.getMetadata().getAccessControl().decoyKey()).getBytes(UTF_8);
    byte[] salt = Scram.computeHmac(mechanism, saltKey, name);
    ScramCredential decoy =
        Scram.createCredential(
            mechanism, Arrays.copyOf(salt, Scram.SALT_BYTES), Scram.ITERATION_COUNT, secret);
    ScramCredential credential = user == null ? null : user.login().findCredential(mechanism);
    return credential == null ? decoy : credential;
  }

  /** Accepts a proof that was valid under {@code loginVersion}, unless that has since changed. */
  AuthenticationResult createResult(String name, long loginVersion) {
    User user = findUser(name);
    return user != null && user.loginVersion() == loginVersion
        ? new Accepted(new Principal.AuthenticatedUser(user))
        : Refused.BAD_CREDENTIALS;
  }

  /**
   * Refuses a credential that was invalid under {@code loginVersion}, retriably if that version may
   * be outdated.
   */
  Refused createRefusal(String name, long loginVersion) {
    User user = findUser(name);
    return isAvailable()
            && view.isUpToDate()
            && loginVersion == (user == null ? 0 : user.loginVersion())
        ? Refused.BAD_CREDENTIALS
        : Refused.UNAVAILABLE;
  }

  private ScramCredential selectPasswordCredential(String name, @Nullable User user) {
    return user == null || user.login().credentials().isEmpty()
        ? getCredential(name, null, Mechanism.SHA_256)
        : user.login().credentials().getFirst();
  }

  private void finishHash(String name, AcceptedPassword attempt, Verdict verdict) {
    AuthenticationResult result =
        switch (verdict) {
          case VALID -> createResult(name, attempt.loginVersion());
          case INVALID -> createRefusal(name, attempt.loginVersion());
          case UNKNOWN -> Refused.UNAVAILABLE;
        };
    if (result instanceof Accepted) {
      acceptedPasswords.keySet().removeIf(known -> !hasUser(known));
      acceptedPasswords.put(name, attempt);
    }
    requireNonNull(waitersByDigest.remove(attempt.digest()))
        .forEach(waiter -> waiter.accept(result));
  }

  private String computeDigest(String text) {
    return Base64.getEncoder().encodeToString(Scram.computeHmac(Mechanism.SHA_256, secret, text));
  }
}
