# Nodes wrote to a store that another cluster owned

**Found by** `SharedDirectoryIT`, in 1 of 6 runs on a busy machine, and by a model's review.

**Causes.**
1. Uploads relied on the last periodic check of the owner, and confirmed it only after the write. In the test, the death of the one unverified node permitted uploads between the fence and the next check.
2. `StoreMonitor` remembered verified nodes by id. A node that restarted with another store stayed verified, so the others kept uploading and evicting.

**Fix.** Each write first confirms the owner, as each deletion does. The monitor remembers the verified incarnation. A node checks the store as soon as it has registered,
so that the others find its marker at their next check.

The first version of this fix made a returning follower copy the uploaded log, because it catches up before it is verified; `ObjectStoreIT` showed that. It now skips those entries unless the store has a lasting problem.

A write that is in flight during the fence can still arrive, because neither store has a condition on another key. The confirmation after it fails, so no index or head refers to it.

**Cost.** One more listing per object. After a node's restart, uploads and deletions pause for up to one check interval, 5 s.

**Tests.** `StoreMonitorTest`.
