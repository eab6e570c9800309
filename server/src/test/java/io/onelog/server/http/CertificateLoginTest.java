package io.onelog.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.onelog.core.net.PeerIdentity;
import io.onelog.server.config.HttpConfig;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CertificateLoginTest {
  private static final class LoginExchange implements HttpExchange {
    final HttpRequest head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/login");
    @Nullable PeerIdentity identity = new PeerIdentity(PeerIdentity.Kind.USER, "operator", 0);

    @Override
    public HttpRequest getHead() {
      return head;
    }

    @Override
    public String getClientHost() {
      return "client";
    }

    @Override
    public boolean isEncrypted() {
      return true;
    }

    @Override
    public @Nullable PeerIdentity readPeerIdentity() {
      return identity;
    }

    @Override
    public byte[] readBody(int bodyBytes) {
      return new byte[0];
    }

    @Override
    public boolean isAbandoned() {
      return false;
    }

    @Override
    public void abort() {}
  }

  private final Logins logins = new Logins(HttpConfig.DEFAULT, () -> 0);
  private final LoginExchange exchange = new LoginExchange();

  @Test
  void shouldRefuseTokenOnceItsCertificateIsInvalid() throws IOException {
    String token = requestToken();
    assertThat(logins.authenticateToken(token).isValid()).isTrue();

    exchange.identity = null;

    assertThatThrownBy(() -> logins.authenticateToken(token)).hasMessageContaining("log in again");
  }

  @Test
  void shouldKeepTokenOfPasswordLoginThatAlsoPresentedCertificate() throws IOException {
    exchange.head.headers().set("Authorization", "Basic YTpi");
    String token = requestToken();

    exchange.identity = null;

    assertThat(logins.authenticateToken(token).isValid()).isTrue();
  }

  private String requestToken() throws IOException {
    List<String> tokens = new ArrayList<>();
    Routes routes = new Routes();
    routes.addRoute(
        "GET",
        "/login",
        Permission.AUTHENTICATED,
        request -> tokens.add(logins.createToken(request.getCaller())));
    new RequestDispatcher(
            HttpConfig.DEFAULT,
            routes,
            HttpAuthenticator.ANONYMOUS,
            logins,
            new CrossSiteGuard(false, "localhost"),
            new SimpleMeterRegistry())
        .handleRequest(exchange, _ -> {});
    return tokens.getFirst();
  }
}
