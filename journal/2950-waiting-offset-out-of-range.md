# A waiting offset was outside the log

**Found by** a model tester. A stopped Sarama group skipped 410 of 1,000 readings after a split.

**Cause.** The group's [waiting offset](2460-growth-by-handoff.md#consumer-groups) was below the child's earliest offset. Sarama compares the two before it fetches, and resets to the end.

**Rule.** Every offset that OffsetFetch returns lies within the range that ListOffsets reports, unless records were deleted.

| Option | Outcome |
|---|---|
| Withhold the child from the assignment, and give no waiting offset | Rejected on paper. It edits the leader's bytes, which Kafka Streams checks against its tasks, and holds no consumer that assigns itself. |
| A fixed earliest offset, 10,001 below the base | Rejected: every child would seem to have 10,001 more records until retention passes them. |
| The earliest offset is one below the lowest stored waiting offset | Chosen. It needs no format, so it also covers the splits of earlier releases. |

An offset counts while it is stored, and not only while its group waits, because the wait may end between a client's two requests. ListOffsets passes a barrier first, since a copy may just have got a lower one.

**Cost.** One controller round trip for a ListOffsets that asks for a child's earliest offset. End minus earliest exceeds the record count until the groups have committed in that child.
Before Fetch version 11, a consumer from the earliest offset of such a child stays below its end until the child has a record.
A model tester showed that with kafka-python 2.0, which crashes on the empty batch that would move it. Its ListOffsets equals Sarama's, which needs the lower answer, so [the Fetch response has changed](3372-old-consumer-below-empty-child.md).

**Test.** `SplitGroupsTest`.
