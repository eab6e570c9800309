# 12: A black-box audit of the promises

## The problem

The simulator runs the production state machines, but with its own clients, its own consensus log and a network whose
connections end cleanly. It cannot show what Paho does after a reconnect, what Ratis does after a purge, or what TCP
delivers after a partition. The audit therefore uses real processes and stock clients, and a checker that was written
from the promises alone. [Guarantees](../docs/concepts/guarantees.md) describes how to run it.

## Design

- **MQTT is recorded on the wire, not at the libraries' callbacks.** A proxy per device parses every packet. That tells a
  client's defect from the broker's, and it makes the QoS 1 rule exact: the log may hold as many copies as the device
  transmitted, and no more. The proxy also cuts connections at random packets, about 800 times per run.
- **All clients share one JVM and one event order**, so "this commit was acknowledged before that query began" needs no
  clock. That rule found three of the bugs below.
- **Liveness is a rule.** After every fault, and during half of the single-node faults, every writer and reader must
  make progress. Five of the bugs lost nothing and only stalled.
- **Partitions on loopback.** Each node runs under its own group id in a private network namespace, and nftables marks
  connections by it. Clients still reach an isolated node, which is the harder case.
- **Small files.** With a 16 MiB write-ahead log, 256 KiB segments and a controller snapshot every 256 entries, a
  five-minute run wraps and purges many times. The Ratis bugs first appeared in 1 of about 15 runs at the default of 4,096
  entries; at 64, four of five runs stalled within seven faults.

## Bugs found

None lost or duplicated an acknowledged message.

| Symptom | Cause | Fix | Regression test |
|---|---|---|---|
| A Paho 5 device never delivered another reading after its first reconnect | Paho uses a topic alias whenever one is offered, and resends with it on the next connection. That is a protocol error on every attempt (paho.mqtt.java issue 1104). | No aliases are offered by default | `FaultScheduleIT` |
| A consumer never joined its group while one node was cut off | It asked the node that it was connected to for the coordinator. The isolated node named itself and refused JoinGroup, forever. | After a refusal it names another node once | `ReadsWithoutQuorumTest` |
| OffsetFetch returned ever older offsets | An isolated node answered from its last state, as the starting design allows. That contradicts P4 whenever a majority carries on. | It refuses. The price: a consumer cannot start from committed offsets during an outage. | `ReadsWithoutQuorumTest` |
| A committed offset went from 112 back to 52 | The old coordinator's queued commit reached the controller when the partition healed. The simulator found this at the same time. | The controller fences commits from before a change of the live nodes | `CoordinatorFailoverTest` |
| A committed offset went from 1,638 back to 1,502 in spite of a fence, on separate machines only | The client had been cut off too. TCP delivered its abandoned request 2 s after the heal, when that node was the coordinator again. | A commit that lowers another connection's offset closes its own connection | `CoordinatorFailoverTest` |
| The controller stopped for good when one node was killed, 10 s after another had been isolated | Ratis 3.2.2 had stopped replicating to the other voter, which looked healthy. Its default appender takes the log end in a heartbeat's reply as matched, and then alternates between two indexes if that end was uncommitted. | `VoterAppender` | `RatisConsensusLogTest` |
| A voter stopped receiving entries after a snapshot | The same appender throws if a follower's log ends where the purged log starts, and is never restarted. A term starts a segment, so a deposed leader is often in exactly that position. | `VoterAppender` | `RatisConsensusLogTest` |
| A node exited when it resumed from a pause | It closed a connection that the client had reset. `shutdown` failed with ENOTCONN, which Netty throws unchecked. The code was eight minutes old. | The exception closes the connection | `NettyNetworkTest` |

The two Ratis bugs were both reproduced in isolation. Which of them caused the first stall is inferred: the leader never
reported a silent majority, so the follower was still answering. Rewriting replies in the RPC layer was considered, but
the exception is thrown before any RPC.

## Failures that were the test's

Each was diagnosed from the history before the test was changed. No rule or timeout of the checker was relaxed.

| Failure | Cause | Change |
|---|---|---|
| DISCONNECT 0x82 | Paho 5 sent two CONNECT packets on one connection | The proxy cuts such a connection |
| A Paho device stayed offline for 60 s | Its connect token is never completed if the connection ends just after CONNACK | It is awaited for 1 s |
| Rebalances after all nodes were down, 2 in 7 faults | The logged reason was "cached metadata has changed": the Java consumer bootstraps again and rejoins by itself | `metadata.recovery.strategy=none` for that group; then 0 in 16 |
| A joining consumer waited for minutes after a power loss | Inferred from the timing: its JoinGroup was pending on the node that lost power, and times out only after `max.poll.interval.ms` | 12 s for that group |
| `kcat` did not finish during an outage | The sole survivor's segments had been corrupted earlier and not read since. It served nothing beyond the damage. | The corrupted node is never the survivor |

## An independent review of the test changes

Every change that followed a failure was reviewed separately against the promises.

| Change | Verdict |
|---|---|
| The proxy cuts a second CONNECT | As strict. Only a device's packet triggers it, and `InvalidInputTest` covers the broker's refusal. |
| Paho's token is awaited for 1 s | As strict. The attempt goes on, and the 60 s limit on progress is unchanged. |
| `metadata.recovery.strategy=none` | Accepted. The client asks for that rebalance, and only when no node is reachable. The other group keeps the default. P4 states it. |
| `max.poll.interval.ms` of 12 s | Accepted. A node without power can send nothing. It hides a stall of 5 minutes at default settings, which P4 states. |
| The corrupted node is never the survivor | **It hid a product fault**: an in-sync replica could not serve P5, long after the damage. Reverted, and a scrubber added. The test waits for one pass before the next fault. |
| A failed final read reports only the stall | As strict. The run still fails. |
| Simulator: the P5 phase avoids nodes with a flipped bit | Accepted. Until it is found, the bit is a third failed copy, and it may be in a snapshot or the write-ahead log. |
| Simulator: a reset counts only if a later commit proves the membership | **Too weak**: any rebalance excused a wrong "out of range". It now fails at once unless retention is on and the group has sent a higher commit. No product fault was behind it. |
| Simulator: timeouts measure the lack of progress | As strict for stalls. Each extension needs a finite backlog to shrink. |
| Simulator: the load drops 5 s into a recovery | Accepted, and listed as not covered. Without it 47 of 600 seeds fail: 44 whose clients churn or scan without end, 2 that catch up in chunks of at most 1 KiB, one at a time, and 1 whose node is not ready while it pushes back. |
| Simulator: the network drops an abandoned OffsetCommit | **It hides a real limit**, which the protocol gives no means to remove. P4 understated it: the late commit also wins while the newer one is being saved. Corrected. |
| Simulator: a partition's owner counts for 4 s after its heartbeat | **Replaced**, because it depended on timing. An overlap is now a violation if the older owner reaches the newer one's epoch without being fenced. Granting a partition that is being revoked fails at seed 36. |
| Two module tests gained a precondition when intervals changed | As strict. Their assertions are unchanged. |

The review made one such change itself, which has had no separate review. Seeds 1300 and 4788, of 6,000, timed out on a shared
message that a disconnect had returned to the end of a long queue. In seed 1300 it arrived 2 s after the timeout. Other
deliveries to the subscription now count as progress; a skipped message still fails once they end.

### The scrubber

It is one loop over the existing read and repair paths, at one read per tick. A thread in the store would be faster, but
only replication can repair. Skipping damage while no peer answers was rejected, since a completed pass would then mean
nothing. Passes take the shards in random order, which is simpler than storing a position.

### Why recovery from an isolated node took up to 46 s

Three of six isolations took 34 to 40 s. In the two whose history was read, the devices on the isolated gateway were held for
the 30 s hold timeout, and then disconnected. Their reconnects, which the test's proxy may send to the same gateway, and
the rejoin took another 7 to 9 s. A shorter timeout was rejected: the gateway cannot tell isolation from an outage, in which
the whole fleet would reconnect sooner to no purpose. P6 states the limit.

## Does the power loss test fsync?

Not by itself. The test machines keep `O_DIRECT` writes even without a sync, so a first run of 13 power losses of all
nodes was clean, and said nothing about the write-ahead log. For the runs below, a preloaded library cleared `O_DIRECT`.
As a control, it also skipped the log's `fdatasync`: after one power loss, all three nodes stopped on a broken
invariant and the audit failed.

## Results

Each run has 16 devices, about 600 readings and 160 commands a second, and 4 cores. The load is light, so these runs say
nothing about faults at saturation.

These are all the runs since the Ratis fix. The code changed between them, so no single commit has seen all of them.

| Code | Runs | Faults in clean runs | Failed runs |
|---|---|---|---|
| The Ratis fix (`ba376e9`), with an earlier form of the commit fence | 12 on one machine, 1 on separate machines | 204 | 1: the abandoned commit |
| `a85f51e` | 6 on one machine, 1 on separate machines | 95 | 1: the damaged survivor |
| `b8a28fc` with the fix for abandoned commits | 7 on one machine, 1 on separate machines | 91 | 1: the crash after a pause |
| `dcf7073` | The seed that crashed, and 12 pauses, on an overloaded machine | 23 | 0 |

Leaving out the last row, the clean runs had 390 faults and about 3.9 million acknowledged messages:

| Fault | Count |
|---|---|
| `KILL`, `KILL_CONTROLLER_LEADER`, `KILL_IN_SUCCESSION`, `KILL_TWO`, `KILL_ALL` | 21, 22, 21, 20, 21 |
| `FREEZE`, `FREEZE_CONTROLLER_LEADER` | 20, 22 |
| `ERASE_DISK`, `RESTORE_OLDER_DISK` | 21, 20 |
| `CORRUPT_WAL`, `CORRUPT_SEGMENTS`, `CORRUPT_LOG_METADATA`, `CORRUPT_CONTROLLER` | 22, 22, 22, 19 |
| `FILL_DISK`, `FILL_ALL_DISKS` | 21, 21 |
| `ISOLATE`, `CUT_LINK` | 21, 19 |
| Separate machines: power loss of one node, of all three at once | 10, 10 |
| Separate machines: pause, partition, disk limited to 30 operations a second | 7, 3, 5 |

### The repeated audit

On `1ffdbe1`, 11 single-machine runs with 187 faults were clean, and so was a run on separate machines with 10 power losses of one
node, 7 pauses, 3 partitions and 5 slow disks. The run with 13 power losses of all nodes **failed** `P4_COMMITTED_OFFSET_SURVIVES`:
one query returned 2,791 after 2,818 was acknowledged.

The query before it had timed out, and this one returned in 1 ms, where others took 9 ms or more. Kafka's consumer keeps a pending
OffsetFetch and answers the next call for the same partitions from it, so the value was that of a request older than the commit.
This is inferred from the history and the client's `pendingCommittedOffsetRequest` field; no packet was captured. The next query
returned 2,818 with no commit in between. Each query now names one new, unknown partition, which forces a new request. The rule is
unchanged. The same 13 power losses were then clean.

On `ecbc857`, 10 of 11 single-machine runs were clean (170 faults), and so were two shorter runs on separate machines (10 power
losses of one node, 10 of all, 2 partitions, 2 pauses). **Seed 8 failed**, and was not run again; see the first item below.

## Open

- (Fixed in [21](21-delayed-connect.md).) A refused CONNECT displaced a newer connection, which broke `P5_ERRORS_ARE_RETRIABLE` and `P6_OTHER_DEVICES_STAY_CONNECTED`.
  With node 2 isolated, a device's CONNECT waited for 0.7 s and got 0x88. The device connected to node 0, and 82 ms later got
  0x8E, though it had sent no other CONNECT. The inferred cause is that the first gateway had already forwarded the request, which
  cannot be recalled. The device reconnected, and no message was lost or duplicated.
- Readiness fails for a moment during a handover, or while the write-ahead log is full.
- An abandoned commit is still accepted if it is the first on its connection.
- Not exercised on real processes: retention, clock jumps, `fsync` errors, wills, shared subscriptions, retained
  messages and the newer consumer protocol.
