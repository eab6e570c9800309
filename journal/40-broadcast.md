# Broadcasts, subscribing during an outage, and what sessions hold

Measurements are single runs on a shared 32-vCPU machine. Options without a figure were rejected by reasoning and not built.

## A broadcast

With 100,000 offline sessions on `tariffs/#`, 1,000 four-byte messages delayed other devices' commands by 96 s and caused
over 300 elections at 678c74c. Each record collected and sorted every matching subscription of the node, and logged a
recipient for each, all in one task.

| Option | Why not |
|---|---|
| Slice the fan-out | It ends the elections, but still writes 7.5 log bytes per session and message (measured). |
| Give each offline session a backlog cursor at the first message | A cursor per session and stream shard is kilobytes, and each resume searches the log from that point with its own keys. |
| One shared cursor per filter | It needs no memory, but a resume after a week searches a week of unrelated traffic. |
| **One queue of references per filter and session shard** | Chosen. A subscription has one `long`, and a resume reads only its own records. |

The hard part was order. A session may have a queued tariff and then get its own command in the same stream shard. Moving
the queue into its inbox first would restore the cost per session. Instead the command goes to the queue of its own
filter, and a dequeue merges all of a session's queues by a sequence of the session shard. The same merge delivers a record
that matches two filters once.

`Dequeue` logs only a count, so every replica must derive the same entries. `QueueReplayTest` checks that against
snapshots taken amid changes.

A queue must be bounded, and dropping its head would lose where each subscriber stands in each stream shard. So compaction
keeps the first record after each subscriber position and marks it as a range. The first idea, to stop appending when the
queue is full, fails as soon as one subscriber is connected: there is then always a position behind the last record.

Slicing alone does not protect commands, because deliveries then wait in commits, channels and gateways. A shard therefore
has one slice of 128 records in a commit, and 8 KiB unconfirmed per gateway. For that, gateways confirm every 4 KiB
instead of every 256 KiB.

`scripts/benchmark dense --rate 5000 --devices 2000 --duration 20 --interference broadcast`, three nodes with 2 GiB heaps,
at commit 1008922 and a load average of 12 to 18:

| Sessions | Command p99 / max | Elections, exits | Resumed within the run | Deliveries, all in order |
|---|---|---|---|---|
| 100,000 | 39 / 70 ms | 0, 0 | 8,778 | 8.8 million |
| 1,000,000 | 34 / 74 ms | 0, 0 | 8,170 | 8.2 million |

The other sessions were not resumed, which at this rate would take 4 and 40 minutes.

The costs, by reasoning, are about 20 bytes per subscription, and one more loop cycle for a delivery through a queue.

One bug got as far as a test. After a failover, a connection with an empty inbox and queued records was not served until
the next message. Seed 18 of `RandomFaultTest.shouldDeliverBroadcastsOnceInShardOrder` found it.

## Other tasks that grew with the state

These now run as a `BudgetedJob`: routing a poll's reply, commit waiters (and so inherited wills and closes), barrier
callbacks, deferred requests, refills, resuming a channel, share reports and leases, lost connections and expiry, retention
queries, and removing a closed shard from the index.

A new stream must know which keys the existing filters name. A summary by first level rules that out for most streams, but
`devices/ID/#` does overlap a new `devices/{key}/alarms`, so the count remains for that case. It runs in slices, and the
stream is polled without a key filter meanwhile. Hiding the stream until the count ends was rejected, because the catch-all
stream would miss messages after a deletion.

`--interference stream-changes` with a million sessions created and deleted seven streams without an election or exit. Its
command p99 of 328 ms missed the gate. The load average was above 100 and the generator missed its own gate, so the latency
needs another measurement.

A record costs one lookup per wildcard shape. Shapes deeper than the topic are now skipped, and those of more than 8 levels
are limited.

Still linear, at a pointer or a few per element: copying a shard's session list at the start of a scan, closing a gateway's
channel, and dropping a stream's backlog cursors. Sessions that resume into a compacted range share a search only if their
filters name the same keys.

## Subscribing while shards are down

The barrier needs an offset in each shard that is no later than SUBACK, and preferably no earlier than SUBSCRIBE. Only the
first half is needed to miss nothing. For a shard that does not answer:

| Start at | Verdict |
|---|---|
| Its offset when it returns | It misses what was published in between. |
| The start of its next leader epoch | The old leader may still be committing on the other side of a partition. |
| The time of the SUBSCRIBE | Kafka producers choose their timestamps. |
| Offset 0 | It would deliver week-old commands. |
| The session shard's cursor, or else a commit offset that a replica has announced | Chosen. Both are lower bounds, usually by a second or less. |

The price is that such a subscription may get the last messages from before it, and one small message per pair of storage
nodes and second. The simulator forbade any earlier message. `SubscriptionStartChecker` still does, except when a node
counted an incomplete barrier between that SUBSCRIBE and its SUBACK. In 300 seeds, 50 had an incomplete barrier and one used
the exception.

On six real nodes with three killed, 6 of 12 command shards were down. All five clients whose session shard was up got
their SUBACK, every later acknowledged message, and not the earlier one.

## Retention

A reference does not store its expiry. Adding it would not help data of 0.1.0, cursors, or a stream default that is set
later. Letting the stream's leader skip expired records fails too: the next record is usually another device's delivered
command, which never expires. So the session leader reads the held records, but only those that retention wants to delete.

For a session shard without a leader, any older state is a safe bound in the streams that it read. The risk is a stream
that it began to read later, and the barrier polls reveal that. One case remains, and it follows from keeping both sides of
a partition available: a first subscription on one side, and retention on the other. Registering each session shard's
streams with the controller would close it, but a first SUBSCRIBE would then need the controller. The
[review](#independent-review) closed it.

## Why the tests missed these

No test had more than a few subscribers of one filter, and simulated tasks took no time. The checkers asked only that
subscribing and retention resume after a repair, not that they continue during a fault. A quarter of the seeds now have six
subscribers of all commands, and the simulator fails a task that exceeds its budget. Progress during a fault is checked by
the module's tests:

| Test | At 678c74c |
|---|---|
| `BroadcastTest.shouldWriteLessThanOneBytePerOfflineSessionAndMessage` | 150,404 bytes for 20,000 pairs |
| `BroadcastTest.shouldReadLogOncePerNodeWhenAllResume` | 300 reads for 300 sessions, and 109,214 with small inboxes |
| `BroadcastTest.shouldServeConnectedSubscribersWithoutDelayingCommand` | The command followed 46,410 of 50,000 deliveries. |
| `UnavailableSourceTest` | No SUBACK in any case |
| `RetentionHoldTest.shouldHoldOnlyFromFirstUnexpiredMessage` | Offset 0 stayed held. |
| `RetentionHoldTest.shouldHoldOnlyWhatUnavailableSessionShardCouldNeed` | The guard never answered. |

## Independent review

| Variation | Result before the review | Test |
|---|---|---|
| A first subscription across a partition from retention | Retention was allowed to delete all 3 unread messages. | `RetentionHoldTest.shouldHoldFirstSubscriptionMadeOnOtherSideOfPartition` |
| The deleting node missed the barrier, and the session shard failed later | The same, with the network healed | `shouldHoldFirstSubscriptionThatOnlyOtherVotersSaw` |
| A stream is created while all replicas of a session shard are down | Its retention stopped. | `shouldHoldStreamCreatedDuringOutageOnlyIfFilterCouldMatch` |
| Only the link to a stream shard's leader is cut | A new subscription got a command from 60 s earlier. | `UnavailableSourceTest.shouldDeliverNoEarlierMessageWhileFollowerOfShardIsReachable` |
| A gateway is ahead of a session shard whose log was rolled back | An invariant failed on the leader. | `AcceptedLossTest` |
| Overlapping QoS 2 filters change amid full inboxes, ranges, failovers and snapshots; 150 seeds | Nothing was lost, repeated or reordered. | `QueueChurnTest` |

After the changes below, these ran on six real nodes with mosquitto's clients and kcat:

| Variation | Result |
|---|---|
| Three nodes killed, 6 of 12 command shards down, first subscriptions to `devices/+/commands` | The 3 clients that could connect got SUBACK, none of 12 earlier commands, and all 12 later ones. |
| Retention of 1 s in that outage, in a stream from before it and one created during it | Every writable shard deleted its records. |
| 20,000 QoS 2 tariffs for 60 offline sessions with two overlapping filters, then a node killed | The queues were compacted. 8 sessions resumed while changing filters, and each got exactly the 20,000, in order. |

### Retention and the first subscription

A node cannot tell a session shard that has crashed from one that is cut off and accepts a subscription. So either retention
or that subscription must wait, unless both consult sets of nodes that intersect. The options were compared by reasoning:

| Option | Verdict |
|---|---|
| Hold every stream from the time of the last answer | Retention stops everywhere again, one retention period later. |
| A lease for first subscriptions | A subscription within the lease is still unknown to the deleting node. |
| Store the intent in each stream shard | No first subscription succeeds while a stream shard is down. |
| Store it in the controller's log | It survives restarts, but needs a new stored format, a fenced removal and a current read. |
| **Keep it in the memory of a majority of voters** | Chosen. Retention and MQTT connects need that majority anyway. |

A first subscription costs one more round trip per session shard and stream. A voter that restarts during the outage rules out
nothing, so without a majority that kept running, retention waits as in 0.1.0. A surviving replica cannot stand in for it, because
with a commit quorum of two it may lack the last subscription. The protocol has tests and simulator runs, but no Spin model.

### Where a subscription starts

"Usually a second or less" did not hold. The cursor stood still for as long as the leader was unreachable. A lagging replica's
announcement replaced a later one, and a node that led no session shard kept its announcements for any length of time.
Now followers are polled, the greatest epoch and offset is kept, offsets that the node has routed count too, and every node with a
session replica gets announcements.

An early start remains possible for the last second before contact with a shard was lost, and for what it commits while a partition
hides all of its replicas. Removing that needs a broker's append time in every entry, which the stored format lacks.
A [commit history](#starting-at-a-past-commit-offset) later removed it for as long as the processes keep running.

`SubscriptionStartChecker` excused any early message if any node had left out any shard. It now requires that the message's own
shard was left out. `MeterClients` no longer accepts a shard of `readings` or `commands`, or a barrier after SUBACK. One of 900 seeds
used the exception of `SubscriptionStartChecker`.

### The simulator's reach

| | Seeds with a queued record | Records | Seeds with a compaction |
|---|---|---|---|
| Six broadcast subscribers in a quarter of the seeds | 9 of 300 | 278 | 3 |
| Also `max_direct_subscriptions` of 16, 1 or 0 | 240 of 400 | 128,887 | 108 |

A gateway that is ahead of its session shard now loses the connection. `DurabilityChecker` fails a seed in which that happens,
so the simulator is as strict as with the invariant.

Seed 609 then refused an ordinary device's new session. The refusal was right: a flooding session's 128 kB will was due, which took
the state above 90% of its budget. `SessionFloodClient` assumed that this never happens, so its wills now have a delay.

### Linear tasks

`BacklogRemover` drops a stream's backlog cursors with one operation per session, within the work budget. Copying a session table
takes a median of 0.8 ms for 42,000 entries and 8.7 ms for 420,000 in a microbenchmark, and stays. Closing a channel visits only
one gateway loop's connections in one shard, and stays too.

## A skipped notification

One of 12,000 seeds, 6401096 at ac4a76c, failed P3: a connected subscriber never received the last command. The record was not
lost. It stayed in the filter's queue and held retention, and a later record or a reconnect would have delivered it.
`QueueNotifier` rotates the ring of connected subscribers once per member, over several loop cycles. Between two of them, a
retention scan rotated the same ring in `findSlowestReader`, so the pass visited subscribers 4, 2, 3 and 4 again, but not 1. Other
seeds and the module's tests hid this, because the scan must fall inside the pass of a subscriber's last record.

Reading the other code that reorders a ring found two more causes of a skipped visit. `QueueNotifierTest` interleaves each with a pass:

| Cause | Fix | Test, which failed without the fix |
|---|---|---|
| The search for the slowest reader rotated the ring. | The search has its own cursor. | `shouldNotifyAllDespiteSearchForSlowestReader` |
| A SUBSCRIBE with new options moved an unvisited member to the end. | A member moves only when it connects or disconnects. | `shouldNotifySubscriberThatReplacesItsOptions` |
| The pass of an ended leadership continued, while the same replica could lead again. | A pass stops with its leadership. | `shouldNotifyAllDespiteUnfinishedPassOfPreviousLeader` |

Copying the ring for each pass would make a task linear in the subscribers again, and a periodic pass would only turn the stall
into a delay. By reasoning, the fix costs two references per subscriber set and no time per record. The seed passes with it, but
its history then diverges 24 s before the failure. So it was also replayed with only the search cursor, enabled from the failing
record on: the pass visited 4, 1, 2 and 3, and the seed passed.

## Starting at a past commit offset

An early start is a wrong answer: a charger gets a stale command. The new cases of `UnavailableSourceTest` showed it.

| Test | Delivered in error before the change |
|---|---|
| `shouldSkipMessagesThatUnreachableShardCommittedBeforeSubscribe`, with an exact, a wildcard and a shared filter | Commands from 10 s and 5 s before the SUBSCRIBE |
| `shouldKeepStartOfEachFilterAcrossFailovers` | One earlier command for each of two filters |
| `shouldSendOnlyLatestMessageRetainedDuringOutage` | A retained message that had been replaced |

The simulator missed it because its checkers excused it. The options were compared by reasoning:

| Option | Verdict |
|---|---|
| Ask for the offset as of a given age | The query's delay moves the answer later, past SUBACK. |
| The start of a later epoch, or the offset recovered at a boot | The shard may have committed after SUBACK, in another partition, before it failed. |
| Compare cluster times only | A step of cluster time would skip acknowledged messages. |
| Store commit times | It survives restarts, but needs a new stored format, and only cluster time spans a reboot. |
| **Fetch samples with their ages, and compare on the subscriber's monotonic clock** | Chosen. Every delay moves the answer earlier. Cluster time must agree too. |

`DeferStart` gives the session its own cursor in each skipped shard, blocked like a retained scan, and `ResolveStart` sets the
filter's start there. The logged time has a lower bound on the clock of each session replica, so it survives a failover.
A history has 256 samples, and evicts the one that leaves the shortest interval in relation to its age.

Two first attempts failed the tests. Deferring only the shard that the filter's key hashes to is wrong, because a Kafka producer
chooses its partition. And a new session leader took the empty replies of replicas that could not serve reads for an answer.
It now waits for the samples of the source's leader.

The costs are reasoned, not measured. Each tick visits each replica, and scans 256 samples if its offset changed. A full history
takes about 11 kB. Each pair of storage nodes exchanges one more message per second. A subscription made during an outage is charged
about 650 bytes per skipped shard until it is resolved, and is refused if the session budget lacks them. Its session gets nothing from
such a shard, even through a follower, until the leader answers, and then waits up to 1 s for the followers or 4 s after a lost query.

The checkers now excuse an early message only within 500 ms and a tenth of its age, or if a process started or the shard's epoch
changed after its commit. One of 200 seeds used that exception. The next section replaces this design.

## Starting by the log's own times

The histories were in memory, and the logged time meant nothing to a restarted process. Two new cases of `UnavailableSourceTest` delivered
a command from before the SUBSCRIBE:

- `shouldKeepStartWhenEveryNodeRestarts`, with restarts after the SUBSCRIBE, and both before and after it.
- `shouldKeepPrecisionWhileUnreachableShardKeepsCommitting`, with a command 20 ms before it and a minute of later commits.

The simulator missed the first because its checker excused any record that a process start or an election followed. The options were compared by reasoning:

| Option | Verdict |
|---|---|
| Epoch start offsets, or the controller's position | Exact for a shard that was stopped. But a shard that committed after SUBACK in another partition, and then stopped, leaves the same log. |
| Leader leases from the controller | They would separate those two histories, but writes would then stop with the controller. |
| Record timestamps | A Kafka producer sets them, so a slow producer clock would lose commands. |
| Cluster time in each entry | It needs a margin of 2 s, and a step would skip later messages. |
| **The leader's monotonic and cluster time in each entry** | Chosen. An epoch has one process, so it identifies the monotonic clock. |

Leaders put their monotonic time into the announcements that they already sent. `StartTime.isAfterAppend` is the whole rule, and the search is an
ordinary read. Six classes and three messages were deleted. `subscription-start.pml` has 913,070 states, and each of its four rules and two limits
has a counterexample when it is removed.

A first draft trusted the leader's clocks in holdover. There both follow one oscillator, so a slow one would have skipped messages published after
SUBACK. Skipping now needs agreed time, as deletion does. That gives up one case which the histories had handled: a shard that keeps committing
while it is cut off from the session's node and from a majority of the voters. Its earlier messages of that period are delivered.

The costs are reasoned, not measured. An entry is 19 bytes larger and takes two more clock reads; a reading takes none. No replica is sampled each tick, and a deferred
start is charged 72 bytes instead of 360. Each subscription makes at least one read and one leadership confirmation per skipped shard, where one query had served a whole node.

The checker now allows 500 ms, or 2.5 s if the leader or a process is new, and otherwise needs an observed loss of agreement, clock change or stale
metadata. Seeds 0 to 399 passed, and none used an exception.

`NotificationChurnTest` reviews the earlier fix of the notification pass. During a broadcast, 100 of about 1,500 subscribers of one shard unsubscribe,
change their QoS or are taken over. All others get the message once.

## Independent review: no clock decides the start

The stamps made the loss of a message depend on clocks, in order to avoid an extra one. We removed them.

| Variation | Result with stamps |
|---|---|
| Cluster time steps back under an unannounced leader (`shouldMissNothingPublishedAfterSubackWhenClusterTimeStepsBack`) | **The test failed: a message published after SUBACK was skipped.** |
| The leader's machine is suspended during the SUBSCRIBE, and appends before its next poll (reasoned) | Skipped. Both of its times follow one oscillator, and the agreement has not expired by that clock. |
| The session's node is in holdover with a fast clock (reasoned) | Skipped. `StartTime.agreedMillis` held the estimate, not the agreed time. |

| Option (reasoned) | Verdict |
|---|---|
| A wider margin | A suspension has no bound. |
| Confirm each stamp by a later reading of a majority | The last entries before a crash have none, and they are the common case. A majority's step would still lose messages. |
| Followers store their own time of each entry | It needs a second log per replica, and still depends on clocks. |
| **The latest announced commit offset and its epoch** | Chosen. Commit bdaef2f keeps the stamps. |

Entries are 19 bytes smaller again and take two clock reads fewer. In exchange, a subscription gets the unannounced end of an unreachable shard's log, as P3 states.
Eleven cases of `UnavailableSourceTest` now expect exactly those messages too. The simulator's checker allows any early message from a shard that the barrier
skipped, since it does not know which announcements arrived. `subscription-start.pml` was rewritten, and finds the suspension when times are used.
