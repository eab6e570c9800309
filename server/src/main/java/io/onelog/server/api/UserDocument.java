package io.onelog.server.api;

import io.onelog.metadata.access.User;
import io.onelog.security.Scram;
import io.onelog.server.http.ApiRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A user as the HTTP API shows it, without any secret.
 *
 * @param certificate whether the user's certificate authenticates it
 */
public record UserDocument(
    String name,
    List<String> roles,
    boolean hasPassword,
    boolean certificate,
    long writeBytesPerSecond,
    long readBytesPerSecond) {

  /** The answer to {@code GET /v1/users}. */
  public record Listing(long version, List<UserDocument> users) {}

  /**
   * The body that creates or changes a user. An absent field keeps its value or default.
   *
   * @param password empty to remove the password
   */
  public record Settings(
      @Nullable String password,
      @Nullable List<String> roles,
      @Nullable Boolean certificate,
      @Nullable Long writeBytesPerSecond,
      @Nullable Long readBytesPerSecond) {

    public Settings {
      if (password != null && !password.isEmpty()) {
        Scram.checkPassword(password);
      }
      if (roles != null) {
        roles.forEach(role -> ApiRequest.requireField(role, "roles[]"));
      }
    }

    @Override
    public String toString() {
      return "Settings[roles=" + roles + ", certificate=" + certificate + "]";
    }
  }

  static UserDocument of(User user) {
    return new UserDocument(
        user.name(),
        user.roles(),
        !user.login().credentials().isEmpty(),
        user.login().acceptsCertificate(),
        user.quota().writeBytesPerSecond(),
        user.quota().readBytesPerSecond());
  }
}
