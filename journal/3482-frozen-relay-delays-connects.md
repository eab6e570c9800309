# A frozen relay dropped the message of an unanswered connection

**Found by** a tester, by reading, and confirmed in the simulator. It has not been shown on real processes.

**Symptom.** With six storage nodes and the resend timeout at its cap of 600 ms, a gateway's relay froze. Five clients sent CONNECT and a QoS 0 PUBLISH, closed, and connected to another gateway 350 ms later.
Four messages were dropped, although both gateways and those session shards' leaders were healthy. Four of five takeovers also exceeded the 250 ms after which a leader skips the gateway of a clean session.
A first test with three storage nodes and one client passed. Probably its leader became the next relay, since any direct frame carries the pending ones.

**Cause.** Every session frame was [forwardable](3480-forwarded-session-frames.md), so a CONNECT waited for the resend timeout, and the newer one overtook it by more than `UNORDERED_WINDOW_NANOS`.

**Fix.** A frame with a request or event that starts, takes over or ends a connection is not forwardable. It follows copies of the earlier forwarded frames, so nothing before it waits for the relay either.
A cap of the timeout below 250 ms was rejected: it applies to each direction, and it would end forwarding in a congestion. [The cost](3481-forwarding-slows-connect-storm.md) is packets during a storm.

**Tests.** `ForwardedConnectTest.shouldStoreMessageOfUnansweredConnectionWhileRelayIsFrozen` and `shouldTakeOverWithinAnswerTimeoutWhileRelayIsFrozen`.
