# 33: Reads after a restart without a quorum, and the voters' files

## The problem

With two of three nodes down, the survivor served committed records only until it restarted. After that it served 0 of 20,
although they were on its disk and P5 promises that reads continue. A boot opened no replica and no Kafka listener before it had
registered with the controller, and the controller had no majority.

## Why the tests missed it

The simulator's quorum loss phase and the fault tests' `KILL_TWO` never touched the survivor. `KILL_ALL` started all nodes
together. The documentation listed the behavior as a limit, so no checker asked for more.

## Where the metadata comes from

A log on disk has a stream id and nothing else. Serving it needs topic names and ids, the brokers' addresses, users and rules.

1. **Replay the voter's own Raft log.** Ratis does not store its commit index, a storage node need not be a voter, and the log
   must stay closed until the disk is verified. Not built.
2. **Publish a saved image as if the node had registered.** Every listener would then act on it: replicas would vote or resign, and
   `ReplicaRemover` would suspend logs. Each would need a guard, and a later listener would forget its own. Not built.
3. **A saved image with a view of its own** (chosen). `SavedImage` writes each new image to `metadata-image`, at most every 200 ms
   and off the loop. A boot that has not registered after 2 s loads it. `ReadOnlyReplicas` opens the stream logs by it, in a table that
   gets no message and no tick, so those replicas cannot vote. Only the Kafka front end reads that view. At registration the read-only
   replicas are closed and the ordinary ones opened, and client connections stay open.

The file names the disk id with which the node registered. It is withdrawn, and the listener closed, within 50 ms of the node
learning that its disk is old. A store that recovery has flagged as damaged opens no replica. An old disk that nobody has refuted
is served, since an entry below any saved commit index stays committed.

## No false end of the log

A survivor that never restarted reports its commit offset as the high watermark, which lets `kcat -e` end. A saved commit offset may be
days old, so a replica that has neither led nor followed in this boot reports a high watermark of -1, and answers a Fetch at or beyond
that offset with `NOT_LEADER_OR_FOLLOWER`. It holds that error for the request's wait time, or a consumer with many finished partitions
would spin. `kcat -C -e` therefore prints everything and keeps waiting. The saved image has no groups, so ListGroups and DescribeGroups
fail retriably too; otherwise they would have answered "no such group".

Two guesses were wrong. The first version tied the rule to "not registered", but with separate voters a restarted survivor registers
and knows no more than before. The second ended the rule when a replica was elected. The simulator's new check rejected that in 5 of 41
seeds: with an ISR of two, one vote elects a leader that can commit nothing, and so never learns the commit index.

## How fresh the saved commit index is

| Option | Lag under load | Cost (reasoned) |
|---|---|---|
| The lazy sync alone, as before | 100 ms | none |
| Also with every 16th group commit (chosen) | 16 to 50 ms | One small record per busy shard each time, and no further sync |
| With every group commit | 1 to 3 ms | Nearly doubles the records of the write-ahead log |
| A sync before each acknowledgment | none | A second sync in every commit |

The last commit before a pause in the traffic still waits up to 100 ms. A survivor that outlives its peers by that long saves all it knows.

## A race that the new file exposed

The extra disk writes shifted the timing of `RecoveryTest.shouldReplaceDamagedSnapshotFromLeader`, which then installed one snapshot 23 times.
A replica's state counted as lost until the leader's snapshot had been decoded and the log replayed, and every append in between requested the snapshot again.
The flag now ends when the snapshot is stored.

## The voters' files

Ratis 3.2.2 calls `force` in three places, all on files. It renames `raft-meta`, which holds the term and the vote, creates, renames and
deletes segments, and installs a snapshot by renaming a directory, all without syncing a directory. After a power loss a voter could vote twice in a
term, or lack a segment whose entries it had acknowledged. The simulator replaces Ratis, and SIGKILL keeps the page cache, so neither could see it.

Ratis has no hook at each of those places; the state machine's `flush` misses a segment that is closed before its first flush. So
`VoterStorage` syncs the directory before every *output*: a request, a reply or an applied entry. To keep that off the usual path, it skips
the sync while the directory's modification time is one that an earlier sync has covered. Two changes can share a timestamp, so a
sync counts as covering only if it began 50 ms after that time was first seen. The cost is one `stat` per output, and a few syncs per election (reasoned).

The log store and the identity files already synced every directory. The voter's own new directories did not, nor did the keys that
`onelog tls` writes; both do now. Pid files and `cluster.json` are rewritten at each start and stay unsynced.

| Test in `RatisConsensusLogTest` | Failure before the fix | Cause |
|---|---|---|
| `shouldSyncDirectoryOfNewSegments` | Flight Recorder saw no `force` of `current/` | See above |
| `shouldKeepDirectoryOfNewVoterIdAfterLateAdmissionOfOldOne` | The new voter's directory was gone | `onAdmitted` of a replaced id deleted "the others" |
| `shouldResumeAfterRatisHasClosedItself` | The voter had not returned after 60 s | See below |

[Entry 30](30-secured-fault-audit.md) blamed the third on the storage lock, and the first fix here did too, without effect. Ratis retries the
lock and gets it after 2 s. A thread dump showed the one RPC thread waiting for an append that the closed server never completes.
Closing a server now cancels that wait.

A reviewer (a model) who had not written the guard of `onAdmitted` varied the late callback, and ran each case without the guard too. All pass with it.

| The callback arrives after | Without the guard |
|---|---|
| A new voter id has opened (the test above) | Fails: the new voter's directory is deleted. |
| A new voter id was requested, in the same task of the loop | Fails in the same way. |
| A restart with the same voter id | Fails: another voter's directory is deleted. |
| A retirement without a successor | Passes, because `runOnVoter` needs a running voter. |
| A close | Passes, because `runOnVoter` checks `isClosed`. |

Entry 30 also suspected that a voter id could catch up and then retire before its addition commits. A heartbeat now carries the version of
the voter set that its node knows. The leader adds a voter only once the node knows of that change, and a node that knows of it does not retire.
`VoterReconcilerTest` checks the leader's half; the race itself was never reproduced.

## Tests and cost

`ReadsAfterRestartTest` covers each survivor, every refusal, a damaged store and an old disk. On 678c74c, 11 of its 12 cases fail because the node accepts no connection.
`KafkaWithoutQuorumIT` reads with kcat and the
Java consumer. Half of the simulator's quorum loss phases restart the survivor, and require a complete read without any high watermark. The fault tests have
`RESTART_SURVIVOR`.

A change of the metadata costs each storage node one file write and two syncs, on a thread of its own. A boot that needs more than 2 s to
register replays its stream logs twice. Both are reasoned, not measured.

## Independent review

The review found three wrong answers, and replaced the rule of "No false end of the log" above.

1. **A survivor that never restarted reported its commit offset as the end.** A former follower may know less than was committed, and
   a former leader cannot rule out a later epoch.
2. **A leader that was cut off did the same** while the majority acknowledged new records.
3. **A restarted survivor answered "earliest" before its replay had found the log start.** The next Fetch was then out of range
   (simulator seed 6000340 at 0c098d5). It now serves a shard only after the replay. The price is that a shard whose replay
   needs a damaged entry is not served at all until a peer returns (reasoned).

| Rule for reporting a high watermark | Result |
|---|---|
| Not as a fallback leader | Fixes the first only |
| Nor while the controller is silent | An idle leader keeps its followers "in sync" until the connections time out, and a former controller leader hears itself. All 3 cases of the test still failed. |
| A confirmation for every Fetch | Not built: idle shards would send messages for every long poll. |
| One confirmation since the connection was accepted (chosen) | An end is never below what was committed when the consumer connected. It costs one round trip per connection and shard, and keeps state per replica only. |

An older connection to a leader that has just been cut off can still see a high watermark that lags by the seconds that the leader needs to notice.
If the confirmation fails, the Fetch gets its records without a high watermark, and later ones do not wait.
`hasOnlySavedCommitIndex` is gone. The cost in availability is that `kcat -e` on a survivor no longer exits before the quorum returns.

`ReadsWithoutQuorumTest` failed in 7 cases before the change, and `shouldReportNoLogStartBeforeReplayHasFoundIt` covers the third answer. Two of its older tests
expected no error at the end of a survivor's log, and now expect the retriable one. `KafkaWithoutQuorumIT` expected kcat to exit. It now requires the same
records, no exit without a quorum, and an exit with one. The simulator rejects a high watermark from every survivor.

| Variation, on three processes with `kcat -C -e` | Result |
|---|---|
| Two nodes killed; the survivor keeps running | 20 of 20 records, and no end |
| The survivor is killed and restarted | 20 of 20, no end and no latest offset |
| It is then stopped with SIGTERM and restarted again | 20 of 20, and no end |
| One other node returns during the read | 20 of 20, and no end: both [wait for the third](32-disk-verification.md) |
| Both return during the read | 20 of 20, and then the end |
| A stream created just before all nodes are killed | 20 of 20, and no end |
| 16 bytes of `metadata-image` are zeroed | Nothing is served; the cluster is healthy when the others return |
| The survivor was paused while 20 more records were committed | 23 of 40, and no end |

`strace` on a voter during an election showed a sync of `current/` after the renames of `raft-meta`, `raft-meta.conf` and the open segment.

## The end of the log on an older connection

`shouldReportNoStaleEndWhileMajorityCommits` had never fetched before the partition. With one such Fetch, its 3 new cases got a high watermark of 0 after the majority had acknowledged a record.
The simulator checks the high watermarks of sole survivors only, and still does. These verdicts are reasoned.

| Option | Verdict |
|---|---|
| A lease | Safety would depend on clocks, and each election would have to wait for it. |
| Confirm every Fetch | It adds a round trip to every response with records. |
| Send -1 with records unless a confirmation happens to be recent | Clients compute their lag from that field. |
| Confirm before a response without records | Chosen. That request has already waited for `fetch.max.wait.ms`, and new records still end the wait at once. |

An idle consumer now costs one empty section and acknowledgment per shard, follower and long poll, without a disk write. Consumers of a shard share them.
A response with records still gives lower bounds, also for its partitions that have none. librdkafka can therefore raise an end-of-partition event for such a partition
while it reads another one's backlog from a leader that was just cut off. Its position is unaffected. [The second review](#second-independent-review) narrows this.

## Redirects to stopped nodes

`shouldRedirectOnlyToRunningNodes` and `shouldClearRefusalWhenNodeConnects` failed first. The redirect chose a node and then checked it. A refusal was remembered for the failure timeout, even after a
new connection, and only heartbeats to voters renewed it. The link to each peer now keeps the outcome of its last attempt, a node without the controller probes all storage nodes at each timeout check,
and the choice is among the running ones. `AccessEnforcer` keeps using the event instead of that state, because it needs a refusal that follows its request.

## Second independent review

librdkafka raises an end-of-partition event when the high watermark equals its position. An application cannot see when its library fetches, so the event is
wrong only if that offset was at no time the end since the assignment or seek. That happened for a partition that was newly read on an old connection:
both cases of `shouldReportNoStaleEndBesideRecordsOfAnotherPartition` got 0 instead of -1. `FetchCursor` now requires one confirmation per sequential read.
A partition that is assigned again at the same offset within 1 s produces the same requests as a continued read, so that case would need a round trip per Fetch.

| Variation | Result |
|---|---|
| `kcat -e` on 48 partitions under continuous writes, three times | It ended after 0.4, 1.1 and 0.8 s. |
| Groups of KafkaJS, kafka-python and kcat on a topic that was created again | Each read 100 of 100 records once, and ended without lag. |
| CPU seconds of three nodes in 5 s, without and with five idle consumers of 48 partitions | 1.90 and 2.24, 1.81 and 2.92, 0.97 and 1.05, on a loaded machine during JIT warm-up. |
| Retained messages of 0.1.0: expired, unexpired and without expiry | Only the last two were delivered. |
| 200 simulator seeds | All passed. |
