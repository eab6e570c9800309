package io.onelog.server.http;

import io.onelog.metadata.access.User;
import io.onelog.security.Scram;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Also accepts the password of this node's uncommitted {@code security.reset_admin_password}, for
 * cluster operations only. After a restore, the controller cannot commit the reset until an
 * authenticated operator has run {@code accept-loss}.
 */
public final class PendingResetAuthenticator implements HttpAuthenticator {
  private final HttpAuthenticator delegate;
  private final Supplier<@Nullable User> pendingReset;

  /** Bounds the CPU that wrong passwords can take to one thread. */
  private final Semaphore hashPermit = new Semaphore(1);

  /**
   * Creates the authenticator.
   *
   * @param pendingReset returns, on any thread, the user that the reset will save, or null if no
   *     reset is pending
   */
  public PendingResetAuthenticator(
      HttpAuthenticator delegate, Supplier<@Nullable User> pendingReset) {
    this.delegate = delegate;
    this.pendingReset = pendingReset;
  }

  @Override
  public Caller authenticate(Credentials credentials) {
    // Read first, because the reset may commit just after the delegate has refused its password.
    User user = pendingReset.get();
    try {
      return delegate.authenticate(credentials);
    } catch (ApiException refusal) {
      if (user != null && matchesPassword(user, credentials)) {
        return new ResetCaller(user.name());
      }
      throw refusal;
    }
  }

  private boolean matchesPassword(User user, Credentials credentials) {
    String password = credentials.password();
    if (!user.name().equals(credentials.userName())
        || password == null
        || password.isEmpty()
        || password.length() > Scram.MAX_PASSWORD_LENGTH) {
      return false;
    }
    if (!hashPermit.tryAcquire()) {
      throw new ApiException(
          ApiException.Code.UNAVAILABLE, "another check of the reset password is in progress");
    }
    try {
      return Scram.verifyPassword(user.login().credentials().getFirst(), password);
    } finally {
      hashPermit.release();
    }
  }

  private final class ResetCaller implements Caller {
    private final String name;

    ResetCaller(String name) {
      this.name = name;
    }

    @Override
    public String getName() {
      return name;
    }

    @Override
    public boolean isValid() {
      return pendingReset.get() != null;
    }

    @Override
    public boolean isAllowed(Permission permission, String resource) {
      return permission == Permission.DESCRIBE_CLUSTER || permission == Permission.ALTER_CLUSTER;
    }

    /** Makes a denial retriable, because the committed reset grants every permission. */
    @Override
    public boolean isUpToDate() {
      return false;
    }
  }
}
