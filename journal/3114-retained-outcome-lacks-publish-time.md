# A retained command's outcome had no publish time

**Found by** a model tester. 28 of 30 outcomes had `"published_at_ms":null`.

**Cause.** The retained table stored no timestamp.

**Fix.** An entry with `KEEP_TIMESTAMPS` stores each message's timestamp behind it. Reading the record instead would make all outcomes of a shard wait for cold reads during a reconnect storm.
Messages from before cluster version 4 still have none.

**Cost.** Eight bytes per retained message, in cluster version 4.

**Test.** `FinalOutcomeTest.shouldReportRetainedCommandOnlyWhenItIsSent`. `TransactionalCommandTest.shouldNameRecordOfRetainedCommandAfterSplits`.
