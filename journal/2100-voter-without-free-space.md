# A voter needs no free space

**Problem.** Another program kept all disks full. Within 10 s an election had emptied `raft-meta` on every voter, because Ratis 3.2.2 renames its
temporary file even after a failed write. The controller stayed down after space was freed, and after restarts. A fault test met the
[milder form](1340-other-program-takes-reserve.md): its filler took the released reserve, and all voters stopped.

**Rule.** Whatever a voter writes goes into blocks that it already owns.

| Option | Verdict |
|---|---|
| Keep the old `raft-meta`, and restart a candidate whose thread has died | The voter recovers, but is down while the disk is full, and every remedy for a full disk needs it. |
| A larger reserve or preallocation | Ratis truncates each new segment, and starts one per term. Any program can take released blocks. |
| Raft as a step function on `core`'s disk | The best end state, since the simulator would run it. It changes the files and the wire, and every real-time test of the voter. |
| **Replace Ratis's log and snapshot transfer, in its formats** | Chosen. It needs no migration. Ratis has no extension point for the log, so `RatisInternals` sets a private field. |

`VoterLog` reuses zeroed segments, `VoterSnapshots` swaps two files, and `MirroredFile` overwrites the vote in place, twice. When no spare can be
allocated, a snapshot releases the closed segments. The writer syncs its directory itself, so `DirectorySyncer` and its guess from modification times are gone.

**What went wrong.** The first version could not load a vote for nobody, which only the restart of a voter that had never voted showed. Ratis also writes
its lock file at each start and deletes it at exit, so a closed voter keeps that block under another name.

**Limits.** A new voter needs about 20 MiB to start. On a full disk the state can grow by about one segment. A copy-on-write file system allocates on every write.

**Tests.** `VoterFullDiskTest` elects, commits 250 entries through 1 KiB segments, installs a snapshot and restarts all voters on a tmpfs from which a thread takes every free block.
The simulator has a stand-in for Ratis, and [runs only the files](2726-missing-checkers.md).

## Four smaller defects

| Defect | Fix | Test |
|---|---|---|
| After an exception, Ratis starts no new appender for a joining voter, and then takes it for caught up. | The appender retries in its own loop. | `shouldAdmitVoterWithAllEntriesAlthoughLeadersSnapshotIsTruncated` |
| [A voter that missed its addition withheld its vote.](1684-joining-voter-withholds-vote.md) | `VoteHandler` applies Raft's rule itself. Joining as a listener first would not help: a listener that misses its promotion refuses too. | `shouldVoteAfterMissingOwnAddition` |
| A joining voter counted toward the followers' majority that judges the leader's disk. | Only the configuration's peers count. | `RatisVoterTest` |
| A lowered backoff could put the first election's maximum timeout below the minimum that Ratis had just read. | Those two only rise. | `ElectionBackoffTest` |

Main code: 1995 lines added, 357 deleted.
