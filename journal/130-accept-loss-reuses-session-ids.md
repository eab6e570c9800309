# A rolled-back session shard issued session ids again

**Found by** the tester who followed up earlier finds (a model). After `accept-loss`, 20 of 20 QoS 2 messages of new devices were acknowledged
and dropped, and a returning device could not publish.

**Cause.** The shard's counter went back, while the stream shards kept held packet ids and fences under the old values.

**Fix.** An accepted loss raises the shard's leader epoch by 2^16. A session leader raises its counter to 2^32 for each such step in its epoch.
That needs no state besides the epoch, so it survives a failover just after the election. A floor from the clock was rejected, because clocks may be wrong.

**Test.** `AcceptedLossTest.shouldNotIssueSessionIdOfLostEntryAgain` fails without the fix.
