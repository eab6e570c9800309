package io.onelog.server;

import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.MetadataView;
import io.onelog.security.StoredKeyVerifier;
import io.onelog.security.UserAuthenticator;
import java.security.SecureRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Gives authenticators the process's hashing thread and a strong random source. */
public final class UserAuthenticators {
  /** One thread, started on first use, bounds the CPU that wrong passwords can take. */
  private static final Executor HASHING_THREAD =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("password-hashing").daemon().factory());

  private UserAuthenticators() {}

  /**
   * Returns an authenticator for {@code loop}, to which {@code view} is confined.
   *
   * @param verifier {@link Node#getRemoteKeyVerifier}
   */
  public static UserAuthenticator create(
      EventLoop loop, MetadataView view, @Nullable StoredKeyVerifier verifier) {
    return new UserAuthenticator(loop, view, HASHING_THREAD, new SecureRandom(), verifier);
  }
}
