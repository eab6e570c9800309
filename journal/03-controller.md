# The controller

The controller must fail over within a second, survive an erased or restored disk on any voter, and
run unchanged in the simulator. The result is described in
[docs/internals/controller.md](../docs/internals/controller.md). Figures below are from the 32-vCPU
test machine while other builds kept its load average at 20 to 60, so they are upper bounds.

## Ratis over the messenger

Ratis ships gRPC and Netty transports. Either needs a second port, a second authentication scheme and
more threads, and neither shares the node's knowledge that a peer's process has ended. Its transport
interface is four blocking calls, so they are tunnelled through the messenger. The stock transports
were not measured. The cost is that a stalled main loop also stalls Raft heartbeats, which is
acceptable because the controller's logic runs on that loop.

Raft's timeout alone would take 300 to 900 ms to notice a crash, since a Ratis follower checks only
once per timeout. On a refused connection a survivor instead calls Ratis's leadership-transfer RPC on
itself. The first idea was to stagger the survivors by rank. Reading the source ruled it out: if the
first has the shorter log, its failed election raises the term, and Ratis then refuses the second
one's transfer. So the survivors exchange log ends first, and only the greatest runs.

Defaults that had to change:

| Default | Problem |
|---|---|
| A leader that lost its majority waits 10 s before running again | Stalls recovery |
| A server closes itself after a 60 s pause | A paused voter never returns |
| A checksum error in the log's tail fails start-up | One power loss could disable all voters. The tail is now cut, and the identity file records an applied index that the log must still reach |
| The commit index is logged | A second sync per entry |
| Each term preallocates a new segment | At 2 MiB it took 15 to 45 ms of each failover; now 128 KiB (gain not measured by itself) |

Ratis also does not check that an RPC is addressed to it, and does not sync a received snapshot. The
adapter does both.

**Bug: the lone leader.** With both followers killed under load, the leader never stepped down, so
its node believed the controller reachable and served no reads. Ratis checks its majority only after
an election timeout with no events, and retried appends kept it busy. The first test sent one append
and passed. The same loop guards the timeout of a joining voter. The adapter now checks both itself;
the leader steps down 0.7 s after the kill.

## Exactly-once commands

The first design made every command idempotent or compare-and-set. That is not enough: a retried
`CreateStream` answers "exists" to its own creator, and a delayed `CommitOffsets` can overwrite a later
one. A request id per command fixes the first but not the second. One batch in flight per node, with
its results kept in the state, fixes both and batches for free. Two lanes keep offset commits out of
the way of ISR changes. In the simulator, 1,000 commits in one second take at most 52 log entries.

## Elections

"Elect the greatest log" livelocks when a leader resigns because it cannot reach its followers: its
uncommitted tail elects it again. It also defeats a planned handover. The safety argument needs only
*some* set of |ISR| - Q + 1 votes, so any replica whose log is at least as great as that many votes may
win. The greatest log remains the default, because it truncates least.

A vote must not outlive the disk that cast it. Instead of carrying incarnations in votes, a restart or
damage report during an election raises the epoch, and one compare-and-set covers every case.

Leader balance was first sketched in the controller. Only the leader knows when the preferred replica
has its whole log, so the leader resigns in its favor and the controller has no balancer.

## Detecting an older disk

Recording disk generations in the Raft log cannot protect the Raft log: after a restart of all nodes,
a voter would have to vote before it could read the evidence against itself. It would also write to
the log while idle. So voters keep their peers' generations in the identity file that they sync twice
a second anyway, and answer a booting node without a leader.

Three details came from counterexamples on paper. The generation stands still until verified, or an
old copy outgrows the evidence while it waits. It continues across disk ids, or a voter that missed a
replacement condemns the new disk. A replacement jumps by 2^32, past what any absent voter has seen.

**Bug: healthy before voting.** A script that erased each disk in turn destroyed the quorum. The
script did not wait long enough, but nothing told it how long: a node registered while its voter was
still catching up. Registration now waits for the vote. The first fix missed a corrupted Raft log,
where the node registered under its old voter id while the log was still being checked, so the client
now starts after that check.

Giving up a voter id is dangerous when the cause is a full disk, which can strike all voters at once.
A start-up failure counts as damage only if it repeats on a disk that is writable, and the old
directory stays until the new voter is admitted.

## Measurements

Milliseconds from the signal until another node sees a new leader for all of the victim's 64 shards.
Every run is listed. "Controller only" is three voters and a gateway with no replicas. "Whole broker"
is `onelog local` at 2,000 readings/s, polled over HTTP; its audit was clean through these faults, an
erased disk, an older copy restored after killing all nodes, and a 3 s pause of all nodes, which caused
no election.

| Fault | Controller only | Whole broker |
|---|---|---|
| `kill -9`, other node | 70, 115, 142, 250 | 218, 292, 347 |
| `kill -9`, controller leader | 370, 433, 485, 825 | 529, 603, 695 |
| `SIGSTOP`, other node | 877, 925, 945, 1136 | 859, 971, 2324 |
| `SIGSTOP`, controller leader | 918, 981, 997, 1434 | 939, 1030, 1178 |

- "A refused connection is immediate" was a wrong guess: the peer saw the sockets close 57 to 74 ms
  after `kill -9` of a JVM with a 512 MiB heap limit. From the refusal to the new leaders took 20 to
  30 ms once the code had run before, and 120 ms the first time. The 200 ms target is therefore missed
  on the whole broker. An ahead-of-time class cache is the next thing to try.
- In the 2,324 ms run the only remaining follower did not answer for 600 ms and the leader stepped
  down. Of 18 more pauses, 15 took 929 to 1,107 ms. The other three (2.3, 5.5 and 6.6 s) coincided with
  a 524 ms `fsync` or with pauses of the whole virtual machine; the cause is not proven.
- An idle voter used about 5% of a core in its first minute, JIT compilation included, and a gateway
  1.6%. The gateway loaded no Ratis class.
