# A controller that had lost a move made intact nodes delete the shard

**Found by** the tester who checked the disk fixes (a model). A shard moved while one voter was down, and `accept-loss` continued from that voter's log.
The cluster was healthy, and 0 of 300 records remained, although two running nodes had held them.

**Cause.** The older log names the previous replicas, which elect a leader among themselves. The new replicas count as moved away.
[The check against that](137-returning-node-deletes-lost-commits.md) covered only nodes that had restarted.

**Fix, in part.** A running node also keeps such a log, and marks itself as diverged. The same covers a lost node that was drained while it was only cut off.
`LostCommitTest.shouldKeepEntriesOfHolderWhoseReplicaHasMovedAway` fails for a running holder without the fix.

**Cost.** The node's other shards lose that replica too, and may need another `accept-loss`.

**Second fix.** `SkipIdentifiers` extends every ISR to all storage nodes, so the ordinary election finds the moved log, and an ordinary move returns it.
This also covers a lost ISR change. The test still failed with that alone: three dedicated voters that were restored from one stop confirmed each other, and nothing was skipped.
A booting node that has witnessed later generations of most voters now requests the skip.
`LostCommitTest.shouldNotElectEmptyReplicaAfterControllerHasLostMove` fails without either part. Every shard now waits if two storage nodes are absent or damaged.

**Still open.** The controller cannot ask nodes whose addition it has lost. They are diverged and keep the records for export, but the shard continues without them.
`LostCommitTest.shouldNotElectEmptyReplicaAfterControllerHasLostTargetNodes` is expected to fail.

**Failed attempt.** `RegisterNode` carried the ids that the node had witnessed, and the controller added unknown ones as dead nodes and extended every ISR. An unknown
node waited one failure timeout before it diverged. The simulated shard then kept its records when all nodes started together. When the known nodes started 12 s later, the added
ones had diverged, and the shard waited for them. An unmoved shard also waited if the added nodes were gone. A complete fix needs an isolation that ends
when the node is added again, and the node's roles and disk id, which witnesses do not store.
