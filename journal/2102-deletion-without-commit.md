# The controller commits a log start that the shard cannot

**Problem.** [With full disks and one dead node](932-full-follower-blocks-deletion.md), a log-start entry needed the remaining follower in the ISR, and that follower needed a deletion to catch up.

**Rule.** A deletion by retention needs no commit in its own shard. While no other member answers, the leader submits `RaiseLogStart`, which its epoch fences.
It passes the same barrier and hides the same records first, so `models/retention.pml` covers it unchanged. Probes then tell the follower, which frees its space.

**Rejected.** A deletion without any commit would let a later leader serve the records again. A follower that discards its log leaves one live copy.

**A loss that this work exposed.** Probes already told a full follower a log start beyond its own end. If an accepted loss then elected it, that start hid each new
acknowledged record as it committed. A replica now takes a log start only up to its own end, and an accepted loss clears the controller's.

**Tests.** `RetentionTest.shouldResumeWritesIfBacklogOfFullFollowerExceedsItsReserve`, and `LostCommitTest.shouldServeNewRecordsAfterLossLeavesOnlyFollowerBehindLogStart`,
which failed with a log start of 110 for a first new offset of 100. The random simulator has no checker of its own for this rule.

**Later.** [Entry 2200](2200-deletion-and-count-in-one-commit.md) extends the rule to compacted streams, and [entry 2203](2203-continuing-a-failed-pass.md) covers failed passes.
[Entry 2540](2540-deletions-without-space-or-controller.md) extends it to the deletion of sessions.

Main code: 119 lines added, 24 deleted.
