# A voter never caught up over a slow link

**Found.** The tester of the cluster (a model) limited a returning voter to 20 Mbit/s. It got over 200 MB in 90 s and still lacked its
backlog of 3.5 MB.

**Cause.** An append of 3 MiB took longer than the fixed timeout of 1 s, and was sent again unchanged.

**Fix.** An append holds at most 256 KiB or one entry. The timeout of appends and snapshot chunks to one follower doubles while they time
out.

**Test.** `VoterProgressTest.shouldCatchUpOverSlowLink`, for the log and for a snapshot.
