# A short scan got a deleted value and not its tombstone

**Found by** the tester of the Kafka front end (a model). A scan of 11 s, with `delete.retention.ms` of 40 s, ended with a deleted key while
a lagging group caught up.

**Cause.** A tombstone's retention counted from its first pass, although a hold kept its value in the log.

**Fix.** A pass marks only the tombstones below the log start, whose values are no longer served.

**Test.** `CompactionRemovalTest.shouldKeepTombstoneWhileLogServesItsValue`.

**Cost and limits.** A tombstone stays for one more pass.
