# A restore is one cut

**Problem.** [Each part was backed up alone](2380-restore-from-the-store.md), every two minutes. A group's offset could be two minutes newer than the stream that its job writes,
so the job skipped that input after a restore, with no error. A session's acknowledgments could be newer than their effects in the same way, and a transaction could be torn.

**Rule.** Nothing restored depends on anything that is not restored. Clients carry dependencies between any two logs, unseen, so the cut must be the committed state of one instant.

| Option (reasoned) | Verdict |
|---|---|
| Back up the readers first, and the streams later | Fixes only offsets in the controller. Kafka Connect keeps its offsets in a stream, and a changelog that is newer than the offsets counts records twice. |
| Roll every log back to one timestamp | Exact only if the clocks differ by less than a commit takes |
| Markers that travel with the messages | A Kafka client carries none |
| Collect the commit indexes twice, and accept them if unchanged | Never succeeds under load |
| Snapshot every shard at the instant | All sessions would be encoded at once, and held in memory until the store has them |
| **Pause the commits for one round trip and one barrier** | Chosen |

During the pause entries are still appended, replicated and synced. The controller is not paused: it is the only log that moves, so the instant is that of its capture.
A shard's part is its ordinary backup, plus the entries up to its commit index, which its disk keeps meanwhile. Those duplicate uploads, so backups are now compressed.

**The pause must not meet a failure.** A dead node would hold all other shards for the whole timeout, at every retry. So each pause follows a dry run of the same messages, and needs that to take under 50 ms.
The limit grows to 500 ms for clusters that are always slower. A shard resumes by itself after twice the limit. Whether it was still paused when the last request came is a local fact, so no clock decides.

**Transactions.** A cut alone was not enough: it may lie between a group's offsets and the output's marker, and the restore aborted every open transaction.
The coordinators are now part of the cut, and send their decisions again. [Their producers are fenced](2701-epochs-after-a-loss.md).

**The price.** No cut advances while any shard is unavailable, because anything may depend on its last commits. The separate backups continue, `onelog health` reports the delay,
and `onelog restore --latest` takes them. The last cut then keeps expired objects, and those of deleted streams.

**Wrong guesses, which the simulator found.** The collector deleted a deleted stream that the last cut still had (seed 1 of the first 60). A node with an erased disk answered before it knew the cluster version (seeds 31 and 33).
A stream with `remote.storage.enable=false` adds no entries to its backup, so the reported time must be that of the backup (seed 192).

**Removals that the tests detect.** `BackupChecker` fails without the pause, without the deletion of superseded backups, and, in `CutRestoreTest`, without the leadership confirmation before a backup.

## The gap's margin

`OffsetGap.TIME_MARGIN` cannot become a recorded fact. That would be a lease of offsets in the store, and a cluster that has lost its store would have to stop acknowledging when the lease ends.
The owner generation is such a fact, but it orders only restores, and does not bound an old cluster that keeps running. The margin is also larger than it reads: it is 14.7 billion offsets per shard,
which is an hour at 4 million records a second, and 41 days at the fleet's 4,167. The manual now states it in offsets.
