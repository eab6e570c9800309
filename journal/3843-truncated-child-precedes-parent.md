# A replay does not wait in a child that has deleted records

**Found by** a model that fixed [the same for a restore's gap](3841-child-that-starts-after-a-gap.md). It is open, as `truncated-child-precedes-parent`.

**Trigger.** Retention or DeleteRecords removes a child's first records while its parent still has records from before the split. A busy child under `retention.bytes` does that. A group that is then reset to the earliest offsets reads both side by side.

**Cause.** A reset stores a waiting offset only for a child at its base, because the group continues there after the wait. The child's earliest offset is above that.

| Option (reasoned) | Why not |
|---|---|
| Report the base as the earliest offset, as for a gap | After the wait the Fetch is out of range, and `auto.offset.reset=latest` skips the child's records. |
| The same, and a waiting offset means the log start | A group whose unread records are deleted during its wait would no longer be told. |
| Store the position beside the waiting offset | Right, but it needs a component in `CommittedOffset`, and the coordinator must ask the child's leader whether the offset is its log start. Not built. |

**Test.** `SplitGroupsTest.shouldHoldGroupThatReplaysChildWhoseFirstRecordIsDeleted`, an expected failure. The simulator does not check the order of the replayed records in exactly this case.
