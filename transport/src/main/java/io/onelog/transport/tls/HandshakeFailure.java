package io.onelog.transport.tls;

import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import javax.net.ssl.SSLException;

/** Why a handshake was refused. */
record HandshakeFailure(Reason reason, String detail) {
  /** The values of the counter's {@code reason} tag. */
  enum Reason {
    PLAINTEXT,
    NO_CERTIFICATE,
    UNTRUSTED,
    EXPIRED,
    WRONG_IDENTITY,
    PEER_ALERT,
    DIAL_TIMEOUT,
    PROTOCOL
  }

  /** Classifies the exception of a certificate's verification. */
  static HandshakeFailure fromVerification(Throwable error) {
    Throwable cause = error;
    while (cause.getCause() != null) {
      cause = cause.getCause();
    }
    boolean isExpired =
        cause instanceof CertificateExpiredException
            || cause instanceof CertificateNotYetValidException;
    return new HandshakeFailure(
        isExpired ? Reason.EXPIRED : Reason.UNTRUSTED, String.valueOf(cause.getMessage()));
  }

  /** Classifies the exception of the JDK's engine, which tells most causes apart by text only. */
  static HandshakeFailure fromJdkError(SSLException error) {
    if (error.getCause() instanceof PeerVerifier.RefusedException refusal) {
      return refusal.getFailure();
    }
    String message = String.valueOf(error.getMessage());
    if (message.contains("Empty client certificate chain")) {
      return new HandshakeFailure(Reason.NO_CERTIFICATE, message);
    }
    return new HandshakeFailure(
        message.contains("Received fatal alert") ? Reason.PEER_ALERT : Reason.PROTOCOL, message);
  }

  /** Classifies an entry of BoringSSL's error queue. */
  static HandshakeFailure fromLibraryError(String error) {
    String name = error.substring(error.lastIndexOf(':') + 1);
    if (name.equals("PEER_DID_NOT_RETURN_A_CERTIFICATE")) {
      return new HandshakeFailure(Reason.NO_CERTIFICATE, name);
    }
    return new HandshakeFailure(
        name.contains("_ALERT_") ? Reason.PEER_ALERT : Reason.PROTOCOL, name);
  }
}
