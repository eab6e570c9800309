# Open: a release or takeover misses a DISCONNECT behind a QoS 0 burst

**Found by** a tester of [the search for an unread DISCONNECT](715-unread-disconnect-at-takeover-or-release.md) (a model). In a healthy cluster, a device
with the default rate limit wrote a burst of QoS 0 readings and DISCONNECT to its socket.

| 0.2 s later | Will | Readings delivered |
|---|---|---|
| SIGTERM to its gateway | published in 2 of 2 runs, and by the previous release | 5,898 and 10,898 of 60,000 |
| A reconnect through another gateway; the burst used a topic alias | published in 2 of 2 runs | 221,633 of 240,000 |

With a wait of 12 s instead, every reading arrived and no will. The reconnect also passed without the alias, whose short packets let more of them wait in the socket buffers.

**Cause.** `MqttConnection.finishExchanges` ignores unread input, so `ConnectionReleaser.tryClose` closes a connection without open exchanges at once.
At a takeover, `updateFlowControl` applies the rate limit during the 5 s of the drain and the 0.5 s of the search.

No fix has been attempted. Direction: let a release wait for unread input, and exempt the search from the rate limit.

**Test.** `RateLimitTest.shouldApplyThrottledDisconnectAtTakeoverOrRelease`, expected to fail.
