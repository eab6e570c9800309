# The order of a client id's connections

## Problem

A connection's packets could act after its successor's. These are the results of the new system tests on real processes:

| Test | At 678c74c | Now |
|---|---|---|
| `ConnectionOrderIT`: "old" waits in a paused gateway's socket, persistent session, QoS 1 | 3 of 10 topics retain "old" | 0 |
| The same with a clean session and QoS 0 | 3 of 10 | 0 |
| The same with CONNECT and PUBLISH both unread | 10 of 10 | 0 |
| A closed Clean Start CONNECT waits for 0.7 s in a gateway with deliveries | the successor gets 0x8E | it gets its command |
| 20 healthy reconnects with 500 QoS 0 messages each | message 500 arrives first | all 10,000 in order |
| `PipelinedPublishIT`: 100 times CONNECT, PUBLISH, DISCONNECT and close, over PROXY and TLS | token 1, password 70, certificate 85, user 61 | 100 each |
| The same over WebSocket | token 10, certificate 98 | 100 each |

There were four causes. Stream shards fenced only sessions with QoS 2 state. A CONNECT's epoch limit was read when the gateway
forwarded it, which after a pause is later than the successor's connect, and nothing looked at the socket. A close during
authentication on another thread discarded the deferred packets. And the transport dropped unread input when a reply met a reset, or when
the close was read during the last step of a TLS handshake.

## Publishes

| Option | Why not (reasoned, not built) |
|---|---|
| Open every session in each shard that it writes to, as for QoS 2 | Three commits before the first reading, and a session write for QoS 1. |
| One fence per client id, kept for ever | Random client ids grow it without bound. |
| The session shard lists the predecessors that have not drained, and the successor fences them | The list must be replicated and outlive clean sessions, and a dead gateway's entries need a second protocol to be collected. |
| A table of fixed size in the leader's memory, with a floor at its highest epoch after a failover | Every publish would then wait for its session shard's recovery, and a storm into one shard would disconnect healthy devices. |
| **Replicated fences that collapse into a floor** | Chosen. |

Each publish says up to which epoch its connection is known to have owned the session. A displaced connection can never claim its
successor's epoch, so one number per session shard can replace any set of fences. Time decides when that happens, and affects only
availability: a floor also refuses a live connection whose gateway has not heard from its session shard for over a minute of writes, and the
device must reconnect. The scheme does not use writers' sequences, so it survives a change to one sequence per frame.

A will fences its own connection, so "online" cannot land after "offline". The floor can express that only if the will consumes an epoch.

A connection refused by the floor gets a fence, because its next publish may carry a later ownership epoch and would leave a hole. If that next
publish were itself delayed until this fence is collected, while no newer connection of that session shard wrote to the shard, the hole would
remain. Neither message would be acknowledged. We left that case.

## QoS 0 on a healthy reconnect

Strict order, no loss and no waiting cannot all hold: a fence drops what the old gateway has yet to send. So CONNACK does not wait, and the
successor's publishes wait while the old gateway reports progress. A frozen old gateway costs the first publish 300 ms, and a dead one
nothing. On a takeover the will has to wait for that drain too, so CONNACK no longer waits for it; the publishes do.

## CONNECT

[The earlier design](21-delayed-connect.md) had an epoch limit, a replay flag and a comparison of wall clocks. The leader now has one rule,
a compare-and-set on the epoch. What makes it sound is the order of two reads in the gateway: first the limit, then the socket.
`poll(2)` with `POLLRDHUP` sees a FIN behind unread bytes. TLS and WebSocket closes are data, so a readable socket is read first.

Wrong guesses:

- We first compared the limit with ended sessions only for closed clients. Writing the model showed the gap: a request that left an open
  socket is delayed, its successor comes and goes, and the request's will is then published last.
- Recording every connect in the hash buckets would have given much of a storm a second round trip. Only ended sessions are recorded.
- Refusing every replayed request that conflicts failed three cases of `ExchangeFailoverTest`. A conflict exactly at the limit cannot be a successor.

A closed client with pipelined packets must be served and must displace nobody, so its request waits for a free session. Its socket proves
nothing about order. Successive clients of that kind reach different gateways within milliseconds, and refusing each conflict would drop
their messages, so the limit may be raised within 250 ms of arrival. A sweep that is 50 ms late dates arrivals back to the start of the
stall. Within about 0.3 s such a connection can therefore swap places with another. The model leaves this window out. Its mutations
`CONNECT_ARRIVES` and `CLOSE_ARRIVES` show the same reordering when the network is the cause, which no server can detect.

## Cost

Thread CPU time in a loop over 300,000 clients and 48 shards, three rounds after a warm-up, on a busy machine:

| | ns |
|---|---|
| Per reading: the check, with no fences | 20 to 29 |
| The same after a storm of 300,000 | 83 to 101 |
| Per connect: `poll` | 692 to 853 |
| Per connect: the client key | 340 to 439 |
| Per connect and shard: the fence, which logs 20 bytes | 233 to 243 |

So these steps add about 0.45 s of CPU to a storm of 300,000, spread over all gateways and leaders. A reading is 9 to about 14 bytes longer between
gateway and leader, and the same on disk. Every gateway now keeps a channel to every session shard, even without devices.

We also ran three-node clusters side by side, with the gateway and session change and just before it. Each round resumed 12,000 sessions on another
node with one QoS 1 reading each, and then sent 90,000 readings. These are microseconds of broker CPU without the compiler threads, after a warm-up round:

| | Before | After |
|---|---|---|
| Connect, first reading and close | 375, 348, 312, 286 | 405, 338, 318, 303 |
| Reading | 71.6, 72.4, 68.8, 69.0 | 72.6, 72.3, 69.3, 68.4 |

That is 3% and 0.3% on average, both within the spread. The load was light, so fixed costs dominate. A storm of 300,000 was not run.

## Why the tests missed it

The simulator had short pauses, but checked only the first occurrence of acknowledged messages, treated 0x8E as retriable, and its devices waited at least
0.5 s for CONNACK. The limit client did find the bug, at seed 1003759, and its check was loosened. It is strict again.
`ConnectionOrderChecker` now attributes every record to a connection, and `AbandoningClient` checks wills and displacement. 600 seeds pass with that client in each.
With the client fences switched off, it reports a wrong order in 7 of the first 50.

The fault tests had only persistent stock clients and long freezes. They now have `AbandoningProbe`, `FREEZE_BRIEFLY` and two rules.
`connection-order.pml` verifies the design with four connections, and each of its 14 mutations gives a counterexample.

## Independent review

Three combined nodes and two gateways ran on a busy machine. Raw MQTT clients had retained wills, and `kcat` read the log.

| Variation | Result |
|---|---|
| 3,000 devices at once send three QoS 0 messages and reconnect elsewhere, with and without closing first | All 9,000 are stored, and "online" follows every will. |
| Pauses of 0.1 and 0.7 s, with QoS 2, QoS 0 and DISCONNECT in the old socket | 0 of 10 out of order |
| The same pauses, with a Clean Start CONNECT and then a reset, a half-close, or PINGREQ and a close | 0 of 10 displaced |
| The same pauses, with CONNECT, PUBLISH and a close, and a successor that publishes and leaves | 0 of 10 out of order at 0.7 s, but **10 of 10 at 0.1 s** |
| 100 connections of one client that never wait for CONNACK, through three gateways in turn | All are stored: in order with gaps of 5 ms, and with 33 inversions without gaps. |

The last two rows are the window described above. Narrowing it needs the kernel's arrival time and the age of the conflicting connection,
and turns those reorderings into dropped messages. `CONNECT_ARRIVES` shows that it cannot be closed. We left it, and also the hole behind a floor.

### The successor's wait

A dead gateway did not cost nothing: a takeover that began before its link closed waited the full 300 ms. So did every takeover until a frozen
gateway's channel timed out. These are milliseconds from CONNACK to the first PUBACK, one figure per run:

| Old gateway | Before | After |
|---|---|---|
| Killed just now | 305 | 44, 80 |
| Frozen just now | 304 | 306 |
| Frozen 1 s ago, with no earlier takeover | 305 | 307 |
| Frozen or cut off 1.4 s ago | 300 (reasoned) | 2, 1, 2 |
| Healthy, the slowest of 3,000 devices | 134 | 259, 192 |
| Killed, the same | 106 | 109 |
| Frozen, the same | 265 | 158 |
| Cut off, the same | 185 | 307, 167 |

The single-threaded client dominates the rows with 3,000 devices. A third run of the last row timed out while the packet filter could
also match the clients' ports; it did not recur once they were exempt. The first 300 ms remain, because a frozen gateway then looks like one that
still has QoS 0 messages to send. We first gave all of a gateway's takeovers one shared deadline, and dropped that before measuring: a slow but
healthy gateway would have had only the rest of it for the later takeovers of a storm.

### Retained messages of a topic that a new stream takes over

The catch-all stream served its message for ever, beside the replacement and after a deletion (`RetainedTest` failed on that).

| Option | Verdict (reasoned) |
|---|---|
| Hide or remove the message at the stream's creation | It loses a retained message that is still current. |
| Refuse the creation | It races with publishes, and breaks scripts that work today. |
| The new stream removes the old message before it acknowledges | Its writes would depend on another shard's availability. |
| **A scan that meets such a topic asks the new stream's shard** | Chosen. Only these scans pay, with a round trip per shard. |

The shard needs tombstones for that. The first version let the old messages return when the new stream was deleted, as a run
with `mosquitto_sub` showed. They are now removed with it, up to the offset at which the catch-all leader learned of the stream.

### Bounding the tombstones

A shard first kept at most 4,096 tombstones, and above that superseded every inherited message, current ones too. That is a wrong answer.
`RetainedTransferTest.shouldSupersedeOnlyDeletedInheritedMessagesAfterManyDeletions` failed on it: after 5,000 deletions, an untouched topic counted as superseded.

| Option | Verdict (reasoned) |
|---|---|
| Keep every tombstone | A client that uses each topic once exhausts the heap. |
| Charge every tombstone to the quota | The same client fills the quota for ever, even if the stream inherited nothing. |
| Copy the inherited topics at the stream's creation | A gateway with old metadata can add one later, and each catch-all shard scans its table for each new shard. |
| **Ask the catch-all stream about tombstones in batches** | Chosen. One lookup per removed topic, and no write waits for it. |

A tombstone is now pending, with its topic and offset, until the catch-all shard of that topic has answered. That leader confirms its leadership
first, so it knows every message that was acknowledged before the deletion. An answer removes only tombstones that were committed before its request, because
a late catch-all message and a second deletion may both follow the request. A stream with no older catch-all stream, such as `readings`, asks nobody.
Permanent tombstones are at most as many as the inherited topics, and are charged 24 bytes each.

The cost in availability: while a catch-all shard is unavailable, pending tombstones accumulate up to the size of the retained quota (about 100,000 per
shard) or the memory budget. Retained records on topics without a message are then refused until it answers. Wills cannot be refused, so theirs can exceed that bound.
One window is reasoned and was not reproduced: a scan reads a superseded message, `device delete` removes it from the catch-all stream, and its
tombstone is collected, all before that scan's probe arrives. That one scan then delivers it.

On three real nodes, with 6 catch-all shards, a stream of 2 shards inherited 2,000 messages, of which 1,000 were then deleted. Setting and deleting 100,000
other topics took 4.1 s without a refusal, and left 540 kB in the budget of node 0. A subscriber received exactly the 1,000 current messages before,
afterwards, and after a node was killed.

The simulator's workloads remove far too few topics to reach either the old limit or a collection. Seeds 0 to 99 pass, and so did seeds 100 to 299 with the
collection threshold set to 0. `shouldReportEveryRemovedTopicBeyondTombstoneLimit` asserted the saturated set's size. Its replacement asserts that
an untouched topic is not reported, and `RetainedTransferTest` asserts the bound.

### QoS 0 behind a token login

A reviewer (a model) who had not written the fix varied it on three real nodes with TLS and ES256 tokens. Each client had its own id, wrote CONNECT and its QoS 0 messages together, and closed
without reading. `kcat` read the log. Every row ran with MQTT 3.1.1 and with MQTT 5, with the same result, and each client's messages were in order without duplicates.

| Variation | Stored |
|---|---|
| 100 clients, one message and DISCONNECT | 100 of 100 |
| 100 clients, 20 messages each | 2,000 of 2,000 |
| 20 clients, 300 messages each | 6,000 of 6,000 |
| 20 clients, 40 messages of 1 kB each | 800 of 800 |
| 100 clients, three retained messages each | 300 of 300, and every topic retains the third |
| No DISCONNECT | 100 of 100 |
| DISCONNECT in a second write, 0 to 1.5 ms later | 100 of 100 |
| 1,000 clients on 200 threads, three messages each | 3,000 of 3,000 |
| A retained message behind a token that has expired, or has another key, subject or audience | 0 of 40, and none is retained |

### Changed tests

`WillTest` may let a takeover's will follow CONNACK: the promise is that "offline" precedes "online", the gateway holds "online" until the will
is committed, and the model's `WILL_WAIT` covers it. A new case checks that CONNACK itself waits where there is no drain. `ConnectTest` still
asserts an exact bound, 4 × (100 + 2), now that channels open early. `AllocationTest` runs the loop only in its set-up.

Seeds 6003196, 6004692 and 6100807 were errors of the checker. In the first two, traces showed that its observer had subscribed again during an outage, and so received
earlier messages again, as P3 allows. It now restarts its comparison only after such a subscription, and all three pass.
