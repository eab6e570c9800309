# A controller that had lost a move made intact nodes delete the shard

**Found by** the tester who checked the disk fixes (a model). A shard moved while one voter was down, and `accept-loss` continued from that voter's log.
The cluster was healthy, and 0 of 300 records remained, although two running nodes had held them.

**Cause.** The older log names the previous replicas, which elect a leader among themselves. The new replicas count as moved away.
[The check against that](137-returning-node-deletes-lost-commits.md) covered only nodes that had restarted.

**Fix, in part.** A running node also keeps such a log, and marks itself as diverged. The same covers a lost node that was drained while it was only cut off.
`LostCommitTest.shouldKeepEntriesOfHolderWhoseReplicaHasMovedAway` fails for a running holder without the fix.

**Cost.** The node's other shards lose that replica too, and may need another `accept-loss`.

**Still open.** The records can be exported, but the shard continues without them. Its election would have to ask every storage node, and no replica records
that it has deleted a log. `LostCommitTest.shouldNotElectEmptyReplicaAfterControllerHasLostMove` is expected to fail.
