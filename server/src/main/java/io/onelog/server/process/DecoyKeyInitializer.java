package io.onelog.server.process;

import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.Command;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.access.AccessChange;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;

/** Gives the cluster its {@link io.onelog.metadata.access.AccessControl#decoyKey}. */
final class DecoyKeyInitializer {
  private static final int KEY_BYTES = 32;
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  private DecoyKeyInitializer() {}

  /** Submits a random key until the image has one. The node must have registered. */
  static void initializeKey(EventLoop loop, MetadataClient metadata) {
    if (metadata.getMetadata().getAccessControl().decoyKey().isEmpty()) {
      byte[] key = new byte[KEY_BYTES];
      new SecureRandom().nextBytes(key);
      metadata.submit(
          new Command.ChangeAccess(
              new AccessChange.InitializeDecoyKey(HexFormat.of().formatHex(key))),
          _ -> loop.schedule(RETRY_INTERVAL, () -> initializeKey(loop, metadata)));
    }
  }
}
