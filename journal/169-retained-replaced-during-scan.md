# 169: A subscription missed retained messages that were replaced after its SUBACK

**Found by** the tester of histories (a model). Over 800 of 1,000 such messages were never delivered.

**Cause.** The scan ran after SUBACK against the current table, which had dropped them.

**Fix.** A leader's table keeps replaced messages in memory, 2 MiB per shard loop, and a scan takes the version that was valid at its start.

**What remains.** A scan that outlasts those 2 MiB, or the shard's leader, gets only the replacement. A session may pause its scan for 30 days, so
an exact answer needs the earlier versions on disk, with a retention hold.

**Tests.** `RetainedTest.shouldDeliverMessagesThatAreReplacedDuringScan`; the next case, which is expected to fail, shows what remains.
