# Concurrent resets shared a waiting offset

**Found by** a model tester ([3230](3230-testers.md)). On real processes, eight groups that librdkafka reset at once all got the offset 999,999,899.

**Cause.** Each coordinator chose the offset from its own image. A fetch at a shared offset then waited only for the group that waited least.

**Rule.** The controller, which orders all commits, gives no group another's waiting offset. From cluster version 5 it replaces one that is taken,
in a plain commit and at the end of a transaction. The coordinator still decides whether the group waits, so a commit that spans the finalization is right too.

**Stored state.** An offset that is shared already cannot be replaced, because running consumers are positioned at it. Its fetch now waits for every owner with members.
Owners without members may be stopped, so among those the least wait still applies ([2951](2951-copied-waiting-offset.md)).

**Cost.** One replicated rule. With an offset from before version 5, the faster of two running groups waits for the slower.

**Tests.** `GrowthRulesTest.shouldStoreDistinctWaitingOffsetsForConcurrentResets`, `shouldHoldSharedOffsetOfVersion4ForEachGroupWithMembers` and
`SplitGroupsTest.shouldHoldEachOfTwoGroupsWhoseCommitsHaveEqualWaitingOffset` failed before the fix. The last replaces a test that stored a shared offset through the controller, and keeps its assertion.
On real processes the eight resets got eight offsets, and groups of the Java client (both protocols), librdkafka 2.0.2 and kafka-python 2.0.2 replayed 400 of 400 records in order.
