# A damaged `raft-meta.conf` let two of five voters form a quorum

**Found by** the second tester of the operator's tools (a model). Both sides of a partition acknowledged a stream, and the majority's vanished.

**Cause.** Ratis only logs an invalid configuration file. Once the log was purged, the voter fell back on the three founders.

**Fix.** A voter with entries but no stored configuration counts as damaged. An intact but older file, as after a failed write, is [repaired from a backup](542-stale-voter-list.md).

**Test.** `VoterRecoveryTest.shouldNotFallBackOnFoundersIfStoredConfigurationIsDamaged` fails without the fix.
