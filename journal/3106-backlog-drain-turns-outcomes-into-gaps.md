# A resuming subscriber turned other outcomes into gaps

**Found by** a model tester. While a monitor read 400,000 commands, gaps counted over 100,000 events in a healthy cluster.

**Cause.** Nothing tied the rate of a backlog to that of the forwarder. Sixteen batches in flight hide that on an idle machine, but not when the event stream is slow.

**Fix.** Above a quarter of the outbox, refills, broadcasts and the expiry of offline sessions wait for the next tick. They do not wait for an event stream that has confirmed nothing for 2 s, or while a gap is open.

**Cost.** A backlog is no faster than its outcomes, and can wait 2 s at the start of an event stream's outage. Directly routed commands never wait.

**Test.** `FinalOutcomeTest.shouldPaceBacklogBySlowEventStream`.
