package io.onelog.server;

import io.onelog.core.Environment;
import io.onelog.core.TextFiles;
import io.onelog.metadata.MetadataView;
import io.onelog.mqtt.ClientAuthenticator;
import io.onelog.security.Authorizer;
import io.onelog.security.SecurityConfig;
import io.onelog.security.StoredKeyVerifier;
import io.onelog.security.device.JwtAuthenticator;
import io.onelog.security.device.JwtConfig;
import java.nio.file.Files;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Assembles the authenticator of a gateway, with the process's threads for token signatures. */
final class ClientAuthenticators {
  /** Started on first use. Half of the processors stay free for connected clients in a storm. */
  private static final Executor TOKEN_THREADS =
      Executors.newFixedThreadPool(
          Math.max(1, Runtime.getRuntime().availableProcessors() / 2),
          Thread.ofPlatform().name("token-verification-", 1).daemon().factory());

  private ClientAuthenticators() {}

  /** Returns null if the MQTT listener does not authenticate. */
  static @Nullable ClientAuthenticator create(
      Environment environment,
      SecurityConfig config,
      MetadataView view,
      @Nullable StoredKeyVerifier verifier) {
    if (!config.authenticatesMqtt()) {
      return null;
    }
    JwtConfig jwt = config.devices().jwt();
    return new ClientAuthenticator(
        environment,
        new Authorizer(view),
        UserAuthenticators.create(environment.loop(), view, verifier),
        config.devices().passwordDigester(),
        jwt == null
            ? null
            : new JwtAuthenticator(
                environment,
                jwt,
                () -> TextFiles.decodeText(Files.readAllBytes(jwt.keysFile())),
                TOKEN_THREADS));
  }
}
