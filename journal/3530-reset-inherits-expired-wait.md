# A reset group inherited an expired wait

**Found by** a model tester ([3230](3230-testers.md)). A group that was reset after another's wait had timed out got the children first.

**Cause.** `ParentWaits` keyed its timers by shard and waiting offset, and that offset is given out again once its group has replaced it.
The 20 s wait for a [deleted offset](2952-group-waits-for-deleted-records.md) had the same mistake.

**Rule.** A timer belongs to one wait. `GroupOrder.WaitId` names it by logged facts: the group, its generation, and the commit that stored the offset.
The group id alone was not enough, because the same group can be reset twice.

**Cost.** A rebalance restarts both timers.

**Tests.** `SplitWaitTimeoutTest.shouldNotPassExpiredWaitToNextReset` and `SplitGroupsTest.shouldNotPassExpiredWaitForDeletedOffsetToNextReset` failed before the fix.
