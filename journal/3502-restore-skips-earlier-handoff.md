# A restore after two splits repeated only the second hand-off

**Found by** a model reviewer ([3350](3350-repeated-handoff-reverts-siblings.md)). With `--latest`, or for a deleted stream, a shard of the first split whose backup predated it lacked its inherited retained messages.

**Cause.** Only the last `GrowthStep` could be pending.

**Rule.** A restore repeats every hand-off that a backup lacks, and all later hand-offs of those keys, in their order.

**Fix.** `UnsavedHandoffs` marks each step, and `ShardRouting` gives a key to the parent of its earliest pending step. The later steps are pending even where their children are complete,
so a shard's finished hand-offs stay a prefix of its steps; `MovedMessageRemover` would otherwise free messages that it has yet to hand on. A parent pauses while any descendant is complete.
A child now takes chunks only while its own parent is pending. Before, a late chunk could have emptied a complete child that had become a pending parent.

Delaying a split until the previous one is backed up was rejected on paper: splits would depend on the store, and existing backups would stay affected.

**Cost.** No new format, but older builds would misread such steps. Before cluster version 5, the restore of a deleted stream that needs them is refused until the upgrade is finalized.

**Limit.** As with one split, an ancestor keeps its copies for three backup intervals.

**Tests.** `SessionRestoreTest.shouldKeepRetainedMessagesOfTwoSplitsThatBackupOfChildPredates`, the former expected failure, and `shouldRepeatHandoffsOfThreeSplitsInTheirOrder` with eight sets of missing backups.
