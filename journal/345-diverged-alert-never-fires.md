# A diverged node of a secured cluster raised no alert

**Found by** the second tester of the operator's tools (a model). Its `/metrics` answered 503, so only `OnelogNodeDown` applied, whose remedy erases the lost commits.

**Cause.** Only the node itself exported its state, and it has no users with which to authenticate a scrape. The same held for an unverified node with an empty or older disk.

**Fix.** The other nodes count such peers, and both alerts also use those gauges. Serving metrics without authentication was rejected.

**Tests.** `LostMajorityTest.shouldCountUnverifiedPeersWhileTheyWait` fails without the fix. `DiskVouchingTest.shouldIsolateHolderAfterIndistinguishableRollback` checks the other gauge.
