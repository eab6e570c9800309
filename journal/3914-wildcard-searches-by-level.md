# A session with a wildcard scanned its whole backlog

**Found by** [the author of the key cache](425-tests-of-remaining-limits.md) (a model). In `mqtt` the key is the whole topic, so a filter such as `chargers/17/#` has no key, and its search transferred every record.

**Fix.** From cluster version 6, such a search selects records by a hash of those of the first four levels that are literal in all its filters. `Selection.levelMask` names them.
The source filters by that hash, and caches it as it does key hashes. Searches share a scan only if their masks are equal.

**Cost.** A shard's first scan for a mask decodes each topic. Each of the 15 masks has its own scans, and its own hashes in the common cache.

**Still open** as `wildcard-resume-scans-whole-backlog`: filters that differ only below the fourth level or have no common literal one, and backlogs that exceed the cache. A mask of any depth would let clients
multiply the scans. A longer backlog needs the index by key on disk, which has no topic levels.

**Test.** `BacklogScanCostTest`, with an expected failure for the fifth level.
