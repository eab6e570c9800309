# A parent kept moved retained messages for the retention time

**Found by** a model tester. With 60% of the memory in use, every new retained topic was refused after a split.

**Cause.** The parent freed its copies when its log start had passed the hand-off, although only a subscription from before the split can read them.

**Fix.** From cluster version 4, the parent asks the session shards, as retention does. Two cases needed more than their offsets:

- In an idle parent, an old scan and a later subscription are both at the hand-off offset. An old scan now holds the preceding offset.
- A session shard that does not know of the split may still start an old scan. It now holds an unknown shard from offset 0, and the parent asks about a child first.

**Cost.** Two queries per parent, at intervals that double from 2 s to a minute. An offline session with an unfinished scan keeps the copies, and they count against the node's memory.

**Test.** `SplitStateTest`.
