package io.onelog.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.server.config.HttpConfig;
import org.junit.jupiter.api.Test;

class LoginsTest {
  private long nowNanos;
  private final Logins logins = new Logins(HttpConfig.DEFAULT, () -> nowNanos);
  private final String token = logins.createToken(Caller.ANONYMOUS);

  @Test
  void shouldExpireTokenThatWasExchangedMeanwhile() {
    nowNanos = HttpConfig.DEFAULT.loginTimeout().toNanos();
    String exchanged = logins.createToken(logins.authenticateToken(token));
    nowNanos++;

    assertRefused(exchanged);
  }

  @Test
  void shouldRefuseRevokedToken() {
    logins.revokeToken(logins.authenticateToken(token));

    assertRefused(token);
  }

  @Test
  void shouldEndOldestLoginAboveLimit() {
    for (int i = 0; i < HttpConfig.DEFAULT.maxLogins(); i++) {
      logins.createToken(Caller.ANONYMOUS);
    }

    assertRefused(token);
  }

  @Test
  void shouldKeepLoginOfOtherUserAboveLimit() {
    Caller viewer =
        new Caller() {
          @Override
          public String getName() {
            return "viewer";
          }

          @Override
          public boolean isValid() {
            return true;
          }

          @Override
          public boolean isAllowed(Permission permission, String resource) {
            return false;
          }
        };
    String firstViewerToken = logins.createToken(viewer);
    for (int i = 0; i < HttpConfig.DEFAULT.maxLogins(); i++) {
      logins.createToken(viewer);
    }

    assertThat(logins.authenticateToken(token).getName()).isEqualTo(Caller.ANONYMOUS.getName());
    assertRefused(firstViewerToken);
  }

  private void assertRefused(String refusedToken) {
    assertThatThrownBy(() -> logins.authenticateToken(refusedToken))
        .isInstanceOf(ApiException.class)
        .hasMessageContaining("log in again");
  }
}
