# A long tail counts from a later end in some shards

**Found by** the tester (a model) of the fixes of `tail`. It read the last 30,000 of 40,000 records in six shards, and appended 35,000 to each before the second page. Three shards started at 45,000 instead of 10,000.

**Cause.** Once one shard has spent a node's search budget, `RecordScan` returns the other shards' relative offsets unchanged.

**Open** as a case of `interrupted-tail-counts-offsets`, without a test of its own. No fix was attempted: time ran out.
