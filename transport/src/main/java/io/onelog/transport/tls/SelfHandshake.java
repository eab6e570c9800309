package io.onelog.transport.tls;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Runs a handshake in memory between two sessions of one context. */
final class SelfHandshake {
  private SelfHandshake() {}

  /** Returns why either side refused the other, or null if both completed the handshake. */
  static @Nullable HandshakeFailure findFailure(TlsContext context) throws IOException {
    TlsSession client = context.retain().createSession(false);
    try {
      TlsSession server = context.retain().createSession(true);
      try {
        TlsSession.Step step = client.advanceHandshake(new byte[0]);
        for (int index = 0; step.failure == null && step.output.length > 0; index++) {
          step = (index % 2 == 0 ? server : client).advanceHandshake(step.output);
        }
        return step.failure;
      } finally {
        server.free();
      }
    } finally {
      client.free();
    }
  }
}
