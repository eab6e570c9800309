# An offload outlasts a demotion

**`offloads_partitions` stays off by default.** The one run at full size showed no gain. It included a rule that has since been removed, and the final code has not run at that size.

**Problem.** A node whose link is too slow for its share [was demoted again and again](3460-slow-nodes-offload-fetches.md#at-full-size). Idle, it looked healthy, got its whole share back, and saturated.

| Option | Result |
|---|---|
| Repair the relapse backoff | A wrong guess: it works. The demotions lasted 14 and 23 s, 12 and 24 s, and in a third run 11, 22 and 42 s. But each return costs seconds of lag, and the seventh is the first that waits 640 s. |
| Only keep the offload across a demotion | Rejected on paper. The first demotion comes after 2 s, and the first offload after 4. |
| **A node that is demoted for its round trips while it is congested offloads all that it served** | Chosen. The targets are the nodes that stand in anyway, so no consumer moves. It resumes with the partitions that it leads, and takes the others back in the existing steps. |
| Steps of 3 s instead of 30 while a target is congested | Built in 31fbf06b, and removed. See below. |

## On one machine

Nine storage nodes in three sites shared four cores. Node 3 had its own network namespace, behind a veth pair that `tc` (tbf) limited to 138 Mbit/s each way. It needs about 180 for its share and its replication.
The load was that of [entry 3460](3460-slow-nodes-offload-fetches.md#measurements), with 20 s of warm-up and 60 s measured. The switch alternated. Other jobs used the same cores, at load averages of 25 to 200.

| `offloads_partitions` | Publish to consumer, p99 | Demotions of node 3 |
|---|---|---|
| false | 6.8, 3.3, 1.0 s | 3, 3, 3 |
| true | 0.32, 0.36, **7.5 s** | 1, 1, 2 |

All audits were clean. In the bad run with offloads, and in the first two without, both neighbors were demoted too. Node 3 then served the whole site alone, which no offload can help.
No run took a step of 3 s, so these figures also hold for the final code.

## At full size

`fleet` with five groups, node 3 capped at 130 MB/s, and ea2344b4 with the switch on: **a p99 of 3.1 s and three demotions, as before.** The machines differed from those of the earlier runs, and there was no run without offloads on them.

Node 3 resumed with about 75 MB/s and was not congested. But one neighbor lost up to 2 cores to steal time and was congested, so node 3 took partitions back every 3 s. It reached 120 MB/s and was demoted 13 and 15 s after its returns.
A step's effect takes longer than 3 s to show. That rule was meant for a case of entry 3460's run, in which a node sat idle for 15 s after it had overloaded its neighbor. That case is open again.

**Tests.** `OffloadPlannerTest.shouldReturnFromDemotionWithLedShardsAndTakeOthersBackInSteps` and `shouldKeepOffloadDuringDemotion`.

**To turn it on by default,** apply b01ed069 after a run at full size has shown a gain.
