# 39. A memory budget for each node

## The problem

Version 0.1.0 said that every queue is bounded, and each one was. But no bound knew the size of the heap, most were per
shard or per connection, and sessions had none. With the default 48 shards per stream, the limits of one node added up as follows.

| Structure | Limit in 0.1.0 | Per node |
|---|---|---|
| Sessions, wills, credentials, held packet ids | none | |
| Retained messages | 32 MiB per shard, with wills | 4.5 GiB |
| Producers | 100,000 per shard | 5.4 GiB |
| Inbox references | 200,000 per session shard | 0.6 GiB, and then 16 per session |
| Message caches | 4 MiB per session shard, plus one message of any size | 0.2 to 0.9 GiB |
| Delivery windows | 1 MiB per session shard and gateway, plus one message of any size | 0.8 GiB per gateway |
| Log reads in flight | 64, each with one message of any size | 1 GiB |
| Shard replicas | 100,000 | 0.4 GiB when idle |
| Listeners | 18,500 + 4,096 + 1,024 + 768 descriptors | 24,388 of 20,000 |

Two inputs showed it on real processes. With 160 MiB heaps, 272,588 persistent sessions left 160 MB live after a full
collection. Command p99 was 1,491 ms, and after a kill the cluster was not back within a minute. With 2 GiB heaps, one 15 MB
zstd record for 200 subscribers ended two nodes with `OutOfMemoryError`.

The simulator missed both because it has no memory: its nodes share one large heap, it has a few dozen sessions, and its largest
message has 6 KiB. The system tests with small heaps exceeded the buffers of connections, which had budgets, and created no
lasting state. A third of the seeds now give the storage nodes a small heap, and `SessionFloodClient` checks that no leader admits more sessions than fit and
that each admitted one resumes. It reached the limit in 36 of 300 seeds. The simulator does not yet exhaust the other shares.

## Who decides, and from what

Every replica applies the same entries, so only the leader can refuse, and it must do so for the smallest replica.

| Option | Verdict (reasoned; only the last was built) |
|---|---|
| Refuse while the measured heap is nearly full | The measure is right only after a full collection. It cannot say whom to refuse, and the simulator cannot replay it. |
| A fixed part of the share for each shard | It needs no coordination, but at 2 GiB a shard would get 1 MiB of retained messages, and creating an unrelated stream of 3,000 shards would cut that to 45 KiB. |
| Nodes report their free bytes, and leaders spend credits | It adapts best, but needs a protocol, and a dead replica reports nothing although it must later hold everything. |
| **Pools of the shards that have the same replicas** | Chosen. |

A node's heap size is part of its registration, so it is known while the node is down, and the controller can use it
deterministically. A leader holds a replica of every shard in each of its pools, so it knows their use with no message. Each node
gives a pool a part of its share in proportion to the pool's shards, and so the pools of a node never add up to more than its share.
Three nodes have one pool. The price is that a leader sees the other shards of its pool with its own replication lag. While it is far behind
in them it admits too much, and larger clusters cannot lend between pools.

The shares are fixed percentages (`HeapShare`), so a flood of one kind never refuses another kind. They add up to 89% of the heap above
48 MiB. An idle node has 15 MB live.

A follower is charged for what a leader would hold. That wastes about a fifth of the session share, and means that a failover needs no
decision.

## Thresholds

One threshold would let a flood of new client ids take the last byte, after which a real device could not add a subscription. New
persistent sessions therefore stop at 90% of the share, and requests of existing sessions at 100 or 115% (`MemoryAdmission`).

"An existing session always resumes" conflicts with wills, because a normal disconnect frees the will and the next CONNECT brings it back.
A session therefore stays charged for its last will. Its first QoS 2 fence is prepaid for the same reason.

A subscription is admitted after its barrier. Before it, thousands of concurrent requests would each see the same free bytes.

Some state cannot simply be refused:

- **Producers.** 0.1.0 forgot the least recent one above its limit. With a limit that follows the heap, a flood could then make an active
  producer's retry a duplicate. Now only producers that have been idle for five minutes make room, and otherwise a new one is refused. The error is not
  retriable, because a retried first batch could be overtaken by the second.
- **Held packet ids.** A negative PUBREC would make a device drop its reading. The shard instead fences the connection, so that no later
  publish leaves a hole, and the device resends. One id per session and shard always fits.
- **Retained wills** have no client to refuse. One that does not fit is published but not retained, and the log records that decision.
- **Inboxes and client fences** degrade: messages are read from the log later, and fences are collected sooner.

## Calibration

Live heap is from a class histogram after a full collection, less the idle node's.

| State | Measured | Charged |
|---|---|---|
| 272,588 offline sessions with one subscription, a third of them led | 530 bytes each | 690 |
| 36,000 connected sessions, with 12,000 of their sockets on the node | 32.8 MB | 23.3 MB, and 24.6 MB for the sockets |
| 6,077 more sockets and 5,889 more led sessions after a node's death | 1.8 kB each | 2 KiB |
| 65,400 subscriptions with filters of 50 characters | 240 bytes each | 213, since raised to 229 |
| 23,744 shared subscriptions, each with its own group | 1,220 bytes each | 1,890 |
| 395 retained messages of 16 KiB | 7.8 MB with the benchmark's own state | 6.6 MB |
| 3,000 idle shard replicas | 4.1 kB each | 8 KiB |

The costs of producers, inbox references and client fences are computed from their object layouts, and not measured.

A device of the fleet, with a password, is charged about 750 bytes. Two million fit into three heaps of 4 GiB or nine of 1.5 GiB, which
leaves 17 to 18 GiB of the target's 32 for gateways. That is arithmetic: the fleet was not run.

## One large record for many subscribers

Each limit on the path admitted one more message of any size, and there were 64 reads, 16 caches and 16 windows per gateway. Refusing such records
would have been simplest, but Kafka accepts them and stored logs may hold them. They are refused only where a heap is too small for even one.

- A read returns no large message unless it says so, and a node has one such read in flight. Its result is cached for the other subscribers.
- The message cache has one capacity per node, and checks the size of what it takes.
- `DeliveryWindow` bounds the unconfirmed bytes of all channels. Each channel keeps 12 KiB outside it, so a command never waits in that queue. A waiter gets
  a grant that reserves its room while it reads its message again; without that, every confirmation would start the reads of all waiters.

With only these, 200 subscribers were served with a command p99 of 125 ms, but 2,000 gave 338 ms: memory was bounded, and the loops copied all the time.
Messages above 2 MiB are therefore paced at 60 MiB/s per node. The same run left 320 MB live in buffers that only ever grew, so `WireWriter` now frees a
large capacity after 256 small uses. That gained less than expected: 280 MB were still live directly after a later run, and their owners were not traced.

Shard snapshots already travelled in chunks, and session frames are cut at 1 MiB plus one message, which is at most 16 MiB against a
transport limit of 32.

## Descriptors

A static division cannot work: `dense` with a dead node needs 18,000 of 20,000 for devices, which would leave Kafka a few hundred even on a node without devices.
A shared counter would miss files and jars. Linux always assigns the lowest free descriptor, so the number of an accepted socket says how many are
open. Each client listener refuses numbers above its own threshold, with no shared state. `dense` with a dead node had 18,089 connections and 18,268 descriptors
in one process, and none was refused.

## Starting

A `noexec` temporary directory was reported as "a node needs Linux on x86-64 or AArch64", `-Xmx160m` as an `OutOfMemoryError` for direct
memory, and a limit of 40 open files as a missing class. Each now has one line with the cause and the remedy. The zstd and Snappy libraries are loaded at the start,
because their failure would otherwise stop the node at the first compressed batch.

## Results on real processes

Each row is one run of three combined nodes beside `dense` with 1,000 devices, 2,000 readings/s and 500 commands/s. Other work shared the machine, at load averages
of 15 to 145 on 32 cores, so the latencies are upper bounds. Every audit was clean, there was no exit and no election, and the cluster started again after a kill of all nodes.

| Heap | Client | Outcome | Command p99 |
|---|---|---|---|
| 160 MiB | 320,000 new sessions | 62,824 served and the rest refused; 56 MB live | 72 ms |
| 160 MiB | ten times that, of which 431,000 were tried in the run | 62,645 served and the rest refused | **225 ms**, load 87 |
| 2 GiB | ten times that, of which 590,000 were tried | all served, at 47% of the share | **360 ms**, load 145 |
| 160 MiB | retained messages of 16 KiB | 395 served, 9,473 refused | 19 ms |
| 160 MiB | 15 MB for 2,000 subscribers | `MESSAGE_TOO_LARGE` | 123 ms |
| 2 GiB | 15 MB for 200 subscribers, before pacing | all served | 125 ms |
| 2 GiB | 15 MB for 2,000 subscribers | 1,525 served when the run timed out | 189 ms, load 50 |
| 2 GiB | the same in a longer run | all served | **268 ms**, load over 100 |

The three figures above 200 ms need a repetition on a quiet machine. Without a benchmark beside it, a flood of 60 kB wills filled the share of a 2 GiB heap: 13,060 were served and
43,159 refused, 814 MB were live against 793 MB charged, and the restart took 8 s.

## Tests, and how they failed before

| Test | Without the change |
|---|---|
| `SessionMemoryTest`, the three cases that fill the budget | No session was refused. |
| `StreamMemoryTest`, five cases | The producer, the retained message, the large record and the packet id were accepted, and the will was retained. |
| `LargeMessageTest` | 8 messages were in flight instead of 3, and oversized messages were not paced. |

## Costs and what remains

The CPU cost is reasoned, not measured: a QoS 1 reading has no new work, a QoS 2 reading has a few comparisons, and an entry updates four counters. The cost in
availability is that the smallest node limits its pools even while it is down, and that a flood can use up the room for *new* devices until an operator ends it.

## Independent review

The first version left five structures outside the shares. Three of them, and one that nobody had listed, could still end nodes with
`OutOfMemoryError`. Each row is one run of three combined nodes with 160 MiB heaps, unless it says otherwise. The machine was
shared, so no latency was taken.

| Input | Before | After |
|---|---|---|
| 400 SUBSCRIBE packets of 900 kB while two nodes are frozen | **The gateway exited.** | The largest are closed; 23 MB live. |
| One 2 MB gzip record in each of 150 streams, for six subscribers | **Two nodes exited.** One node had been frozen shortly before. | Without that freeze, all 900 were delivered; 41 MB live. |
| 20,000 sessions repeat `devices/+/commands` after 2,000 retained messages, and acknowledge nothing | **All three exited.** | All resume, 16,938 repeats are refused; 72 MB live. |
| One 900 kB publish in each of 450 shards | **Two nodes exited** after 153. | All are served, and so are 200 from `kcat`; 40 MB live. |
| 40,000 offline sessions, each with its own filter and 100 messages over 48 shards | 84,396 cursors after 6% of the messages; not run to the end | Routing pauses at 201% of the share, all 3,996,000 publishes are acknowledged; 77 MB live. |
| 15 MB for 36 subscribers, 2 GiB | 258 MB live after the run | 93 MB, 15 s after the run |
| Four loops of short-lived KafkaJS producers on one shard, and then a new producer | Reasoned: `POLICY_VIOLATION` for every new producer after 2,900 | The loops are slowed to 1,754 in 15 s, and none is refused. |
| 2,048 descriptors, and a flood of each of the four ports | Reasoned: 2,540 wanted | 552, 752, 1,008 and 1,608 are open after each port, and a publish commits. |
| 3,000 retained messages stored by 0.1.0, at 593% of the share | | All are delivered and can be replaced; 100 new topics are refused. |
| Wills of 60 kB; 1,500 further shards | | 731 are served and the rest refused; refused. |
| Streams, retained messages, packet ids and sessions at their bounds, with 2,400 subscribers that do not read, a byte flood and a frozen node | No exit, but 147 MB were live, which led to the fourth row. | 82 MB live without the earlier run's inbox traffic, and the restart succeeds. |
| Heaps of 8, 100 and 256 MiB; 1 MiB of direct memory; a `noexec`, read-only or full temporary directory; a full data directory; two of them through `onelog local` | Each names its cause. | |

### What changed

- **Unanswered SUBSCRIBE and UNSUBSCRIBE packets** are charged like a CONNECT.
- **Polls** had one reply per stream and peer, each with a record of any size. `PollWindow` now sends a message that does not fit without its payload, which routing never needed.
- **Views that outlive their use.** Each shard's reusable `Operation` and `RecordBatch` kept the receive buffer of its last request alive, up to 4 MiB per shard. A heap dump showed it; no budget could have.
- **The 280 MB** were the two loopback queues (56 MiB), idle receive buffers (24 MiB per loop), in-process connections (14 MiB each), two decompression buffers (32 MiB) and the read cache. The first three are now freed.
- **A large payload** was encoded, copied and decoded for each subscriber, on the loop that sends heartbeats. On a slow machine with 8 cores, 2,000 subscribers caused 130 elections.
  It now travels once to each gateway thread (`LargeDeliveryFrame`). A gateway that lacks it resets the channel, after which it is sent again.
- **Producers.** Forgetting a producer early risks duplicates. A watermark of batch timestamps would tell a retry from a new batch, but not for a client that stamps each attempt anew.
  Compact tombstones would gain a factor of about 8, and need a new stored record. Delaying the first acknowledgment needs neither, and the command itself is not delayed.
  By arithmetic, 2 GiB heaps then refuse nobody below about 1,600 concurrent loops on one shard each, or 34 on all 48.
- **Backlog cursors** came from four places, of which one was charged. Repeated and added subscriptions are now refused, and the ranges of a broadcast wait at 150%.
  With only the first of these, the third row left 115 MB live.
- **Two mistakes.** The first version of freeing an empty `OperationBuffer` read the token after the rings had shrunk, which ended two gateways in the combined run; its test had only one operation.
  And due wills seemed able to accumulate in a reconnect loop. They cannot, because a CONNECT waits for its client's previous will. A due will is only charged twice, beside its session's reserve.
- **Peer queues and replication windows** follow the heap, and the cluster port admits 256 unauthenticated connections instead of 1,024. Both are reasoned; neither had failed in a run.

### What remains

- Routing's own cursors could only wait, which stopped that session shard's deliveries. The next section removes that.
- A storage node holds the unanswered requests of all gateways, so their bound is the sum of the gateways' budgets and not its own share.

## Routing without a pause

At 200% of the share, a session shard stopped routing, so a few wide subscribers could withhold every device's commands. The simulator
missed it because its sessions never have enough cursors, and the module's test asserted the pause. The figures below are computed from
object layouts, and were not measured.

| Option | Verdict |
|---|---|
| Reserve 240 bytes for each source of each subscription | `devices/ID/#` has 50 sources, because it overlaps every shard of the catch-all stream. Heaps of 4 GiB would admit about 140,000 such devices, and `tariffs/#` would be refused as early. |
| Put an overflowing record into its filter's queue | A queue costs more per source than a cursor, so it helps only where sessions have the same filter. |
| One position per session for all sources | It needs a new stored record, and changes to retention holds and expiry. |
| **Pack cursors, and reserve them per distinct filter** | Chosen. No stored format changes. |

`Backlog` keeps a cursor of routing in one `long`. A filter reserves 8 bytes for each source after its first, and 28 for each further stream.
That is nothing for `devices/ID/commands`, and 448 bytes for `devices/ID/#`, of which two million take 52% of the share of a 4 GiB heap. The reserve
is 55%, which is about what the cursors really took at the old pause. A filter with several subscribers is reserved once: above 110% its
records go to its queue, and ranges wait there. That threshold was 150% of a charge that was too high.

The packed cursors are sorted, so the order of refills is now a round-robin on the leader. A new cursor copies its stream's array,
and a subscription is 8 bytes larger. Replicas derive the reserve from their filters and the known streams.

A due will is now covered by its session's will reserve until that session connects again or ends. From then on it is a second will in memory,
so the wills of `SessionFloodClient` keep their delay.

CONNACK waited for the previous will, so one unavailable stream shard kept a device from its commands. It now waits 0.3 s, and then only publishes
wait, as on a takeover. Not waiting at all would have changed the healthy case for no gain. A reconnect loop then adds one will per
connection, so CONNACK waits as before above 8 wills or 100% of the share.

| Test | Without the change |
|---|---|
| `SessionMemoryTest.shouldRouteCommandsWhileBacklogCursorsExceedTheBudgetAndLoseNothing` | The other device got no command. |
| `shouldRefuseOnlyNewWideFiltersWhenTheCursorReserveIsFull`, `shouldReserveCursorsInStreamsCreatedAfterTheSubscription` | Every filter was granted. |
| `shouldChargeADueWillOnce` | A new session got `MEMORY_LIMIT`. |
| `WillTest.shouldDeliverCommandsAndHoldOnlyShardOfBlockedWill` | The device got no command. |

These cases remain:

- Stored subscriptions, a smaller heap or a later stream can exceed the reserve. Further wide filters are then refused, but the existing ones
  still get their cursors. A deleted stream stays in a filter's reserve until that is computed again.
- Cursors that exist are charged to the share, so lagging subscribers can still cause new sessions to be refused.
- A SUBSCRIBE behind a held PUBLISH waits with it, and the gateway's hold timeout still closes that connection.

## Second review: sessions that waited for memory

All variations ran on the simulated runtime.

| Variation | Result before the change |
|---|---|
| An offline session keeps cursors above 110%, and others resume after a broadcast (`shouldServeResumingBroadcastReadersWhileAnOfflineSessionKeepsCursorsAboveTheBudget`) | **None had the broadcast after 30 s.** |
| A session with one blocked will reconnects above the share (`WillTest.shouldResumeWithOneBlockedWillWhileSessionsExceedTheBudget`) | **It got no command.** As a takeover it passed. |
| 30 takeovers while wills are blocked (`shouldBoundBlockedWillsOfRepeatedTakeovers`, which now makes 100) | **30 wills were due**, against a documented bound of 8. |

A further test, `shouldDeliverBacklogOfStreamsThatExceedTheCursorReserveAfterRestarts`, exceeds the reserve with 100 later streams and a producer that writes one key
to every shard. The session resumes and gets every message. The simulator missed the three failures because its shares never fill with cursors, and its checkers bound no wills.

| Option for broadcast readers | Verdict (reasoned) |
|---|---|
| Never wait | Sessions that resume and stop acknowledging add cursors without bound. |
| Free a range's cursor at the next queued record | With two filters, the next record of one can lie within a range of the other. |
| Admit one reader at a time until it has finished | One that stalls or disconnects blocks the rest, as before. |
| **Admit readers within an allowance, and double the delay for each further allowance** | Chosen. |

The allowance is 1% of the shard's part, and at least 32 KiB. A year of readers that never acknowledge adds at most 26 allowances. They can still make the delay
long, but readers that acknowledge return their charge within a tick of finishing. Nothing changes below 110%. The earlier test required that
one stalled session block a second one. It now requires that of eleven, which exhaust the allowance.

Delaying CONNACK bounded no wills, because the connection and its will were logged before the delay, and a takeover skipped it. A CONNECT with a will is now refused
before it is logged if its client id has over 64 pending tasks, or over 2 above the share. The first bound leaves room for a burst of healthy reconnects.

The memory of cursors beyond the reserve remains unbounded by the share: 8 bytes for each session and shard in which a record has met a full inbox.
Bounding it needs one position per session for all sources, and thus a new stored record.

## Independent review of fences, passwords and caches

Three processes with 160 MiB heaps, which hold 16 MB when idle. Each cell is one run, at load averages of 30 to 60 from other work. No node exited,
and there was no election except after the deliberate restart of all nodes that each run included.

| Input | Result |
|---|---|
| Importing passwords, with client ids of 8 and of 250 characters | Both got status 409 after 830,000. The share counted 47 MB, and the live heap grew by 49 MiB. A stored device could still be revoked, or get a new password. |
| Then 50,000 revocations of unknown devices | All were stored, at 98% of the share. The bound of 115% was not reached in a minute. |
| Then a new MQTT 3.1.1 client | **It was closed without a CONNACK**, although the documentation promised `Server unavailable`. It now gets that code (`RefusalEncodingTest`). |
| Compacting 500,000 keys, written twice, with memory for about 39,000 | Exactly the later values remained. |
| 32 readers at different offsets of 600 MB, with `max_index_bytes` at 1,024 | Each got the right 20,000 records. |
| For 45 s, new client ids that each publish to 16 keys, beside 100 steady devices | **18 steady devices were disconnected**, beside 95,000 new ids. |

A shard began to collect fences when the share was full. The first collection only ages the newer generation and frees nothing, so a second one followed a few hundred fences later.
That raised the floor above the ownership epochs, which healthy gateways renew once per second. The tests had checked that an early collection is safe, but not whom it disconnects.

| Rule | Steady devices disconnected | New ids | Peak of the share |
|---|---|---|---|
| Collect at a full share | 18 | 95,000 | 100% |
| Collect when the newer generations take half of it | 6 | 66,000 | 100% |
| **The same, with twice the share for generations younger than 3 s** | 0 | 95,000 | 198% |

The last rule borrows up to 2% of the heap. A minimum age without a limit would make memory proportional to the rate of connects. A flood that is fast enough
still disconnects devices; by arithmetic, that takes about a million fences per second with 2 GiB heaps. `StreamMemoryTest.shouldKeepRecentFencesWhileNewClientIdsExceedTheBudget`
fails with the first rule, and `shouldKeepFencesOfABurstUpToTwiceTheBudget` with the second.

One gap was found by reading, and was neither reproduced nor fixed. `max_index_bytes` counts only indexes that were loaded from disk, and an open segment's index takes at least 48 bytes
per 32 KiB. With 8,000 shards whose segments are nearly full, that is 750 MiB of heap for 500 GiB of data. Closing segments early would bound it, but multiplies their number.

## Third review: cursors beyond the reserve

By calculation, a 2 GiB heap has an 840 MiB share, which admits about 1.2 million sessions with one keyed filter and no reserve. A producer that spreads their keys
over 48 shards adds 0.5 GB of cursors, and over 2,000 shards 19 GB. Each cursor needs one record, so the heap is full after about 150 million records.

Routing now pauses at 170% of the share, which is the essential limit plus the whole reserve, or 70% of that heap. Only a session shard with at least 4,096 cursors
that may exceed its reserve pauses. That delays its other devices' commands and subscriptions, but the alternative is that every replica exits at each start. Pages that are being routed
can overshoot the limit. One position per session would avoid the pause, and is still not built. The limit was not tried on a real heap.

Without the pause, `shouldPauseRoutingAndLoseNothingWhileCursorsExceedTheBudgetAndTheReserve` kept routing with nearly 6,000 cursors in a share of 20 kB.
