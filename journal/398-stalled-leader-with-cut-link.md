# A leader with a stalled disk and one cut link kept its shards

**Found by** a tester of the fixes to hangs (a model). 4 of 12 partitions took no writes for the 36 s of both faults, although the two other nodes were healthy and connected.

**Cause.** A resignation required two in-sync followers, and the leader reached only one.

**Fix.** With an ISR of two, a stalled leader also resigns if the other member is ahead of it and a third replica is alive.

**Test.** `LeaderProgressTest.shouldResignWhenDiskStallsAndOneLiveFollowerIsUnreachable`.
