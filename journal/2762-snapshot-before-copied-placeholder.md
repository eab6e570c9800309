# A later leader could not rebuild a replica after an accepted loss

**Symptom.** After the loss of an unreadable span was accepted and the leadership moved, an erased replica never joined the in-sync set. It logged "is damaged and recovers from its leader" several times a second,
until the shard had grown enough for a snapshot. An idle shard never does.

**Rule.** No replay passes a placeholder, so a replica's snapshot must follow every placeholder in its log. The leader that accepted the loss stored one first.
The other replicas get the placeholder later, by a repair, and kept their old snapshot. As leaders they sent that.

**Fix.** A snapshot is due while it precedes a placeholder that a repair has copied. After a crash in between, the replica's own replay stops at the placeholder, and it loads its leader's snapshot, as before.
`ScrubTest` has the case, and `TransactionLossScenario` moves the leadership before it rebuilds a replica.

The other replicas [fetch the placeholder](2729-replacement-reaches-followers.md) without a reader.
