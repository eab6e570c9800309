# A session ticket outlived its intermediate certificate

Found by a tester who reviewed the fixes to connections, access and TLS (a model). A device resumed its TLS session and logged in 15 s after its intermediate certificate
had expired. A full handshake was refused.

**Cause.** Only [the leaf's expiry](276-old-ticket-locks-out-renewed-device.md) limited a ticket's lifetime.

**Fix.** The next expiry in the chain does. An open connection still lasts until its leaf expires.

**Test.** `TlsListenerTest.shouldNotResumeSessionWhoseIntermediateHasExpired`.
