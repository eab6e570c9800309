# A voter restarted with an erased log and kept its vote

**Found by** the tester of the cluster (a model). `controller/` was deleted under a running voter, and the leader was killed. The voter elected
a lagging node, and an acknowledged stream vanished.

**Cause.** A restart of Ratis within a process compared the log with the index that was applied at boot, which is 0 in a first boot.
It formatted missing storage under the same voter id.

**Fix.** Each server passes a `LogExpectation` to the next: its storage exists, and reaches the last flushed index. Storage that has existed
is never formatted again. `CommittedEntryGuard` gets the latest applied index too. A voter that falls short
[stays stopped](121-wrong-owner-discards-voters.md) until the others can admit a new id.

**Test.** `VoterRecoveryTest.shouldNotRestartWithLogThatWasErasedOrRolledBackWhileRunning` fails in both cases without the fix.
