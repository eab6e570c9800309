# Idle shards returned at once after a long catch-up

**Found by** a model, in the data of [the run](3463-catch-up-floor.md) with a returning follower and five scanners whose command p99.9 was 375 ms.

## Where the slow commands were

About 1,200 of 150,000 commands took over 200 ms, and a p99.9 of 200 ms allows 150. The shares are estimates from the percentiles of each second.

| Seconds | Share | Longest | What happened | Whose |
|---|---|---|---|---|
| 26 to 37 | 30% | 319 ms | Node 3 lost 2.2 to 3.7 of its 8 cores to steal time in all but two seconds. With the follower down, each commit of its shards needed it. | The machine's |
| 38 | 30% | 569 ms | Node 3 was demoted, and handed over 22 shards. The brokers' compilers took 29 cores in that second, against about 1.5 otherwise. | The machine caused it, and its cost is ours |
| 60 and 61 | 35% | 520 ms | The first leaderships moved to the returned node. Acknowledgments were normal, and its loops had cycles of up to 120 ms. | Ours |
| Others | 5% | 303 ms | Not identified | |

Collections took at most 48 ms. No plain TCP round trip exceeded 114 ms, and none exceeded 100 ms in seconds 38, 60 and 61, so the earlier guess of a retransmission timeout has no support.
The handovers are not logged. Their time is inferred from the node's traffic, since it becomes a relay with its first leadership.
In the earlier run, too, two slow seconds were those of the first handovers to the returned node. When it got leaderships a second time, 18 s later, no command took 200 ms.

## The bug

**Cause.** A restarted node gets its leaderships back in 16 steps, because it has yet to load and compile its leader code. A step counted from when that shard was in sync, and the leader also waited until it sent no more chunks to the node.
So the steps of all command and session shards expired during a long catch-up of readings, and those shards moved in one tick.

**Fix.** The steps count from the end of that leader's catch-up. A leader that a move replaces waits no longer than before.

**Test.** `ShardLoopTest.shouldCountReturnDelayOfIdleShardsFromEndOfCatchUp`.

**Result.** One run of 72bfe701 at full size had a command p99.9 of **185 ms**, a longest wait of 303 ms and a clean audit. In the two seconds of the first handover the longest wait was 206 ms, against 520.

That does not isolate the fix. The machines differed, no node was demoted during the measurement, and the build had other changes that shorten commands. Even without seconds 60 and 61, the earlier run would have missed 200 ms.
The follower's machine lost 1 to 3.5 cores to steal time, `transfers_per_peer` was 4 instead of 8, and the follower needed 83 s instead of 38. So its last leaderships returned after the measurement.

**Remains.** A leader knows only of its own transfers, so one with nothing to send hands over while the node still receives from others. The first shard still meets cold code.
