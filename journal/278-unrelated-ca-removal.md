# Removing one CA closed resumed sessions of another

Found by the tester of access control (a model): 10 of 10 resumed connections with an intermediate CA were closed.

**Cause.** Only the leaf was read from a ticket. No CA of the file had issued it, so the connection depended on all of them.

**Fix.** The ticket also holds the intermediate certificates, and `TlsSession` reads them.

**Test.** `TlsListenerTest.shouldKeepResumedSessionOfIntermediateWhenOtherAuthorityIsRemoved`.
