# The objects of a stream with a skipped id outlasted its deletion

**Found by** a model tester, by reading, and reproduced in the simulator.

**Cause.** A stream that was created after a restore's time has a skipped id, and its objects stay so that `onelog stream restore` can bring it back. It then keeps that directory, so a real deletion looked the same.

**Fix.** For such a directory the collector reads the first shard's latest head. After a restore that has the stream's new id, whose deletion the metadata proves. From then on the marker is the proof, because the heads are deleted first.
That also collects what the bug has left.

**Cost.** One listing and one read per such directory and collection.

**Test.** The end of `StreamRestoreTest.shouldRestoreStreamThatBackupOfControllerLacks` failed before the fix.
