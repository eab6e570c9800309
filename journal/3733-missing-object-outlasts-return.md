# `objects_missing` outlasted the object's return

**Found by** a model tester. The critical alert stayed for up to 10 minutes, and for one such interval per 1,000 objects in a larger shard.

**Cause.** Only the comparison of that page of keys with the index cleared it.

**Fix.** While objects are missing, the leader lists the page that begins at the first of them every 5 s. Clearing it on a read was rejected, since nobody may read it.

**Cost.** Two listings per check, in affected shards only.

**Test.** `MissingObjectTest` failed before the fix.
