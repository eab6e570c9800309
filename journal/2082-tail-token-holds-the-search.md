# The token of a tail search holds its whole state

**Problem.** A search for the last N records that spanned pages kept its progress in the leader's memory ([1743](1743-tail-search-restarts-at-new-end.md)). After a change of leader or a repeated
request it counted offsets as records. A shard whose search began in a later page counted from a later end ([1453](1453-deferred-tail-counts-from-new-end.md)).

**Rule.** A page depends only on its request and the log. The first page fixes the end of every available shard.

**Design.** `ReadPosition` is an offset or the six fields of the search, and in JSON a number or a string. `SuspendedSearches` is deleted.

**Rejected.** A second field beside numeric offsets: a client that only copies `next_offsets` would silently get too few records. With a string it gets the exact result, or a type error.

**Checks.** `TailOffsetSearchTest` passes every token through JSON, and `AdminCommandsIT` repeats one on real processes. The simulator has [a scenario](2726-missing-checkers.md) below the HTTP API.

**Size.** Lines of production code: about 132 added and 144 deleted.
