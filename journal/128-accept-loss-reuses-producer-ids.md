# A rolled-back controller issued producer ids again

**Found by** the tester who followed up earlier finds (a model). After `accept-loss`, a new idempotent producer got an old id, and its record was
acknowledged and dropped as a duplicate.

**Cause.** The controller's counters went back with its log, while the shards kept their state.

**Fix.** A voter that starts after an accepted loss stores a flag until it has registered. The leader answers its heartbeats only after committing
`SkipIdentifiers`, which raises [the counters](../docs/internals/disk-verification.md#accepted-losses) of producer ids, stream ids,
incarnations and leader epochs. Asking the nodes for their greatest values was rejected, because the node that knows them may be absent.

**Test.** `IdentifierReuseTest` fails without the fix.

**Cost.** Such an acceptance elects every shard's leader again, even if nothing was lost.
