# A handover rebuilt the former leader's sessions

**Problem.** A demoted node became slower after it had handed over. In a fifth of `grid`, one node truncated 50 logs in 66 handovers, read 494 MB to rebuild their states, and
paused for about 100 ms of collection in every second. A site was lost, so each commit of its shards needed that node. On one machine, replays took a third of a demoted node's loop time.

**Cause.** A handover pauses writes, but a session shard still applies acknowledgments, ends of connections and its clock. Whatever it applies after its resignation is in no other log.
The successor's first entry replaces that tail, and a state that is ahead of its log can only be rebuilt from the snapshot.

| Option | Verdict |
|---|---|
| End the state machine's leadership at the resignation | The leader could not resume if the controller does not answer. |
| Hold every input of a session shard during a handover | Reads, wills, events, shared subscriptions and timers all append, and the next feature would forget it. |
| Elect the successor in the resignation's own entry | It saves a Raft commit, but the leader could not resume either. |
| **The successor takes the tail before it votes** | Chosen. |

The resigned leader sends its last entries when it learns of the new epoch, and then announces that epoch on the same lane. The successor stays in the old epoch until that
announcement, or for at most 300 ms. That is indistinguishable from an image that arrives late, so no rule of safety changes. It costs one one-way delay and a sync.

**Result.** A traced run with 66 handovers under load rebuilt no state. With the first changes of [entry 2840](2840-congestion-collapse.md) too, the return of leaderships to a site under `fleet`
had no stall, against 1.2 s in the run before. That earlier run also had a starved node, so the comparison does not isolate the gain.

**Remains.** Writes pause for two Raft commits and two commits of the shard. A leader that was frozen still rebuilds its states when it returns.
A node with steal time is still demoted and restored several times, at doubling intervals.

**Test.** `ElectionTest.shouldKeepChangesThatFollowResignation`.
