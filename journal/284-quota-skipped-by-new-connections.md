# Short connections skipped a quota

Found by the tester of access control (a model). One `kcat -P` per record wrote 1.8 MB/s under a quota of 0.1 MB/s.

**Cause.** An excess delayed only the next request of the connection that had caused it.

**Fix.** Before every Produce and Fetch, `QuotaWait` suspends the connection while its user is above that quota. Waiting connections resume in random order.
A request that has waited for a minute is discarded if its client has closed the connection, so that retries do not accumulate.

**Test.** `AuthorizationTest.shouldDelayFirstProduceOfNewConnectionUntilQuotaIsRaised`.
