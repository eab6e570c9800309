package io.onelog.transport.tls;

import java.io.IOException;

/** A TLS library's form of one version of a listener's files. Thread-safe. */
sealed interface TlsContext permits NativeContext, JdkContext {
  /** The session takes over one reference to this context. */
  TlsSession createSession(boolean isServer) throws IOException;

  PeerVerifier getVerifier();

  TlsContext retain();

  void release();
}
