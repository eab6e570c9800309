# An old consumer never reached the end of an empty child

**Found by** a model tester. While a stopped group had a waiting offset, kafka-python 2.0 sought to the beginning, and stayed 102 offsets below the end.

**Cause.** The [earliest offset](2950-waiting-offset-out-of-range.md) is below the child's base, and a Fetch before version 11 gets no empty batch, because [that crashes its clients](3004-fetch-shapes-crash-clients.md).

| Option | Outcome |
|---|---|
| Report the base as the earliest offset of an empty child, or while the waiting groups have no members | Rejected on paper: Sarama resets its offset, and skips a record that arrives meanwhile. |
| `OFFSET_OUT_OF_RANGE` for that fetch | Rejected on paper: the client returns to the same offset, or skips to the end. |
| A batch in the shape that compaction leaves | Built, and undone. |

**The failed fix.** Such a fetch got a batch that ended at the base, and whose only record preceded the fetch offset. A model tester then found that kafka-python deserializes that record
before it drops it, so an application's JSON deserializer threw in 3 of 4 starts. No invented value suits every deserializer, and that is worse than the bug.

**Open** as `split-empty-child-never-ends`, in `SplitGroupsTest.shouldMoveOldConsumerFromEarliestOffsetToEndOfEmptyChild`.
