# A cancelled move isolated a node that had joined after an accepted loss

**Found by** the tester who checked the fixes of diverged nodes (a model), from their author's lead. The target of a move crashed with 59 of 300 MB copied, and the move was cancelled.
The restarted node counted as diverged, and the operator was told to erase it.

**Cause.** A partial copy ends in an epoch from before the loss, however long ago that was. [The check of moved logs](137-returning-node-deletes-lost-commits.md) compared only epochs.

**Fix.** The node asks the shard's leader for the log's last entry. It deletes the log if the leader has committed that entry, and is diverged if the leader lacks it.
So a drained node that holds nothing more than the cluster also rejoins.

**Cost.** While the shard has no reachable leader, the node keeps the log and is not reported as diverged.

**Test.** `LostCommitTest.shouldDeleteMovedLogFromBeforeLossIfLeaderHasCommittedAllItsEntries` fails without the fix.
