# Deletions without space, and counts without the controller

## A session's deletion needs no space

**Problem.** With full disks, [removals filled the write-ahead log](1241-withheld-wal-blocks-session-deletion.md), and the session that held the records could no longer be deleted.

**Rule.** Nothing that a deletion needs depends on free space. [A voter needs none](2100-voter-without-free-space.md), so the controller commits what the shard cannot.

| Option | Verdict |
|---|---|
| A further reserve, or a preallocated checkpoint | Only moves the limit. |
| Apply the deletion to the leader's state, and withhold its entry | Snapshots, handovers and the answers to retention all assume that the state equals the log. |
| **The controller records the session's id** | Chosen. The leader's epoch fences the command, so every later leader starts with it. |

Scans for holds skip such a session, also as the reader of a shared queue. A leader logs the deletion before its next CONNECT, or as soon as it can write, and then removes the record.
The controller keeps up to 100,000 ids. A connected session's disconnect is still an entry, like that of any device.

## The count of DeleteRecords is in the log

**Problem.** Without the controller, [the count](2200-deletion-and-count-in-one-commit.md) waited in the leader's memory, and a crash lost it.

**Fix.** The log-start entry carries the readers' positions, and so do later ones and snapshots. Any leader sends them as `RaiseLogStart`, in order and before any newer start.
The controller's stored log start makes a repetition count nothing. Report ids were rejected, because the controller remembers only 4,096 of them.
Consecutive deletions merge while no reader has moved, so the state does not grow during an outage. Until cluster version 3 is active, both bugs remain.

**Tests.** `RetentionTest.shouldCountRecordsDeletedWithoutControllerIfLeaderCrashes`, `RetentionHoldTest.shouldReleaseHoldsOfSessionsDeletedWhileShardCannotWrite`,
and the focused scenarios `full-wal` and `unread-reports`.
Without the fixes, each scenario failed in all of three seeds.
