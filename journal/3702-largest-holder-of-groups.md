# One user could fill the memory for consumer groups

**Found by** [a review](1406-one-client-fills-share.md) (a model), as `one-client-fills-share`.

**Cause.** A group had no owner, so a user with `read group:app-*` could make the controller refuse everybody's new groups.

**Fix.** From cluster version 6, a new group records its creator: the user of its first member or first commit. The three limits of groups and their count follow [`HolderLimits`](3701-largest-holder-of-sessions.md).
The largest holder keeps its thresholds. Others' new groups fit up to 103%, or 107% for a holder of under 1%, and existing ones up to 110%.
Groups without a creator are one holder: older ones, anonymous clients', and those that a transaction's offsets created. Before version 6 that is the only holder, so every decision is unchanged.

**Cost.** Two `@Since(V6)` components. The controller's state for groups can exceed its share by a tenth, which is 0.4% of the heap.

**Test.** `StateAdmissionTest.shouldAdmitOtherUsersGroupsAfterOneUserHasFilledTheirShare`, which fails at a cluster version that records no creator; `GroupAuthorizationTest.shouldChargeGroupToItsCreatorAfterAnotherUsersCommit`.

## Other budgets

These budgets were fixed later, in [3962](3962-largest-holder-of-kafka-budgets.md).

| Budget | What a fix needs |
|---|---|
| Idempotent producers | An owner in each row of 34 bytes, and in the entries that replay it. The id cannot carry one, because a leader accepts any id. Half of the share is reserved per shard, so only shards that the user may write are affected. |
| Transactional ids | The user in `InitProducer` and in the stored id. `HolderUsage` would then apply unchanged. |
| Unsaved group members | Sums by user in `MemberBudget`. This memory is free again when the members time out. |
