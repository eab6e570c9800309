# Many connections exceeded a quota

Found by the tester of clients and connectors (a model). Twenty-four producers wrote 345,600 bytes/s under a quota of 100,000.

**Cause.** `QuotaTracker` stored the excess as a time, and capped it at a minute so that it could not outlast a raised quota.

**Fix.** It stores bytes without a cap, and computes the delay from the current quota.

**Test.** `AuthorizationTest.shouldHoldManyConnectionsToWriteQuota`.
