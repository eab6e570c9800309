# A stream could be both split and compacted

**Found by** a model tester, in two forms. `stream alter --shards 4 --cleanup compact` was refused, but left the stream compacted. And compaction could be switched on after a split, so a deleted key returned with the value that its parent kept.

**Cause.** The route validated the growth against the old settings, and committed the new ones before the growth. The rule against compaction was checked only at the split.

**Fix.** `ConfigUpdateCheck` refuses compaction of a split stream, in both handlers and, from cluster version 4, in the controller. Compaction sees one shard, and a parent cannot know that a child has replaced a key.
The route validates the settings, the growth and their combination, and then grows before it changes the settings. If a concurrent change still refuses the settings, the error says that the stream has grown.
In a stream that an earlier release has both split and compacted, a child's tombstones no longer expire.

**Tests.** `GrowthRulesTest` and `StreamGrowthIT`. The lasting tombstones have none.
