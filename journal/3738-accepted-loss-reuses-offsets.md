# An accepted loss reuses offsets that only a consumer knows

**Found by** a model, in the manual. After an accepted loss or a restore from copies, a leader skips the offsets that sessions and groups refer to. A consumer that stores its position elsewhere, without a leader epoch,
skips the new records below that position with no error. Its Fetch equals that of a consumer which has read them, so only unused offsets can protect it.

**Attempt.** From cluster version 6, `LostOffsetSearch` also skipped the 14.7 billion offsets of a [restore's margin](2700-restore-one-cut.md#the-gaps-margin), unless a restore's gap already covered the loss.
Positions and compaction passed that range as they pass a gap, and each leader completed a skip that its predecessor had begun. New records then had unused offsets. The attempt was not kept:

| Result | Detail |
|---|---|
| It skips when nothing is lost | The survivors cannot tell, and an accepted loss of a voter raises the epochs of all shards. Each then shows a lag of 14.7 billion in Kafka's tools until it has a new record. |
| A shard without records expires its whole past | The skipped range has no timestamp, so the log start passed it at once (`TieredTransactionTest`). By the code, the collector then deletes the objects of a shard that has lost all replicas, which are their only copy. |
| The simulator's checkers fail | `OrderChecker` and `ConvergenceChecker` require consecutive offsets also after an accepted loss that has lost nothing. |
| Other tests | Nine of the 17 classes that were run failed. Most of those tests expect the surviving end offset, or use a state machine that cannot apply an empty batch. One, of compaction after damage, was not analyzed. |

**Left to try.** Give the skipped range the time of the loss, skip only in shards whose election had lacked a possible holder, and teach the checkers the stored `LostOffsets`.

**Open** as `accepted-loss-reuses-offsets`, in `LostOffsetsTest.shouldAppendBehindPositionThatOnlyConsumerKnows`.
