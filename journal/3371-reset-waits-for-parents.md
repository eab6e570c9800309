# A replay read parent and child side by side

**Found by** the design of the split, which left it as a known issue.

**Cause.** Only the split itself, and a copy of offsets, stored a waiting offset.

**Fix.** From cluster version 4, a commit from outside the group stores one if it puts a child at its start while an ancestor has a record left from before the hand-off.
That covers a reset to the earliest offsets or to a time, of an old or a new group. A commit that names no ancestor does so only if it rewinds the child or is its first, so an operator can still end a wait.
The [earlier objection](2961-orders-that-growth-leaves-open.md) was a job that commits only at its end, which now [waits for a timeout](3370-uncommitted-parent-stalls-children.md) instead of for ever.

**Cost.** That job gets the children 10 minutes later than before. After such a reset, OffsetFetch returns the waiting offset instead of the committed one. Both precede the child's first record.

**Tests.** `SplitGroupsTest.shouldHoldGroupThatReplaysFromEarliestOffsets` and `shouldHoldGroupAgainAfterEachResetOfParentAndChild`.

## A group without offsets

This part stays open, as the expected failure `split-reorders-for-replay`. Two new groups, with `auto.offset.reset` of `earliest` and `latest`, send the same JoinGroup and OffsetFetch.
They differ only in their ListOffsets, which names no group. The options were reasoned, and not built:

| Option | Why not |
|---|---|
| OffsetFetch returns a waiting offset | The `latest` group gets the child's whole history. |
| The same, and the wait ends with `OFFSET_OUT_OF_RANGE`, so that the client applies its setting | The `latest` group skips what is written during the wait. |
| Decide by the group's first commit in the parent | A commit of the end fits both: `earliest` may have read it all. In an idle parent, `latest` may commit nothing. |
| Hold every fetch at the earliest offset while such a group is behind | Unrelated readers stall for that group's whole replay. |
