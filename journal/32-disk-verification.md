# Disk verification

[docs/internals/disk-verification.md](../docs/internals/disk-verification.md) describes the result. Below, A is the node that
holds the commits, B the node that loses them, and C the node that left before they were made.

## The problem

Both recipes ran on three real processes with kcat. C stops, 1,000 records are acknowledged 5 s later, A is paused, and B and
C start.

| B's disk | 678c74c | Now |
|---|---|---|
| A copy from before the records | 0 of 1,000 records, and a new write is acknowledged. A exits on resuming and again on restart: `truncation to index=1 is below commitIndex=2`. | The write is refused, and health says `node 1 waits for nodes [0]`. After A resumes: healthy, 1,000 records. |
| The last 256 KiB of the WAL are zeroed | 0 records. C is down too, and A exits at each start. | The same as above. B logs the lost tail. |

There were three causes. The verifier asked for a majority and counted B in it, so C's ignorance passed as confirmation. The
WAL's only evidence of damage was a later frame in the same file. And nothing existed for a holder that returns too late.

## Why 100,000 seeds missed it

The simulator copied a disk only while the cluster was healthy, and restored it only after every voter had witnessed later
generations. Its comment said so: "for long enough to recognize that copy". The one recent-copy fault ran with all other
nodes up. Bit flips never took a frame together with its successors. The fault tests had the same precondition, and injected one
fault at a time. `replication.pml` assumed detection. Every layer had been fitted to the documented limit.

`RollbackPhase` now removes nodes first, and rolls back the whole directory, `log/`, the identity files or the WAL's tail.
The existing checkers suffice: added to 678c74c, it fails 32 of seeds 0-299, of which 72 run the phase. On the new code all 300
pass. Its first version failed 3 of 400 seeds, because `Draws.drawDuration` can return less than its minimum, so copies fell into
the indistinguishable window. One later seed with a 64 KiB WAL lost commits to a zeroed tail with no damage logged. It could not be
replayed; the inferred cause is a checkpoint just before the stop, which leaves only the last 0.1 s in the WAL. The phase now stops
the node's commits 0.3 s before that fault. The simulated consensus has no disk, so `controller/` is rolled back only by the fault tests. Five
`WITHOUT_HOLDER` faults with security on gave no violation in 43,739 acknowledged messages.

## Options for the rule

| Option | Verdict |
|---|---|
| Require a majority of the *other* voters | Safe, but no node could join a survivor, and a power loss would need all three back. |
| A node without a voucher gives up its vote | Two nodes that stopped in sequence plus one bad disk leave no quorum for good. Waiting is reversible; a new voter id is not. |
| Wait only if B's disk records contact with the absent node after the witness left | More available: a node that ran alone restarts with any other. But C stops, A stops, B is copied 5 s later, and A returns and commits: that history passes, and it is distinguishable from every crash that must recover. |
| **Wait unless a witness heard the directory's last generations** | Chosen. |

The chosen rule needed five additions. Each is a rule of `disk-verification.pml` with a counterexample.

- **The voucher needs a voucher.** B stops and is copied, C stops 5 s later, and B runs again with A. C knows exactly the copy's
  generation. But nobody vouches for C, so neither starts.
- **A paused survivor is no survivor.** It can miss a whole run of B, and it knows that it was paused.
- **Evidence is relayed.** C may hear A but not B.
- **A graceful stop is no power loss.** The first version let two gracefully stopped nodes vouch for each other, which accepted
  the commonest real case: a cold backup, restored while a node is missing. The flag also gives availability back. It proves that
  the run ended, so a large cluster restarts without a dead storage node.
- **The identity file records the WAL's position.** The check has to precede the first write, since an idle store writes empty
  frames and would outgrow the evidence in a few restarts. Positions used to restart at 0 when the WAL was resized, which would have
  flagged every node at once; they now continue.

Seed 710002 then found a sixth, which the model could not, because its messages arrived at once or never. C was partitioned, and
after the partition healed it received a prefix of the announcements that had been queued. The prefix ended near the copy, so C
vouched. An announcement carries the receiver's own generation as the sender knew it, so C can see that it is stale, and now treats
its sender as it does after a pause (`shouldNotTrustWitnessThatHeardOnlyDelayedAnnouncements`).

The window trades exposure against the skew of one power loss. With a generation every 500 ms and heartbeats every 200 ms, a
witness's file lagged by up to 1.2 s, so the window would have been near 2 s. With 100 ms and an announcement after each sync, it
lags by 0.2 s. A window of 0.7 s then tolerates stops that are 0.5 s apart.

Two bounded waits use evidence that is about to arrive. Restarted voters wait 5 s for the third, or starting all three at once would
be a race. A shard election waits up to 5 s for a member that is booting. The first test of that wait passed without it, because the
old leader was never declared dead; with 3 s of downtime it fails without the rule.

## What remains

The model's assertion is that a loss implies `IS_CRASH_EQUIVALENT`, or a tail that no generation had recorded. It holds in 6,430,966
states with two stops and 48,608,344 with three (3 intervals, 2 commits, a window of 1). On real processes: kill all three, copy B,
run A and B, restore B, and start B and C. Their disks equal those after the first kill, so they start, and 1,000 records are gone
from the cluster. A then resumed, stayed up, was reported by health, and exported all 1,000 records and the group's offsets.

Closing the last 0.2 s would put a second file's sync, or a third node, into every commit.

## The returning holder

The first plan was to catch the failed invariant. That is not enough: both branches count terms and epochs from the same state, so
different entries can have the same epoch and index and match silently, and A may even win the next election. The conflict has to be
found before either protocol sees a message, which is why lists of runs travel as the first message of each connection. The checks in
the shard follower and in front of Ratis remain for losses that leave the identity intact. The second is needed: without it, Ratis
replaced two applied entries with no error (`shouldKeepCommittedEntriesThatNewLeaderLacks`).

Moving the logs aside and rejoining automatically was rejected. It needs twice the disk space, and it hides the loss behind a
healthy cluster. The node stays out until an operator has exported it.

## Tests on the old code

| Test | Without the change |
|---|---|
| `DiskRollbackTest` | 11 of 12 cases fail on 678c74c: writes acknowledged without the holder, `OUT_OF_ORDER_SEQUENCE_NUMBER`, or a session invariant. The case of a paused C passed. |
| `LostCommitTest.shouldWaitForVoteOfMemberThatIsStarting` | With the wait removed, the new leader lacks 10 committed records. |
| `RatisConsensusLogTest.shouldKeepCommittedEntriesThatNewLeaderLacks` | With the guard removed, `entry-1` and `entry-2` are overwritten. |
| `DiskVouchingTest`, `DurablePositionTest`, `DiskRollbackIT` | They use the new API. The first has 162 stop orders with gaps of 0 to 30 s, with no, an erased or an older disk. |

## Cost

- **CPU, measured.** An idle secured node used 656, 601 and 484 ms per 10 s with a generation every 100 ms, and 584, 542 and 479 ms with
  one every 500 ms, in alternating runs on a busy machine. The difference is at most 0.7% of a core.
- **Hot path, reasoned.** Each node-to-node message passes two more comparisons, and nothing is added per reading. The disk takes ten 4 KiB
  syncs a second instead of two, beside up to 1,000 of the WAL.
- **Availability.** Two nodes start 5 s later after a common power loss. After stops in sequence, a planned stop of all, or a restart
  of the last survivor, they wait for the third node or the operator. So does a node that was cut off before it stopped, or whose
  survivor was paused while the third node left.

## Independent review

These variations ran once each on three real processes with kcat, on a machine with 32 cores and a load average of 15 to 100.

| Variation | Before the review | After |
|---|---|---|
| The copy recipe; B is killed and restarted while it waits, then B and C are | Not run | Waits, then 1,000 records |
| The WAL recipe; B is killed and restarted while it waits | Waits, then 1,000 records | The same |
| A and B are killed, B is copied, C is paused, A and B commit, B is restored, and C resumes | **C vouches: 0 of 1,000 records** | Waits, then 1,000 records |
| A copy from a common kill boots, A refutes it, both are killed, and B starts with C | **B has forgotten: 0 of 1,000 records** | Waits, then 1,000 records |
| A pauses for 1.8 s while C dies; 6 s later B restarts with its own disk | **Waits for C** | Joins |
| A refutes the copy and dies, C starts, and the operator accepts the loss | **No quorum: B gave up its voter id on A's stale answer** | Continues; A is isolated on its return |
| `kill -9` of B, A and C, 0, 0.1, 0.2 and 0.3 s apart; B and C start | All four recover | The same |
| The WAL recipe; A resumes 2, 3, 4 and 6 s after B and C start | Not run | No exit, and all 4,000 records |
| SIGTERM to all three; B and C start | Not run | Waits for A |
| B is erased, A is lost, and the operator accepts the loss | No quorum | Not changed: two of three voters' disks are lost |

The simulator, with every phase forced to be `RollbackPhase`, failed 6 of 400 seeds, all with more than three nodes.

- **All voters answered an older copy, and none knew better.** Nothing had been committed, but the storage nodes had heard later
  generations, so up to all of them were isolated as diverged. A run now records that every possible holder answered, and then
  conflicts with nothing.
- **A paused witness relayed its stale generation to a booting node, which vouched.** Accepting only first-hand generations would
  stop a node from joining a survivor that was down when it stopped. A relayed generation now counts as an interruption.

Pauses, delays and relays now share one rule: the witness must have heard the booting node, or each possible holder, since. The
model had missed the paused survivor because its exemption was defined by the same variable as the rule. It now marks every pause,
and has a delayed announcement whose exemption depends on its true age. Removing `DELAYED_WITNESS` gives a counterexample of 9
steps. The price is that a lone survivor that is paused for over 5 s no longer vouches.

Three more faults were found by reading. A pause during verification ended the recovery from a power loss, and a holder was
readmitted after 16 boots of B, or after B's disk was replaced. `DiskVouchingTest` has a test for each of the nine faults, which
fails without its fix.

**The zeroed tail.** The inference about the lost seed holds. Without the 0.3 s stop, and with a 64 KiB WAL and only that fault, 2 of
600 seeds broke a session guarantee. In both the recovered log reached the position of 0.2 s before the stop, and both pass with that
fault withdrawn. `RollbackPhase` now lets the node commit until it stops, and withdraws the fault only in that case.

**SIGTERM to all.** The wait stays. A cold backup of B, restored after A and B have run again, leaves B and C with exactly these
disks, and the recorded graceful stop distinguishes that history from a power loss.

**The identity file.** On an idle node its thread used 78 ms of CPU and wrote 90 blocks of 4 KiB in 10 s. A disk with 20 IOPS was
not measured. By reasoning, only one write is outstanding, so it takes up to half of the syncs that it shares with the WAL.

**The paused node that exited** in an earlier reproduction was gone before the script resumed it, and its log was not kept. Seven
resumptions in these recipes did not repeat that.
