# A slow node gives up its leaderships

**Problem.** Failure detection knew only dead and alive. A node that was stopped for half of the time, lost 5% of its packets or had a round trip of 200 ms
kept sending heartbeats, and so kept a third of the shards. Every device has some traffic on those shards, so the whole fleet missed its latency gates.

**Rule.** A node leads only while it is not much slower than its peers. The controller records that decision, and the existing handover carries it out.

| Question | Choice | Rejected, and why |
|---|---|---|
| What to measure | A probe between main loops every 100 ms, the heartbeat's pass through all loops, and the identity file's sync. The last two existed, and are the same work on every node. | Acknowledgment latency of followers: it mixes in catch-up and pacing, has no samples when idle, and misses controller-only nodes. |
| Statistic | The longest delay of each half second, reached in four of six | A mean: one collection dominates it. A median of probes: loss stalls a connection for 200 ms at a time, and most probes pass. |
| Who is at fault | What most observers see, against the median of comparable nodes | A fixed limit demotes everybody under overload. Idle controller-only nodes would make every busy storage node an outlier. |
| Distance | Subtract the least round trip ever seen to that rack | A sliding minimum turns a lasting fault into distance. |
| Who decides | Every voter keeps the history, and the leader commits a `Demotion` | Each shard's leader by itself: the return to the preferred replica would undo it, and a slow node sees all others as slow. |
| Effect | Leaderships only | Changing preferred replicas makes balancing fight the demotion. |
| Return | After 10 s, doubled at each relapse within two minutes | A node that is short of CPU looks healthy as a follower, so a fixed time flaps. |

**Wrong guesses.**

- Both observers first had to see the delay in four of six reports. With 5% loss at 4,000 readings/s, the two connections stalled at different times, and the demotion took 7 s.
  Now half of the observers must see it in four reports, and most of them in two. The next run, with loss in both directions, took 1.9 s.
- Comparing equal ranks demoted a node when all became slow at once, because reports are not aligned and one node reaches its fourth first. Peers now count from their third.
- A handover waits until the successor has the whole log, but session shards append even while they refuse writes. Behind a round trip of 200 ms, the stream shards had left after 3.5 s and the last
  session shard after 12 s, and commands missed their gate for 8 to 10 s of 10. A demoted leader now resigns after 0.5 s in any case, which gives 4 s.
- New streams still made the demoted node a leader, for a second each time. The simulator found that.
- A new node was demoted 3 s after it registered, in both runs of `ResizeIT` on a loaded machine, while it loaded classes. Only a node that leads something is demoted now.
- `onelog node wait` first ignored demotions, and so returned while a node led nothing. A demotion is pending work.

**Needless demotions**, on 32 cores with a load average of 114 to 236 from other work:

| Cluster | Demotions |
|---|---|
| Three nodes at 4,000 readings/s for six minutes, without a fault | 0 |
| `AdminCommandsIT`, `RollingUpgradeIT`, at a lowered priority | 0 |
| `ExitCodesIT`, at a lowered priority, with four restarts | 2, each of the restarted node within 10 s of its registration: loop delays of 208 against 27 ms, and of 57 against 8 ms |

A benchmark at load average 90 had another one, 4.5 s after the cluster formed. All five were for the loop delay of a new process, so that now counts only after 30 s.
With three nodes, such a demotion also blocks that of a node which is really slow. A node that keeps up now yields to a slower one, unless it has relapsed.

Before those two changes, one run each with packet loss and with delay, at load averages of 80 and 116, never returned within the gates. Their logs were not kept.

[The failover results](2781-measurements-of-failover.md#slow-and-lost-nodes) have the gain. On a quiet machine with `slow-cpu` at 200,000 readings/s, three runs each, commands missed their gate
until second 9, 5 and 11 of 12 before, and until second 3 in each run after. That set-up, with three gateway processes, was overloaded: on both builds, some acknowledgments were over 14 s late, also after the fault.

**Checker.** `SlowNodePhase`. Of seeds 0 to 119, 12 fail without the handover (15, 26, 30, ...), and seed 110 fails without the comparison with peers.

**Remains.** A demoted node's own devices stay slow. A node that is slow from the first probe and alone in its rack passes as distant. 
