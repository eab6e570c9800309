# An old session ticket locked out a device with a renewed certificate

Found by the tester of clients and connectors (a model). A device offered a ticket from before its previous certificate expired.
Nine of nine handshakes resumed, and the node then closed the connection without an alert.

**Cause.** The ticket outlived its certificate, which the node can check only after the handshake.

**Fix.** The verification callback limits the session's lifetime to the certificate's, so BoringSSL ignores the ticket and makes a full handshake.
BoringSSL judges tickets by the host's clock, so the check after the handshake stays for a host whose clock is behind.

**Cost.** In a certificate's last 7 days, tickets are renewed for 2 days after a full handshake instead of 7.

**Test.** `TlsListenerTest.shouldNotResumeSessionWhoseCertificateHasExpired`.
