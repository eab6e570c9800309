package io.onelog.metadata.access;

import io.onelog.core.codec.AddedIn;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A person or a service. Devices are too many for the controller and are not users.
 *
 * @param login how the user authenticates
 * @param loginVersion changes with {@code login}, and differs from that of any deleted user of the
 *     same name. A connection is valid while the value is the one that it authenticated under. The
 *     controller sets it.
 * @param firstLoginVersion the {@code loginVersion} at the user's creation, so lower ones belong to
 *     deleted users of the same name; 0 for a user from before format version 5
 */
public record User(
    String name,
    List<String> roles,
    Login login,
    Quota quota,
    long loginVersion,
    @AddedIn(formatVersion = 5) long firstLoginVersion) {
  private static final int MAX_ROLE_COUNT = 32;

  /**
   * The accepted proofs of identity.
   *
   * @param credentials at most one for each mechanism; empty if the user has no password
   * @param acceptsCertificate whether a verified client certificate with the user's name suffices
   */
  public record Login(List<ScramCredential> credentials, boolean acceptsCertificate) {
    public Login {
      credentials = List.copyOf(credentials);
    }

    public @Nullable ScramCredential findCredential(ScramCredential.Mechanism mechanism) {
      return credentials.stream()
          .filter(credential -> credential.mechanism() == mechanism)
          .findFirst()
          .orElse(null);
    }
  }

  /** The Kafka throughput of all of a user's connections to one node. 0 means no limit. */
  public record Quota(long writeBytesPerSecond, long readBytesPerSecond) {
    public static final Quota UNLIMITED = new Quota(0, 0);

    public Quota {
      if (writeBytesPerSecond < 0 || readBytesPerSecond < 0) {
        throw new IllegalArgumentException(
            "expected 0 or more, got writeBytesPerSecond=%d, readBytesPerSecond=%d"
                .formatted(writeBytesPerSecond, readBytesPerSecond));
      }
    }
  }

  /** Throws {@link IllegalArgumentException} with a message that is fit for a client. */
  public User {
    Subject.checkName(Subject.Kind.USER, name);
    roles = roles.stream().distinct().sorted().toList();
    roles.forEach(role -> Subject.checkName(Subject.Kind.ROLE, role));
    if (roles.size() > MAX_ROLE_COUNT) {
      throw new IllegalArgumentException(
          "roleCount=" + roles.size() + " exceeds " + MAX_ROLE_COUNT);
    }
  }

  public User(String name, List<String> roles, Login login, Quota quota, long loginVersion) {
    this(name, roles, login, quota, loginVersion, 0);
  }

  /** Returns whether the user has the administrator role and a way to authenticate. */
  public boolean isAdministrator() {
    return roles.contains(AccessControl.ADMIN_ROLE)
        && (login.acceptsCertificate() || !login.credentials().isEmpty());
  }

  public User withRoles(List<String> newRoles) {
    return new User(name, newRoles, login, quota, loginVersion, firstLoginVersion);
  }

  public User withLogin(Login newLogin) {
    return new User(name, roles, newLogin, quota, loginVersion, firstLoginVersion);
  }

  public User withQuota(Quota newQuota) {
    return new User(name, roles, login, newQuota, loginVersion, firstLoginVersion);
  }

  public User withLoginVersions(long newLoginVersion, long newFirstLoginVersion) {
    return new User(name, roles, login, quota, newLoginVersion, newFirstLoginVersion);
  }
}
