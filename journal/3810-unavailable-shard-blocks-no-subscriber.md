# An unavailable stream shard stopped the `no_subscriber` outcomes of healthy ones

**Found by** a model tester, after two of five nodes died under load.

**Cause.** The home shard had routed the last record of a shard without a leader, and the other session shards could not. They answer a query only if they have routed all of it, and the home has one query at a time.

**Fix.** After 1 s without answers, `UnmatchedResolver` asks again without the commands of unavailable shards, and moves those to the end of the queue. No format changes.

**Cost.** During such an outage, a `no_subscriber` outcome takes about 1 s longer, and the waiting commands are logged again up to once a second.

**Test.** `FinalOutcomeTest.shouldReportNoSubscriberBehindCommandOfUnavailableShard`.
