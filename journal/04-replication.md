# 4. Replication

The problem: commit 200,000 readings a second on two disks each, over about 200 shards, where a thread wake-up or a system call
costs more than a reading's own processing; and lose nothing in any failover.
[The internals page](../docs/internals/replication.md) describes the result.

## One group commit per node

A timer or a frame per shard would cost 64 led shards x 2 followers x 500 commits = 64,000 messages a second per node.
One coalescing timer for the node costs 1,000, whatever the shard count. Counted on three local nodes with 192 shards at
40,000 readings/s: 1,887 group commits and 3,778 frames in about 4 s on one node, so 2.0 frames per commit.

A node syncs for its own leaders and again for each leader node's frame, so it made 2.4 syncs per own group commit
(15,764 against 6,502). Aligning the three nodes' timers could save up to 60% of them. That has not been tried.

## Q = 2 or Q = all

Both run on the same code. The table gives the simulated time from a fault to the next acknowledgment, as the range of 5 seeds,
with separate controller nodes, a 0.05-0.3 ms one-way delay and 0.05-1 ms syncs. The simulated controller log is not Ratis and
processing takes no time, so these figures show the protocol's waits and not a real machine's latency.

| fault | Q = 2, ms | Q = all, ms |
|---|---|---|
| none | 0.5-0.8 | 0.5-1.0 |
| a follower crashes | 0.6-0.8 | 1.4-2.0 |
| a follower freezes | 0.6-0.8 | 937-998 |
| a follower's syncs take 50 ms | 0.6-0.8 | 50 |
| the leader crashes | 8-10 | 12-87 |
| the leader freezes | 882-1,006 | 939-1,087 |
| the leader reaches only the controller | 1,818-1,893 | 4,812-4,886 |
| planned handover | 8-9 | 8-9 |

Q = 2 is the default: only it meets the 100 ms target for a frozen follower. Its cost is that an election in an ISR of three needs two
votes. To shorten that exposure, a follower that is dead for both the controller and its leader leaves the ISR at once, not after the lag timeout.

## Decisions

**Log matching by index and epoch, not a truncation handshake.** Kafka's follower asks for an epoch's end and truncates before it
fetches. With two lanes a delayed message could then cut entries that were acknowledged since. Here a follower cuts only at an
entry that conflicts, so repeated and reordered messages are harmless, and the empty section that probes is the same message that
carries commit points and confirms leadership.

**The new ISR joins the quorum before it is proposed.** A set may be proposed only when Q of it hold everything committed. With Q = all and
steady load, a slightly slower follower is never at the commit index at the moment of the check. Making commits wait for the intended set first
makes the condition true within one round trip.

**A timed-out proposal is settled by a no-op.** Its set stays in the quorum, and could block commits for ever if its member
dies. The leader proposes the recorded set again, which raises the version and voids the old proposal.

**Votes wait for the sync.** A vote with an unsynced log end could win and then shrink in a power loss. Waiting costs at most the
sync that is already running.

**Resignation needs the controller's help.** A leader that is cut off from its followers has the longest log, so a plain election
would elect it again. The controller ignores a resigned leader when enough others vote.

**A handover never gives up leadership early.** Stepping down before the election would make the successor's win certain, but would leave the shard without a leader if the
controller then failed. The leader only refuses writes, and resumes after a second.

**Windows are released by durability.** Released on receipt, they would let a follower with a slow disk buffer without bound.

**A full follower still gets the tail if commits depend on it.** Otherwise, with all disks full, the log-start entry that frees
space would wait behind data entries that nobody accepts.

## Wrong guesses

Both showed only on real processes, on a machine whose disk and cores were shared with other load. The random fault test had passed.

- **"A follower within 256 entries of the end can go live."** With 4 slots and a slow disk, a chunk's round trip took longer than 256
  group commits, so the follower never got that close: about 40 shards were still outside the ISR 16 s after a restart. A chunk that reached the
  log's end now moves the follower to the live lane at any lag. A scenario with 60 ms syncs never rejoined before the change and does after it.
- **"One second is enough for any answer."** Bulk writes yield to live ones. One catch-up counted 9 timeouts and 2 rejected chunks, which fits
  chunks that were sent twice. Chunks now have a 10 s timeout, and a scenario with 1.2 s writes checks that each is sent once.

With both changes, an erased node received 540 MB in about 5 s under 40,000 readings/s, with no follower timeout and a clean audit. The machine's load
average was 46 to 70 on 32 cores, so no latency from these runs is worth recording.

## What the tests catch

Each bug was put in by itself. The random test runs 24 seeds in a build.

| deliberate bug | scenarios that fail | seeds of 24 that fail |
|---|---|---|
| A follower acknowledges before its sync | 1 | 1 |
| The leader counts itself before its sync | 1 | 0 |
| A replica votes before its sync | 1 | 0 |
| No epoch fence | 2 | 6 |
| No joint quorum | 1 | 0 |
| Followers outside the ISR count | 2 | 0 |
| An ISR is proposed before it holds the commits | 1 | 0 |
| Logs are matched by index only | 3 | 7 |
| No state rollback after truncation | 3 | 1 |
| An uncommitted snapshot is stored | 0 | 2 |
| Leadership is confirmed with no round trip | 1 | 6 |
| No flush before stepping down | 2 | 0 |

The first three passed every scenario at first. A follower normally answers only after a sync, so the test for it had to force an early answer with a
leadership confirmation. Random faults rarely reach the windows of the ISR rules, which is why those have directed scenarios.
