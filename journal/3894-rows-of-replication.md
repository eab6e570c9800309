# Rows of replication and disks that need no change, or allow none

A model settled these rows by reading and by the runs that are named.

## Three histories with an older disk

A and B commit, B's disk goes back, A is absent, and C survives. [545](545-rollbacks-that-look-like-crashes.md) shows that B and C then see what they see after a crash of A and B.
So a broker can prevent the loss only by waiting in both histories, or by giving C evidence before each acknowledgment.

| Row | Can it be prevented? | Cost |
|---|---|---|
| `copy-at-partition-passes-as-current` | Only by waiting for A. C is cut off, so no message can give it evidence, and A and B must write without it. | Tried again, with no witness ever vouching: this loss and the next end, and 12 of 199 cases of `DiskVouchingTest` fail. After two nodes die, the return of one no longer resumes writes, and each such outage needs an operator. Reverted. |
| `lost-last-sync-keeps-vote` | The same, or with `commit_quorum = 3` while all replicas are in sync (`LostCommitTest.shouldKeepCommitDespiteLostSyncWithCommitQuorumOfThree`) | Each commit waits for the slowest replica, and each failure of one pauses writes until the ISR has shrunk. |
| `older-copy-answers-alone` | Only by serving no read until a peer answers | A sole survivor would serve nothing after a restart, against P5. |

Each needs a breach of the fault model: a restore without `onelog node restore`, or a disk that ignores `fdatasync`. Shorter constants only narrow the windows, and make nodes with slower syncs wait.
A witness could vouch only for nodes whose connections it saw close. That was not built: a power loss closes none, so it has the first row's cost in the case that matters.

## Other rows

| Row | Result |
|---|---|
| `survivor-reads-incomplete` | A commit needs two disks, so the third may lack it. The survivor serves a committed prefix and reports no end of the log, as P5 says. |
| `two-of-three-do-not-start` | They [cannot prove](2381-store-as-witness.md) that the third holds no later commit. Health names `cluster start-without`. |
| `repair-gaps` | The full disk is [fixed](3880-full-disk-prevents-repair.md). If two nodes die before the ISR shrinks, the third may lack commits, so it waits. An earlier acknowledgment than after the whole copy would leave a member of the ISR without older commits. |
| `voter-on-full-disk` | `VoterFullDiskTest` shows elections, commits and restarts without a free block. A state that keeps growing needs space, and no program can own blocks on a copy-on-write file system. The operator's manual now states both limits. |
| `slow-node-not-demoted` | A constant delay from the first probe gives the same round trips as distance. Slow loops and syncs are measured on the node, and still count. Moving a demoted node's devices would be a feature. A node that leads nothing is [fixed](3883-slow-follower-not-demoted.md). |
| `stopped-reader-fills-disks` | P7 names the shared disks. `RetentionTest` shows that writes resume when the group commits. `--max-unread-time` and `--delete-unread` bound a stream; a quota would be a feature. |
| `rejecting-firewall-prevents-redirect` | The packets equal those of two killed peers. The [partial fix](866-rejecting-firewall-prevents-redirect.md) [hung clients of a true survivor](961-redirect-to-node-stopped-after-silence.md) for minutes, which is the more common fault. |
| No immediate repair during a move within a site | Fixed by [3050](3050-elections-know-sites.md). `RepairPlannerTest.shouldRepairAtOnceIfOnlyLeaderAndItsSuccessorInOneSiteAreAlive` passed without a change. |
| One partition accepted no write with three links cut | `CutLinksTest` ran all 455 sets of three links among three replicas and three voters. After 20 s every shard was writable, unless the three were those between the replicas, where no two copies can exist. The tester's links are not known. CI runs 20 of the sets. |
| Index files of mixed builds | Open as `unusable-index-scanned-repeatedly`, in `MisdirectedIndexTest`. Trusting unsalted records would bring back [2725](2725-misdirected-index.md). Rewriting the file after a scan was not tried: the writer appends to the same file from another thread. |
| `unexplained-test-failures` | Not reproduced, and their output is gone. One run of `FAIL_CONTROLLER_READS` and `KILL_DURING_MOVES` with TLS, on four shared cores, had no violation; 16 had passed before. [3870](3870-transfers-withhold-leaderships.md) and [3881](3881-handover-times-out.md) each withheld leaderships, but neither is shown to be the case of 120 s. Seed 1114 has been redrawn since. |
