# An old consumer never reached the end of an empty child

**Found by** a model tester. While a stopped group had a waiting offset, kafka-python 2.0 sought to the beginning, and stayed 102 offsets below the end.

**Cause.** The [earliest offset](2950-waiting-offset-out-of-range.md) is below the child's base, and a Fetch before version 11 gets no empty batch, because [that crashes its clients](3004-fetch-shapes-crash-clients.md).

| Option | Outcome |
|---|---|
| Report the base as the earliest offset of an empty child, or while the waiting groups have no members | Rejected on paper: Sarama resets its offset, and skips a record that arrives meanwhile. |
| `OFFSET_OUT_OF_RANGE` for that fetch | Rejected on paper: the client returns to the same offset, or skips to the end. |
| A batch in the shape that compaction leaves | Chosen. |

**Fix.** Such a fetch gets a batch that ends at the base, and whose only record precedes the fetch offset. Clients drop that record, as they do in any batch that starts before their position.
Sarama then advances by one, and could arrive at a group's waiting offset. So no batch is sent directly below one, and the earliest offset is two below the lowest.

**Cost.** An old consumer directly below a waiting offset still keeps its position until the child has a record. kafka-go was not run against this batch.

**Test.** `SplitGroupsTest.shouldMoveOldConsumerFromEarliestOffsetToEndOfEmptyChild`.
