package io.onelog.security.device;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.disk.IoExecutor;
import io.onelog.core.loop.EventLoop;
import io.onelog.security.PasswordCheckQueue;
import io.onelog.security.PasswordCheckQueue.Check;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies tokens for one loop, on worker threads, and follows changes of the key file. A file that
 * stays unreadable or invalid may be meant to remove a key, so no new token is accepted meanwhile.
 */
public final class JwtAuthenticator {
  static final Duration RELOAD_INTERVAL = Duration.ofSeconds(2);
  static final int MAX_PENDING_TOKENS = 4096;

  /** Keeps the workers busy while the loop handles results. The other tokens take turns. */
  static final int MAX_RUNNING_TOKENS = 256;

  private static final Logger LOG = LoggerFactory.getLogger(JwtAuthenticator.class);

  /** More reads than it takes to rewrite the file. */
  static final int MAX_FAILED_RELOADS = 2;

  /** The contents of the key file, and their parsed form. */
  private record LoadedKeys(String json, JwtKeySet keySet) {}

  private final EventLoop loop;
  private final JwtConfig config;
  private final IoExecutor.Task<String> keysReader;
  private final Executor workers;
  private final Counter failedReloads;
  private final PasswordCheckQueue checks =
      new PasswordCheckQueue(MAX_PENDING_TOKENS - MAX_RUNNING_TOKENS);
  private LoadedKeys keys;
  private @Nullable String lastReloadError;
  private int consecutiveFailureCount;
  private int runningCount;
  private Runnable changeListener = () -> {};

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
    logSkippedKeys();
    scheduleReload();
  }

  /** Throws {@link IllegalArgumentException} if the key file is unreadable or invalid. */
  public static void checkKeysFile(JwtConfig config, IoExecutor.Task<String> keysReader) {
    loadKeys(config, keysReader, null);
  }

  /**
   * Verifies {@code token}.
   *
   * @param host the client's address, whose tokens must not displace those of other addresses
   * @param callback runs on the loop, never inside this call
   */
  public void authenticateToken(
      byte[] token, String clientId, String host, Consumer<JwtResult> callback) {
    if (consecutiveFailureCount > MAX_FAILED_RELOADS || !loop.getClock().hasBounds()) {
      loop.execute(() -> callback.accept(JwtResult.Refused.UNAVAILABLE));
      return;
    }
    Check check =
        new Check(
            () -> startVerification(token, clientId, callback),
            () -> callback.accept(JwtResult.Refused.OVERLOADED));
    if (runningCount < MAX_RUNNING_TOKENS) {
      check.hash().run();
      return;
    }
    Check refused = checks.addCheck(host, clientId, check);
    if (refused != null) {
      loop.execute(refused.refusal());
    }
  }

  private void startVerification(byte[] token, String clientId, Consumer<JwtResult> callback) {
    runningCount++;
    JwtVerifier verifier = new JwtVerifier(config, keys.keySet(), loop.getClock());
    workers.execute(
        () -> {
          JwtResult result = verifier.verifyToken(token, clientId);
          loop.execute(
              () -> {
                runningCount--;
                Check next = checks.pollCheck();
                if (next != null) {
                  next.hash().run();
                }
                callback.accept(result);
              });
        });
  }

  /** Returns how much longer {@code token} is valid: 0 if it has expired or its key is removed. */
  public long computeRemainingMillis(JwtResult.Accepted token) {
    return keys.keySet().containsKey(token.keyThumbprint())
        ? Math.max(0, token.validUntilMs() - loop.getClock().getEarliestMillis())
        : 0;
  }

  /** Runs {@code listener} after each change of the keys. */
  public void setChangeListener(Runnable listener) {
    changeListener = listener;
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
    consecutiveFailureCount = error == null ? 0 : consecutiveFailureCount + 1;
    if (error != null) {
      failedReloads.increment();
      if (!error.equals(lastReloadError)) {
        LOG.warn("New logins with a JWT will wait until the key file is valid: {}", error);
      }
    } else if (!loaded.equals(keys)) {
      keys = loaded;
      LOG.info("Reloaded {} JWT keys from {}", keys.keySet().keys().size(), config.keysFile());
      logSkippedKeys();
      changeListener.run();
    }
    lastReloadError = error;
    scheduleReload();
  }

  private void logSkippedKeys() {
    keys.keySet()
        .warnings()
        .forEach(warning -> LOG.warn("Skipping a key of {}: {}", config.keysFile(), warning));
  }

  private static LoadedKeys loadKeys(
      JwtConfig config, IoExecutor.Task<String> keysReader, @Nullable LoadedKeys current) {
    try {
      String json = keysReader.run();
      if (current != null && current.json().equals(json)) {
        return current;
      }
      JwtKeySet keySet = JwtKeySet.parse(json);
      if (current == null && keySet.keys().isEmpty() && !keySet.warnings().isEmpty()) {
        throw new IllegalArgumentException(keySet.warnings().getFirst());
      }
      return new LoadedKeys(json, keySet);
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException(config.keysFile() + " is not UTF-8 text", e);
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "cannot read " + config.keysFile() + ": " + e.getClass().getSimpleName(), e);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(config.keysFile() + ": " + e.getMessage(), e);
    }
  }
}
