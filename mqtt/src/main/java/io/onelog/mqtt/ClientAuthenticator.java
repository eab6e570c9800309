package io.onelog.mqtt;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.onelog.core.Environment;
import io.onelog.core.net.Connection;
import io.onelog.core.net.PeerIdentity;
import io.onelog.security.AuthenticationResult;
import io.onelog.security.Authorizer;
import io.onelog.security.Permissions;
import io.onelog.security.Principal;
import io.onelog.security.UserAuthenticator;
import io.onelog.security.device.JwtAuthenticator;
import io.onelog.security.device.JwtResult;
import io.onelog.security.device.JwtVerifier;
import io.onelog.security.device.PasswordDigester;
import io.onelog.session.CloseReason;
import io.onelog.session.Login;
import io.onelog.session.Will;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds out who sent a CONNECT, and whether the rules allow its client id and will. The first row
 * that applies decides:
 *
 * <pre>
 * the certificate is that of the device with this client id   that device
 * the user name is a user's, and there is a password          that user
 * the certificate is a user's                                 that user
 * the password has the form of a JSON Web Token               the device with this client id
 * there is a password                                         the same, if its session shard agrees
 * </pre>
 *
 * <p>Revocation and the ownership of the session are left to the session shard, and so is reporting
 * a denial to a device whose password it has yet to check.
 */
public final class ClientAuthenticator {
  /** Longer than any process runs, and short enough to add to the monotonic clock. */
  private static final long MAX_VALIDITY_MS = Duration.ofDays(36_500).toMillis();

  sealed interface Outcome {}

  /** The connection may go on while {@code token}, if it has one, is valid. */
  record Accepted(Login login, Permissions permissions, JwtResult.@Nullable Accepted token)
      implements Outcome {}

  record Refused(CloseCause cause) implements Outcome {}

  private final Environment environment;
  private final Authorizer authorizer;
  private final UserAuthenticator users;
  private final PasswordDigester digester;
  private final @Nullable JwtAuthenticator tokens;

  /** Creates the authenticator of one gateway. {@code tokens} is null if none is accepted. */
  public ClientAuthenticator(
      Environment environment,
      Authorizer authorizer,
      UserAuthenticator users,
      PasswordDigester digester,
      @Nullable JwtAuthenticator tokens) {
    this.environment = environment;
    this.authorizer = authorizer;
    this.users = users;
    this.digester = digester;
    this.tokens = tokens;
  }

  boolean isUpToDate() {
    return authorizer.isUpToDate();
  }

  void addChangeListener(Runnable listener) {
    authorizer.addChangeListener(listener);
    if (tokens != null) {
      tokens.setChangeListener(listener);
    }
  }

  /** Returns how much longer {@code token} is valid: 0 if it has expired or its key is removed. */
  long computeRemainingNanos(JwtResult.Accepted token) {
    long remainingMillis = requireNonNull(tokens).computeRemainingMillis(token);
    return TimeUnit.MILLISECONDS.toNanos(Math.min(remainingMillis, MAX_VALIDITY_MS));
  }

  /**
   * Passes the outcome to {@code callback} on the loop, during this call or later. Returns whether
   * it waits for the hash of a user's password.
   */
  boolean authenticate(ConnectRequest request, Connection socket, Consumer<Outcome> callback) {
    PeerIdentity certificate = socket.getPeerIdentity();
    String userName = request.packet().userName();
    byte[] password = request.packet().password();
    PeerIdentity.Kind certificateKind = certificate == null ? null : certificate.kind();
    String certificateName = certificate == null ? "" : certificate.name();
    if (!users.isAvailable()) {
      callback.accept(new Refused(CloseCause.AUTHENTICATION_OVERLOAD));
    } else if (certificateKind == PeerIdentity.Kind.DEVICE
        && certificateName.equals(request.clientId())) {
      callback.accept(authorizeDevice(request, null, null));
    } else if (userName != null && password != null && users.hasUser(userName)) {
      return users.authenticatePassword(
          userName,
          new String(password, UTF_8),
          socket.getRemoteAddress().host(),
          result -> callback.accept(authorizeUser(request, result, CloseCause.BAD_USER_PASSWORD)));
    } else if (certificateKind == PeerIdentity.Kind.USER) {
      AuthenticationResult result = users.authenticateCertificate(certificateName);
      callback.accept(authorizeUser(request, result, CloseCause.BAD_CERTIFICATE));
    } else if (password == null) {
      callback.accept(
          new Refused(
              certificate == null ? CloseCause.NO_CREDENTIALS : CloseCause.BAD_CERTIFICATE));
    } else if (tokens != null && JwtVerifier.hasTokenSyntax(password)) {
      tokens.authenticateToken(
          password,
          request.clientId(),
          socket.getRemoteAddress().host(),
          result -> callback.accept(authorizeToken(request, result)));
    } else {
      byte[] digest = digester.digestPassword(request.clientId(), password);
      callback.accept(authorizeDevice(request, digest, null));
    }
    return false;
  }

  private Outcome authorizeUser(
      ConnectRequest request, AuthenticationResult result, CloseCause refusalCause) {
    if (result instanceof AuthenticationResult.Accepted(Principal principal)) {
      return authorizeLogin(request, new Login(principal, null), null);
    }
    return new Refused(
        result == AuthenticationResult.Refused.UNAVAILABLE
            ? CloseCause.AUTHENTICATION_OVERLOAD
            : refusalCause);
  }

  private Outcome authorizeToken(ConnectRequest request, JwtResult result) {
    return switch (result) {
      case JwtResult.Accepted token -> authorizeDevice(request, null, token);
      case JwtResult.Refused refused -> {
        environment
            .metrics()
            .counter(
                "onelog.mqtt.tokens.refused", "reason", refused.name().toLowerCase(Locale.ROOT))
            .increment();
        yield new Refused(
            refused == JwtResult.Refused.OVERLOADED || refused == JwtResult.Refused.UNAVAILABLE
                ? CloseCause.AUTHENTICATION_OVERLOAD
                : CloseCause.BAD_TOKEN);
      }
    };
  }

  private Outcome authorizeDevice(
      ConnectRequest request,
      byte @Nullable [] passwordDigest,
      JwtResult.@Nullable Accepted token) {
    Login login = new Login(new Principal.Device(request.clientId()), passwordDigest);
    return authorizeLogin(request, login, token);
  }

  private Outcome authorizeLogin(
      ConnectRequest request, Login login, JwtResult.@Nullable Accepted token) {
    Permissions permissions = authorizer.getPermissions(login.principal(), request.clientId());
    CloseReason denial = findDenial(permissions, request.packet().will());
    if (denial != null && login.passwordDigest() == null) {
      return new Refused(CloseCause.fromSessionReason(denial));
    }
    return new Accepted(
        new Login(login.principal(), login.passwordDigest(), denial), permissions, token);
  }

  private static @Nullable CloseReason findDenial(Permissions permissions, @Nullable Will will) {
    if (!permissions.canConnect()) {
      return CloseReason.CLIENT_ID_NOT_AUTHORIZED;
    }
    return will == null || permissions.canPublish(will.message().topic())
        ? null
        : CloseReason.WILL_NOT_AUTHORIZED;
  }
}
