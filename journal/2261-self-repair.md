# The controller replaces dead nodes

**Problem.** A dead node's replicas waited for an operator's drain. When two of five storage nodes died a minute apart, 41 shards took no writes, although three nodes were idle
and each shard's survivor held every commit.

**Why the survivor suffices.** After the first death the ISR has two members, so every commit needs both, and one vote elects a leader. That leader only lacks a follower
with which to commit its epoch start. An ordinary move supplies one. So repair adds no rule to replication: it plans moves, and only for shards with an elected leader.
`replication.pml` now asserts the argument. `SURVIVOR_ISR_SIZE` and `SURVIVOR_MEMBER` give counterexamples for a survivor of a larger ISR, and for one outside it.

| Question | Choice | Rejected, and why |
|---|---|---|
| Since when is a node dead? | Each voter notes when it first saw that, in memory. The decision is replicated. | The controller's running time advances only with entries, so each failover of an idle cluster would lose up to the whole delay. |
| A shard that cannot write | One new replica at once, with copy slots of its own | Replacing both dead nodes entirely copies terabytes for what may be two restarts. |
| The node returns | Copies continue until it has caught up, and are then turned back | Turning back at once discards hours of copying for a node that fails again, or returns empty. |
| Several nodes are absent | Racks and disks decide | Refusing all repair leaves the case above unsolved. A lost site already has no destination. |
| Disk space | Charge each node for what its last report lacks of every assigned replica | Charging running copies counts their finished part twice, and a finished copy not at all until the next report. |
| The vote | Add a standby, then remove the dead voter; or the standby again if the node is back | Removing first is refused at three voters. |

**Wrong guess.** `SelfRepairIT` first killed the second node 0.6 s after the first, before the ISR had shrunk, and the shards stayed unwritable. That is right: a follower in an ISR of three
may lack commits. Such shards still wait for a node, or for `accept-loss`.

**Checker.** `RepairPhase`, and a repair delay of 2 or 10 s in half of all seeds. Of seeds 0 to 119, six fail without the copies (39, 44, 65, 99, 104, 114).
None of those seeds fails without the rule for racks; `RepairPlannerTest` covers that, and the limit of 90%.

**Remains.** A shard writes again only when its whole local log is copied. A shard whose second replica is alive but has a full disk is not repaired.
