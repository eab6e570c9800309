# Retained messages, shared subscriptions, wills and gateway memory

The first gateway refused retained messages and shared subscriptions, could publish a will twice, and
bounded its buffers only per connection. None of the additions may cost a plain reading anything.
The options below were compared by reasoning; only the chosen ones were built and timed.

## Retained messages

**Storage.** Copying the message into a state change would write each payload twice, and one
compressed Kafka batch could expand into more state than an entry holds. So the change only marks the
entry, and replicas decode its records. The gateway uses a separate operation type for a retained
publish, so the leader parses no other record, and an unmarked entry costs a null check.

Shard state normally reflects the end of the log. Here that is wrong: a subscriber that reads during
an uncommitted replacement gets neither value if the replacement is truncated. Changes therefore wait
for their commit.

**Delivery.**

| Option | Outcome |
|---|---|
| Send matches straight from the stream shard | No committed packet id, so no QoS 2, and `#` has no backpressure. |
| Ask the stream shard before logging each subscription | One read per SUBSCRIBE, and a message between the answer and the start is missed. |
| A scan inside the session's backlog cursor (chosen) | Paging, failover and ordering against live messages already exist there. |

The subscribe barrier reports which shards have retained messages, so a stream without any costs no
read and no write. The price: an unchanged subscription now waits for a barrier too.

Scanning in offset order would have suited the payload reader, but makes one device's subscription
cost the whole shard. Topic order allows a prefix range; each page is then sorted by offset.

**At the size limit** the first version acknowledged a message and did not retain it, which a publisher
cannot detect. Now the leader refuses it before the append.

| Option | Outcome |
|---|---|
| Keep only references, and hold back retention | One old retained message would pin the whole log, and topics still take heap. |
| Refuse everything while the table is full | Devices could no longer update their own topics. |
| Count every uncommitted record as growth | A few large replacements in flight would be refused in an almost empty table. |
| Track uncommitted sizes by topic (chosen) | The leader parses retained records once more. Plain readings are untouched. |

Replacements get a quarter of headroom, since `9.9` followed by `10.0` must not fail. A will has no
client left to refuse, so it keeps the old behavior at twice the quota.

## Shared subscriptions

A group's queue is a session without a client, which reuses routing, backlogs and retention. The hard
part is that members are in other session shards.

- *Moving* a reference between shards leaves a moment in which retention's query sees it in neither.
  With *leases* the group keeps it until the member has finished.
- Leaving leased entries in the queue lets one stalled member block its head, so a lease takes them out.
- Reports carry the member's whole committed state, so no exchange has to survive a failover.
- Expiring silent members by a timer would let a long outage end a group and lose its queue. A logged
  leader epoch per member shard stops a deposed leader from rejoining, and there is no timer.
- A member that resubscribes gets a new id. With the old id, a grant in flight could cross its leave.

## Wills

A will is now the only QoS 2 message of a session of its own, written by the session leader's fenced
writer. That fixes the repetition and the late copy with no new state in stream shards, for two more
small operations per will.

## Review for lost and duplicated messages

A separate reading of these three features found two faults that the random tests had missed. Each now has
a test that failed before its fix.

- A retained scan ran before the session's backlog. A device that reconnected with a long backlog and
  repeated its SUBSCRIBE got the latest value and then older ones. The backlog now goes first.
- Any answer from a group ended a disconnected member's reports, even the answer to an earlier report.
  If the group's leader then failed with a lease logged but unsent, that message waited until the
  member came back. Answers now name their report.

## Gateway memory

The plan was a bound on output. Writing the small-heap test showed that input is worse: every
connection may hold an incomplete packet of 1 MiB, and a 1 MiB SUBSCRIBE decodes into 262,144 objects.
Both are bounded now. Pausing all deliveries at the limit would let clients that never read stall the
others, so the largest buffers are closed instead. Exact accounting needs a callback per socket write;
an upper bound that is corrected when it passes the limit needs one addition.

## Packet rate

Backpressure bounded publishes, but nothing bounded PINGREQ. One rate cannot serve both a concentrator
(200,000 packets/s at QoS 2) and a flood of cheap packets, so data and control packets have one each.
A token bucket needs the time at every refill. Counting one second's allowance and only then reading
the clock costs an increment per packet, and lets a burst after an idle period use two allowances.

## WebSocket

It shares the MQTT port, told apart by the first byte, so there is no second listener to configure.
It is off by default because a web page can open a WebSocket to an unauthenticated loopback broker.

## Timings

Three local nodes with 48 shards, one Python client, QoS 1, 40-byte payloads. Two runs, on 32 cores
that other work kept at a load average of about 50 and 150. They show scaling, not capacity.

| | 1,000 topics | 1,000,000 topics |
|---|---|---|
| Publish them on one connection, not retained | 0.02 s, 0.02 s | 4.2 s, 9.9 s |
| The same, retained | 0.10 s, 0.31 s | 21 s, 30 s |
| SUBSCRIBE to first message, exact topic, median | 11 ms, 27 ms | 7 ms, 10 ms |
| 100 topics under one prefix, median | 65 ms, 105 ms | 61 ms, 78 ms |
| `site/+/7`, which examines all and matches 1% | 0.07 s, 0.17 s | 0.49 s, 0.57 s |
| All of them | 0.07 s, 0.18 s | 13 s, 16 s |
| Live heap of a node | | 246 MB |

| Shared subscription | Publish and receive |
|---|---|
| 100 messages, 1 member | 0.09 s, 0.28 s |
| 100,000 messages, 1 member | 5.5 s, 6.7 s |
| 100,000 messages, 8 members | 1.6 s, 5.7 s |

A subscription's cost does not grow with the table. A wildcard visits the 48 shards one after another,
which is the floor of about 60 ms. Publishing a million new retained topics is 3 to 5 times slower
than publishing plain ones; this was not profiled, and predates the quota check on the leader.

WebSocket, aliases and expiry were timed in turn with plain TCP, at a load average of about 30. One Python
client publishes at QoS 1 and another receives at QoS 0; aliases are used in both directions, and the
WebSocket mask is zero. Each cell has three rounds. A warm-up round before them took up to 10 ms, 1.5 s and 0.95 s.

| | One message of 40 bytes, median of 100 | 100,000 of 40 bytes | 200 of 256 KiB |
|---|---|---|---|
| Plain TCP | 2.9, 2.2, 2.2 ms | 0.66, 0.82, 0.60 s | 0.21, 0.30, 0.14 s |
| WebSocket | 2.9, 2.6, 2.4 ms | 0.80, 0.68, 0.60 s | 0.28, 0.33, 0.24 s |
| Topic alias | 2.7, 2.5, 2.6 ms | 0.84, 0.69, 0.64 s | 0.18, 0.22, 0.29 s |
| Message expiry | 2.3, 2.4, 2.9 ms | 0.70, 0.88, 0.73 s | 0.23, 0.22, 0.26 s |

Most differences are within the spread between rounds. WebSocket was slower than TCP with large messages in
every round, by 1.1 to 1.7 times, which includes the client's own copying. One connection published 110,000
to 170,000 messages/s, and the rate limit never paused it.

## Test runs

| Run | Result |
|---|---|
| Paho's 3.1.1 suite, three times | 10 of 10 each |
| Paho's MQTT 5 suite, first | 26 of 27: a refused filter got 0x87, and the suite accepts only 0x80. Changed. |
| Second and third | 25 and 27 of 27; docs/reference/compatibility.md explains the two timing failures |
| Both suites after the quota, the rate limit and the review | 10 of 10, and 25 of 27: the two tests that publish before SUBACK |
| Those two alone | one of them failed in four of six runs. With the wait corrected, 1 of 26 executions failed, and its assertion was not captured. |
| Behind HAProxy 2.6.12: PROXY 1, 2, and 2 with TLVs, each over TCP and WebSocket | messages delivered, client addresses logged; a direct connection without a header is closed |
| 10,001 PINGREQ on one connection | all answered, in 5.0 s |
| 400 retained messages of 1,000 bytes, three shards with a quota of 100,000 bytes | 240 accepted and later served, 160 refused with 0x97; kcat got "Policy violation", and a 3.1.1 client was closed |
| Jazzer, 60 s each | gateway 871,000 inputs, WebSocket 134,000, PROXY 1,744,000; no finding |
