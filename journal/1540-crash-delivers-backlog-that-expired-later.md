# One crash delivered a whole backlog of QoS 2 commands that expired after the device had connected

**Found by** a developer (a model), who varied a script of the tester of the promises (a model). Devices with a Receive Maximum of 1 were working through a backlog when the node that was
their gateway and their session's leader was killed. They returned after 24 s. Eight of 24 got all 20 commands that had expired meanwhile, and had been about 12 entries from being sent.

**Cause.** The new leader took the whole inbox for exchanges that may have started. [The bound by time](1225-failover-delivers-long-expired-qos2.md) covers only messages that had expired before the connection.

**Fix.** While an inbox has more unsent QoS 2 entries than the connection's in-flight limit, the leader logs a `SetSendLimit` at most that many ahead (`SendLimiter`).
It sends nothing beyond the committed limit, so every started exchange is still finished.

Deriving the bound from the Receive Maximum alone would be wrong: a refused or withheld entry frees its slot without a commit.

**Tests.** `SendLimitTest.shouldExpireEntriesBeyondOneWindowOfUnsentEntries` fails without the fix, and `shouldSendNoEntryBeyondCommittedLimit` without the wait for the commit.
On three processes, no device then got an expired command, in one run.

**Cost.** Such a connection logs one operation per half of its in-flight limit, and may wait for that commit.
The tester of the session fixes (a model) measured one subscriber's messages/s from a QoS 2 backlog, on three processes with a delay added to each fsync.
The machine was shared, so the rows without a delay are noisy.

| Added fsync delay | Receive Maximum | Before (f464cf4c), one run | After (9ba1ea70), two runs |
|---|---|---|---|
| 0 ms | 1 | 658 | 428, 494 |
| 0 ms | 20 | 17,355 | 9,120, 9,511 |
| 5 ms | 1 | 124 | 77, 78 |
| 5 ms | 20 | 2,126 | 1,414, 1,304 |
| 20 ms | 1 | 36 | 23, 23 |
| 20 ms | 20 | 714 | 360, 386 |
| 20 ms | 65,535 | 47,600 | 51,658, 51,959 |

By the tester's reading, the limit's commit starts just before the PUBRECs arrive, which then wait for a second one. The limit also rises only after half a window.

**Limit.** Unsent entries below the limit count as started, because no survivor knows whether they were sent. If the crash precedes the commit of the first limit, that is the whole inbox.

**Open** as `unsent-qos2-counts-as-started`. No further fix was attempted. `SendLimitTest.shouldExpireEveryUnsentEntry` is expected to fail.
