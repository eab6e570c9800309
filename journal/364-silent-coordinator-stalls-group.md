# A rejoining consumer waited for its own former id

**Found by** the tester of request histories (a model). After their coordinator dropped off the network, 8 of 8 librdkafka consumers read nothing for 49 s.

**Cause.** The client waits for the silent node until its session ends, and joins under a new id. The new coordinator kept the former id for two session timeouts.

**Fix.** A join limits that to one timeout for members of the same host and client id that have sent no heartbeat since the takeover. The stall is now 4 s.
A first version counted from the member's last request and had no effect, because the client retries its queued commits under the former id just before it joins.
The client's wait, and so the rebalance, [remain](366-open-read-bugs.md).

**Test.** `CoordinatorFailoverTest.shouldAwaitFormerIdOfRejoiningClientForOneSessionTimeout`.
