# 55: Commit rounds

## The problem

At 21fcfec, `dense` at 100,000/s spent 19 µs per reading in the main loops and the write-ahead log, and nearly 14 of those remained with
commands alone. A node synced about 1,100 times a second, because its own group commit and each peer's frame started a sync.
The fixed 1 ms also delayed a lone client, for whom there was nothing to batch. And `GroupCommit` was re-entered by the state machines that it flushed, behind two flags.

## The design

[The internals page](../docs/internals/replication.md#when-rounds-start) describes it. These were the choices; the rejected options in this table were reasoned about and not built.

| Question | Chosen | Rejected |
|---|---|---|
| When is a node busy? | A token bucket that is charged for requests, at most one per shard and millisecond | A bucket of 350 rounds a second would pace one closed-loop client. A bucket of entries oscillates: pacing makes entries few, which refills it. |
| Who may wait 10 ms? | The caller says so. A gateway derives the delay from its publishers' gaps. | An entry budget per stream. It cannot tell 200 closed-loop clients from a fleet, and would have cut their rate. |
| How do nodes align? | Frames carry a round time, and a receiver advances to it. The error is the least network delay. | Cluster time has a resolution of 1 ms. Joining a peer's round needs a signal to every loop, and phases on a circle can chase each other. |
| How do loops share a sync? | A barrier per node, released when the recently active peers' frames have arrived or after a sixth of the interval | A fixed delay, which every commit would pay in full |

`runRound` now has five phases in one order. A request only records work and a deadline, so a call from inside a phase needs no special case.

Each shard loop has its own `ReplicationService`. The live window is divided equally. Transfer slots cannot be, since there may be more loops than
slots, so they are one queue per peer. The loops take turns at the scrubber's tick.

## How it was measured

All runs are exploratory: 10 to 25 s after 24 to 40 s of warm-up, with clean audits. *The large machine* has 32 vCPUs and ran `dense` at 100,000/s.
*The small machine* has 8 and ran 12,000/s from 4,000 devices with the usual 2,000 commands/s; at 40,000/s it was saturated.
The gateways' CPU time varied by a third between runs of one build, so it serves as the reference. Figures are µs per reading.

## The interval

On the large machine at 2ea6708, with four shard loops:

| Interval | Syncs/s per node | Storage loops | Write-ahead log | Gateways | All | Command p99, ms | Acknowledgment p99, ms |
|---|---|---|---|---|---|---|---|
| 3 ms | 410 | 13.8 | 2.3 | 25.5 | 45.3 | 18.6 | 22.4 |
| 1.5 ms | 563, 567 | 14.8, 14.2 | 3.0, 2.8 | 25.0, 24.5 | 46.5, 45.3 | 16.9, 16.1 | 22.0, 21.5 |
| 1 ms | 719, 671 | 15.2, 14.6 | 3.5, 3.2 | 25.8, 25.4 | 48.0, 46.9 | 15.7, 15.7 | 23.0, 22.1 |

At 9b11eed, without shard loops, single runs at 3, 2 and 1.25 ms gave 346, 473 and 640 syncs a second, and a command p99 of 19.3, 17.7 and 14.5 ms.
The last of them also had the cheapest gateways, so its machine was quieter. A disturbed run at 2.5 ms gave 27.6 ms.

**The premise was wrong: syncs did not dominate.** With a third of the syncs, the main loops still took 14.7 µs. On the small machine, 40% of
their samples were in the transport, mostly sends, reads and waits, and 13% in replication. The default is therefore 1.25 ms, between two
measured points, and not the 3 ms that was planned. It gives up 1 to 2 µs per reading for 2 to 3 ms of a command's p99. A round without work does not run.

No interval met T3's 15 ms with shard loops. At 1 ms, a command's two waits for a round average 1.2 ms together. Each of its two
commits averages 1.5 ms, and has a p99 in the buckets up to 5 or 7 ms, as the local sync has.

A second round that starts when the first has committed was not built. By estimate, a 3 ms grid with such a round has the mean wait and the syncs of a plain
1.5 ms grid, and a worse tail.

## Sharing the sync

| Variant, at 3 ms | Syncs/s per node | Write-ahead log, large machine | The same, small machine | Mean commit of a command, large machine |
|---|---|---|---|---|
| Aligned rounds, no barrier | 605 | 3.3 | 28.5, 27.3 | 1.57 ms |
| **With the barrier** | 346 | 2.3 | 23.3, 21.6 | 1.81 ms |
| Two rounds in three go to one follower only (9b11eed) | 331 | 2.6 | 21.7, 22.4 | 2.28 ms |

The last variant sent 27% fewer frames and saved no CPU or wake-ups. It waits for two given disks instead of any two of three, and its command p99 was 21.8 ms against 19.3.

With four shard loops, the small machine synced 482 times a second. The first loop that saw the last frame started the sync before the others had appended.
Releasing the barrier in the next cycle gave 438. Commit points that a loop wrote during `sync` could also cause a second sync. Without that, one run gave 356, but two
later ones gave 463 and 421. So the message of a5f623f, which blames a quarter of the rounds on them, is not confirmed, and the rest is unexplained.

## The cost of an entry

With 360 shards, the profile is flat, and its peaks are first loads of a shard's objects. These changes were measured only together, by the profile:

- `isWritable` read both links and their lag trackers for every request, 5.8% of the main loop. A true result is now cached until a link changes or a tick passes: 0.5%.
- A tick evaluated the desired in-sync set of every leader, 1.5%. A settled set now returns early.
- A commit index no longer causes an append of its own in the next round. It waits 20 to 40 ms for the shard's next entry. A lone surviving follower may therefore
  serve that much less of the committed log, where it was 10 ms.
- One commit per round is timed, not one per shard, and a follower reuses its cursor.

Replication's share of the main loop with 360 shards fell from 24% to 18%, though the first profile was taken at a higher rate. Two larger designs were then built.
On the small machine with 360 shards and no shard loops, alternately:

| Design | Main loops | Gateways | Ratio | Verdict |
|---|---|---|---|---|
| As committed | 128.7, 126.8 | 43.7, 44.1 | 2.94, 2.88 | |
| One number acknowledges all shards of a frame (aed6305) | 130.3, 126.0 | 46.3, 44.9 | 2.81, 2.81 | About 3%, which is the noise. Each shard must still be committed, and an acknowledgment would outlive the epoch of one of its shards unless more code voids it. |
| The second follower gets a frame every 30 rounds (6f42cd2) | 124.5, 105.7 | 46.2, 39.2 | 2.69, 2.70 | About 7%, and 5% with 48 shards on four loops. But a pause of the first follower stalls commits, and after a crash that follower wins all of the node's elections. |

**The goal of 10% for 360 shards is missed.** One run on the large machine took 59.8 µs against 45.3 and 46.5, with 41,800 entries a second against 9,300. The storage
loops woke 2.6 times as often, presumably because they needed a second thread. The deferral cannot grow within T3, so an entry holds two or three readings.
In the small machine's profiles, replication was 28% of the increase, the Kafka front end 27%, storage 23% and the stream shards 14%. So even free replication would not reach the goal.
One physical log for all shards that share replicas might, but it changes the stored format, elections and moves.

## Tests and limits

`CommitRoundTest` checks, in simulated time, that a closed-loop client never waits, that only many busy shards are deferred, that three nodes sync about once per round, and that a
frozen peer does not hold the barrier. `ShardLoopTest` covers ownership, gauges, catch-up and the scrub rate on four loops. The simulator gives all hosts one monotonic clock,
so only `RoundClockTest` has different origins. 200 simulator seeds passed with the first version, and 600 with the last.

Alignment was measured only over loopback. Where the network's delay or jitter exceeds about 0.2 ms, frames will miss the barrier and cause further syncs.

## Independent review

**The simulator hardly reached paced rounds.** Its clients need far fewer than 2,500 tokens a second, so its seeds said little about deferral and the
barrier under faults. More load would have made every seed slower. The constant became `replication.round_token_interval` instead, and each seed draws one of
three values. A temporary counter gave these shares in 45 seeds:

| Token interval | Rounds | Paced |
|---|---|---|
| 400 µs, the default | 95,938 | 0.3% |
| 10 ms | 54,140 | 52% |
| 100 ms | 84,310 | 91% |

**One bound had lost its test.** A busy node used to flush an idle shard's deferrable write within one interval. It now shares the deferred round by design,
and `shouldFlushDeferrableWriteOfIdleShardWithinMaxDeferral` checks that bound.

**A sync could count as its own successor.** A loop on another thread could require two successor frames before the writer thread had counted the sync, and an idle
log then wrote only one. `SuccessorFramesTest` saw 2 syncs instead of 3. Notifying the loops later would not suffice, because a loop that an earlier sync
notified also reads the durable position. So the listener now runs before that position is published.

Light loads keep most loops on one thread, which hides data races. So some of these runs used a temporary `LoopBalancer` that assigned every loop to a random thread every 100 ms.
The benchmark was `dense --rate 20000 --devices 4000 --qos2-percent 50 --kill-nodes`.

| Run | Threads | Result |
|---|---|---|
| 1,500 seeds from 7,900,000, at 60dabc3 | Simulated | All passed. |
| 400 seeds from 7,910,000, with the drawn token interval | Simulated | All passed. |
| Fault test, `--secure --seed 1301`, 24 kinds | Balanced | No violation. |
| Fault test, `--seed 1302`, 24 kinds | Random | No violation. |
| Benchmark: plain, `--secure` and `--scanners 2`, each with about 2 million readings | Random | The audits were clean, and no node logged an exception. |

In the fault tests, only Ratis logged stack traces, on full disks and damaged controller files. A first attempt at the three benchmarks shared eight cores with the
simulator, and its loads ended before the kills did, so it gave no audit.
