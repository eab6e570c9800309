# 665: A connection outlived its intermediate certificate

**Found by** the tester of clients (a model). 15 s after the intermediate had expired, the connection still answered PINGREQ.

**Cause.** `VerifiedPeer.notAfterMillis` was the leaf's. Only session tickets used the whole chain.

**Fix.** It is the chain's first expiry, for connections and tickets alike.

**Test.** `TlsListenerTest.shouldDistrustPeerOnceItsIntermediateHasExpired`.
