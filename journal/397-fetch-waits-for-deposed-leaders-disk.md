# A Fetch waited for the stalled disk of a deposed leader

**Found by** a tester of the fixes to hangs (a model). The leader resigned after 11 s, but a running librdkafka consumer read nothing for about 60 s.

**Cause.** A Fetch that waits for a disk read or its permit had no timer.

**Fix.** Such a Fetch compares its shards' leader epochs every 2 s, and gets `NOT_LEADER_OR_FOLLOWER` once one has changed. A plain timeout would
cost the fetches of a busy disk their position in the queue.

**Test.** `FetchHandlerTest.shouldFailFetchesThatWaitForStalledDiskOnceLeadershipMoves`.
