# What eight testers found, and what is open

Each tester was a model that wrote none of the code, and used real processes on a machine with a load of 40 to 200. No latency was judged.

| Part | Commit | Finds | State |
|---|---|---|---|
| Core, with recorded histories | 931bc828 | 8, in CONNECT admission, wills and expiry | Seven fixed (3210-3214); `leader-change-postpones-wills` is open |
| Clients and connectors | 931bc828 | 6 | Fixed (3008, 3009, and among 3050-3064) |
| Upgrades and restores | 931bc828 | 3, in restores from a cut | Fixed (2917-2919) |
| The fixes of restores and splits | 3d3a3740 | 4, three of them regressions | Three fixed; `split-empty-child-never-ends` is open |
| The fixes of transactions and sites | 518e440c | 2, with KafkaJS | Fixed (3006, 3010) |
| The fixes of outcomes, memory and admission | 26fefad4 | 3 | Fixed (3116, 3154, 3210) |
| The last fixes | d4833b59 | 4, two of them regressions | See below |
| Upgrades and histories again | d4833b59 | 1 | Open; see below |

No history lost an acknowledged reading from the log. Loaded clusters upgraded from e9580596 node by node, rolled back, finalized and restored from its backups, also with stopped groups behind a split.

## The last finds

| Find | Trigger and effect | Cause |
|---|---|---|
| **A session expires behind its will's reservation** (loss; open, also on e9580596, and not yet among the known issues) | A device with a retained will reconnects in time, but the will's stream has no quorum until after its expiry. 20 of 20 sessions lost their commands. | A blocked CONNECT is no longer reported, and `SessionLifecycle.checkDeadlines` does not ask `ConnectArbiter.hasHeldConnect`. |
| A reset group inherits an expired wait (order; open) | A group is reset to the same offsets as one whose wait has just timed out, and gets the children first. | `ParentWaits` keys its timer by shard and offset, and not by owner. |
| Concurrent resets share a waiting offset (order; open) | Two resets in one controller commit; the slower group loses its order. | `GroupOrder` chooses the offset in the handler. |
| franz-go's commits fail after an abort (regression) | 10 to 17 of 20 commits of 2 in 6 processors | It takes `UNKNOWN_TOPIC_OR_PARTITION` in TxnOffsetCommit for fatal. |
| kafka-python deserializes an invented record (regression) | An empty child while a group waits | [The substitute batch](3372-old-consumer-below-empty-child.md) |

## Three reproductions that no longer fit

Three testers' scripts for restores assume that each shard is restored from its own time, which a cut prevents: a deleted stream's replay, QoS 2 after a restore from before a split, and a split after a restore.
A non-author found that they reject right behaviour. Copies of the first two that merely wait for a cut are weaker, because no shard is newer; variants that restore e9580596's backups reach the trigger, and pass.
The third is as strict once it waits for a cut, and passes.

## Further leads

[Entry 3217](3217-open-leads.md) has the earlier ones. These were seen once or found by reading:

- During a rolling upgrade, a member of the consumer protocol failed to leave as its coordinator stopped, and three partitions stayed unread for the remaining 130 s.
- A restored node logs the false warning that its marker "keeps changing". Health words an overdue cut as "records stay on the disks".
- `ConnectionReleaser` gives the last DISCONNECT reports 100 ms, so a failover then may publish wills.
- An ACL filter of the type MATCH misses a rule with `{principal}`. A legacy AlterConfigs clears `replicas.pinned`. A pinned topic on two nodes may never get a third replica.
- A request that waits for a quota can be closed for memory, which would drop `acks=0` batches.
- A site port of e9580596 does not know a new leader's `UNKNOWN_PRODUCER_ID`. `links_cut` has no system test.
- `ShardCollector.mayListKeyOfPage` may skip a manifest whose first range has no records.
- The objects of a stream that was restored from a skipped id are never collected. An ended session never finishes closing a lost shard.
- A `--latest` restore while a commit's markers are delayed, and a rehearsal whose backup is replaced while it loads, are untested.
