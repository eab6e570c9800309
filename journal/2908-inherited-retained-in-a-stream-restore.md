# A stream restore lacked the inherited retained messages

**Found** by a model tester: 1 of 21 messages returned.

**Cause.** An inherited message stays in the catch-all shard's table, so no backup of the stream has it, and the deletion removed it there.

**Fix.** With an object store, the catch-all shard first copies those messages to its `InheritanceArchive`, which no reader sees. A restore returns them.
A later retained publish, even an empty one, or the deletion of its device removes a message from the archive. The first version missed that, and a model tester got cleared messages back.
They are removed when the stream can no longer be restored.

Copying them into the stream at its creation was not tried: subscriptions that start around the hand-off rely on the catch-all shard's copy.

**Cost.** They count against the memory for retained messages for that day. It needs cluster version 4. A split of the catch-all stream during that day does not hand the archive on.

**Test.** `StreamRestoreTest.shouldRestoreRetainedMessagesThatStreamHadInherited`.
