# New retained topics evicted replaced messages

**Found by** the tester of [inherited messages](562-inherited-retained-scan.md) (a model). During a slow scan, 10 retained messages were replaced, and 70,000
unrelated topics got their first. The subscriber missed the 10, although far less than 2 MiB had been replaced.

**Cause.** The marks of first changes shared the 2 MiB of replaced messages.

**Fix and cost.** The marks have their own 2 MiB per shard loop. An inherited message is still missed if its mark is evicted.

**Test.** `RetainedTableTest.shouldKeepReplacedMessageWhileOtherTopicsGetTheirFirst`, which failed before the fix.
