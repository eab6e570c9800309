# The cluster stalled when certificates that had been renewed expired

**Found by** the tester of the clock fixes (a model). All three nodes had loaded new certificates. At the expiry of the old ones, the
controller lost its quorum and publishes waited 1.7 to 1.9 s.

**Cause.** An open connection keeps the certificate of its handshake. The [filter for starting nodes](511-expired-node-accepted-at-start.md) dropped
its messages from the expiry until the periodic check closed it.

**Fix.** The filter applies only to a certificate that had expired at the handshake. The slowest publish then took 0.4 s, as without an expiry.

**Test.** `NodeAuthenticationTest.shouldNotDropMessagesOfNodeWhoseCertificateExpiredAfterHandshake`.
