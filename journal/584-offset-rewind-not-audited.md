# A rewind through OffsetCommit left no audit event

**Found by** the author of the audit of Kafka's admin APIs (a model), by reading.

**Cause.** Requests were audited by their type, and a rewind has the type of every consumer's commits.

**Fix.** The coordinator compares a commit with the stored offsets, and audits those that it lowers.

**Test.** `OffsetRewindIT.shouldRewindEveryPartitionWithOneCall`.
