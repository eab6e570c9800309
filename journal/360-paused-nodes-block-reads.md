# A survivor served no partition of two paused nodes

**Found by** the tester of request histories (a model). With two of three nodes paused, 8 of 12 partitions were unreadable after 80 s.

**Cause.** `PeerLink` reported a peer as connected after the TCP handshake, which the kernel of a paused process completes. The survivor took the
leaders for reachable, and did not become their fallback.

**Fix.** The link reports the connection when the peer's `Select` frame arrives. For the dialing side that is one round trip later.

**Test.** `ConsumersDuringOutageTest.shouldServePartitionsOfPausedLeaders`.
