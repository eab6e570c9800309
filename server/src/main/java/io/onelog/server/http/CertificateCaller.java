package io.onelog.server.http;

/** A caller that is valid only while the certificate of {@code exchange}, its credential, is. */
record CertificateCaller(Caller caller, HttpExchange exchange) implements ForwardingCaller {
  @Override
  public boolean isValid() {
    return caller.isValid() && exchange.readPeerIdentity() != null;
  }
}
