# A resumed node staged the forwarded offsets of an aborted transaction in the next one

**Found by** a model tester, on real processes: 8 of 32 groups skipped input.

**Cause.** A forwarded TxnOffsetCommit waited in a paused coordinator's socket. Its age is relative, so it omitted the pause, and only destructive requests asked their sender whether the client still waited.

**Rule.** A request that no epoch or sequence fences is not executed once its client has given it up. `AbandonedRequestCheck` says which requests those are.

**Fix.** `ForwardedRequestServer` also asks before a TxnOffsetCommit from before KIP-890. A pause after the request's arrival counts toward its age, as before. The sender answers without probing its client again.

**Cost.** One more round trip between two nodes for such a request. No format changes.

**Test.** `TransactionFailoverTest.shouldNotStageForwardedOffsetsThatOutlastPauseOfGroupCoordinator` failed before the fix. The tester's script then showed 0 of 32, in one run.
