# A renewal with P-521 keys stopped the cluster

Found by the tester of clients and connectors (a model). Three nodes reloaded P-521 certificates and reported them valid.
After their connections were reset, no node could reach another (`NO_COMMON_SIGNATURE_ALGORITHMS`).

**Cause.** A node checked its new certificate with the JDK's rules only. BoringSSL does not verify P-521 signatures by default.

**Fix.** The cluster port completes a handshake with itself in memory before it installs new files, which applies every
limit of the library. If that fails, the node keeps its previous pair and sets `onelog_tls_files_invalid`; at start-up it stops with the reason.

**Still open.** An MQTT or Kafka client with a P-521 key is refused in the handshake. The binding has no call that sets the
algorithms for verification, and its native library exports none of BoringSSL's symbols.

**Tests.** `NodeAuthenticationTest.shouldKeepCertificateIfPeersCannotVerifyKeyOfRenewal`. Expected to fail: `TlsListenerTest.shouldAcceptClientCertificateWithP521Key`.
