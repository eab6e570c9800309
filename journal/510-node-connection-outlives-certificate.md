# A connection between nodes outlived its certificate

**Found by** a review of the documented limits (a model).

**Cause.** `PeerVerifier` judged a node's certificate at the time of the handshake, so that a missed renewal would not stop replication.

**Fix.** It judges it now, as for clients. Forward steps since the handshake do not count, because the nodes need the connection to agree on a correction.

**Cost.** A node with an expired certificate leaves the cluster at once, instead of at its next reconnect. `OnelogCertificateExpiring` fires 21 days before.

**Test.** `NodeAuthenticationTest.shouldDistrustConnectedNodeOnceItsCertificateHasExpired`.
