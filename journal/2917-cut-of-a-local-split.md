# A cut lacked the hand-off of a stream without remote storage

**Found** by a model tester. A restore just after a split lost old retained messages.

**Cause.** A cut adds no entries of such a stream, so a child's part was its backup from before the hand-off. Its head had the stream as of the cut, so nobody handed off again.

**Fix.** Such a shard takes part in a cut only with a backup of the stream's current routing.

The planner also no longer repeats a hand-off when all shards' entries are in the cut. A child that had yet to learn of the end would have made its siblings lose their newer messages (by reading).

**Test.** `RestoreAfterChangeTest.shouldCutLocalStreamOnlyWithBackupsOfItsCurrentRouting`.
