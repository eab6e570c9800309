package io.onelog.security.device;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.disk.IoExecutor;
import io.onelog.core.loop.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies tokens for one loop, on worker threads, and follows changes of the key file. While that
 * file is unreadable or invalid, the previous keys stay in use.
 */
public final class JwtAuthenticator {
  static final Duration RELOAD_INTERVAL = Duration.ofSeconds(2);
  static final int MAX_PENDING_TOKENS = 4096;

  private static final Logger LOG = LoggerFactory.getLogger(JwtAuthenticator.class);

  /** The contents of the key file, with the verifier that was built from them. */
  private record LoadedKeys(String json, JwtVerifier verifier) {}

  private final EventLoop loop;
  private final JwtConfig config;
  private final IoExecutor.Task<String> keysReader;
  private final Executor workers;
  private final Counter failedReloads;
  private LoadedKeys keys;
  private @Nullable String lastReloadError;
  private int pendingCount;

  /**
   * Reads the key file, which blocks.
   *
   * @param keysReader returns the text of the key file, on any thread
   * @throws IllegalArgumentException if it is unreadable or invalid
   */
  public JwtAuthenticator(
      Environment environment,
      JwtConfig config,
      IoExecutor.Task<String> keysReader,
      Executor workers) {
    this.keysReader = keysReader;
    this.loop = environment.loop();
    this.config = config;
    this.workers = workers;
    failedReloads = environment.metrics().counter("onelog.security.jwt.reloads.failed");
    keys = loadKeys(config, keysReader, null);
    scheduleReload();
  }

  /** Throws {@link IllegalArgumentException} if the key file is unreadable or invalid. */
  public static void checkKeysFile(JwtConfig config, IoExecutor.Task<String> keysReader) {
    loadKeys(config, keysReader, null);
  }

  /** Verifies {@code token}. The {@code callback} runs on the loop, never inside this call. */
  public void authenticateToken(byte[] token, String clientId, Consumer<JwtResult> callback) {
    if (pendingCount >= MAX_PENDING_TOKENS) {
      loop.execute(() -> callback.accept(JwtResult.Refused.OVERLOADED));
      return;
    }
    pendingCount++;
    JwtVerifier verifier = keys.verifier();
    long nowMs = loop.getClock().getTimeMillis();
    workers.execute(
        () -> {
          JwtResult result = verifier.verifyToken(token, clientId, nowMs);
          loop.execute(
              () -> {
                pendingCount--;
                callback.accept(result);
              });
        });
  }

  private void scheduleReload() {
    LoadedKeys current = keys;
    loop.schedule(RELOAD_INTERVAL, () -> workers.execute(() -> reloadKeys(current)));
  }

  /** Runs on a worker thread. */
  private void reloadKeys(LoadedKeys current) {
    try {
      LoadedKeys loaded = loadKeys(config, keysReader, current);
      loop.execute(() -> finishReload(loaded, null));
    } catch (IllegalArgumentException e) {
      loop.execute(() -> finishReload(current, e.getMessage()));
    }
  }

  private void finishReload(LoadedKeys loaded, @Nullable String error) {
    if (error != null) {
      failedReloads.increment();
      if (!error.equals(lastReloadError)) {
        LOG.warn("Keeping the previous JWT keys: {}", error);
      }
    } else if (!loaded.equals(keys)) {
      LOG.info("Reloaded the JWT keys from {}", config.keysFile());
    }
    keys = loaded;
    lastReloadError = error;
    scheduleReload();
  }

  private static LoadedKeys loadKeys(
      JwtConfig config, IoExecutor.Task<String> keysReader, @Nullable LoadedKeys current) {
    try {
      String json = keysReader.run();
      return current != null && current.json().equals(json)
          ? current
          : new LoadedKeys(json, new JwtVerifier(config, json));
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "cannot read " + config.keysFile() + ": " + e.getClass().getSimpleName(), e);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(config.keysFile() + ": " + e.getMessage(), e);
    }
  }
}
