# One client's due wills got other devices' new sessions refused

**Found by** simulator seed 609. Commit 0ae1947c then gave the wills of `SessionFloodClient` an endless delay, which hid the bug. That workload is restored.
Seed 609 has a different history by now, and passes without the fix too.

**Cause.** A session's will reserve passes to its next connection, so an earlier will that is still due was charged to the common budget. Such wills were
admitted to beyond 100% of it, and new sessions only to 90%.

**Fix.** These wills have their own allowance, 10% of the shard's equal part. When it is used and the budget is above 80%, a CONNECT with a will above 1 KiB gets
`Server busy` until its client id's earlier wills are published. No will is dropped. A first version still charged their snapshot copies, and failed on real processes.

**Test.** `SessionMemoryTest.shouldAdmitNewSessionWhileAnotherClientAccumulatesLargeDueWills`. On five processes with a nearly full budget and no quorum for the wills'
shard, 48 clients reconnected with 60 kB wills. Of 20 new sessions, 0 were admitted before the fix and 20 after it. All 98 due wills were published once the quorum returned.

**Cost and limit.** A client with large due wills gets `Server busy` sooner. Due wills beyond the allowance still count against the budget, because they take heap: small
ones, a single one above the allowance, those of ended sessions, and the first of each client id that takes over its own live connection.
