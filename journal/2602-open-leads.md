# Leads that remain open after transactions, growth and restores

These add to [entry 2403](2403-open-leads.md).

**Seen and not explained.**

- A tenth of `grid` with wills collapsed on a noisy host: devices that give up after 3 s kept reconnecting, and acknowledgments did not return. It survived on a quiet host.
- Young collections on storage nodes took 45 ms on average at a tenth of `grid`, and up to 540 ms. With ten million sessions there were 397 needless shard elections.
- `dense` at 20,000 readings/s took 2.79 cores against 2.35 on 0a980aa, once. An offline backlog costs 16 µs per message against 12.5.
- Random seed 1114, on a commit near 4f58d92c, timed out while 12 leaders were still replaying.
- A cold cluster of four cores closes 1 to 8 of 1,500 simultaneous resumes as stale.

**Gaps in the checks.**

- The simulator missed three planted faults of transactions: a reply before the coordinator's commit, a marker confirmed before its commit, and a Fetch that continues past a lost entry. Module tests catch the first.
- `TieringChecker` exempts all backups of live streams and of the controller, so nothing checks that superseded ones are deleted.
- No seed fails without the rule that offers a will to a split's ancestors, or without the leadership confirmation before a backup.
- The benchmark's audit throws if `readings` gains shards during a run.
- The initial role `viewer` cannot list transactions.

A second model read the changed tests and checkers, and accepted them. `DurabilityChecker` is slightly narrower, because it skips the check of two sites while no node has seen a shard's placement.
