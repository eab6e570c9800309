# The MQTT gateway: codec, backpressure and timeouts

The gateway sees every reading first, and holds every idle device. The budget is about 2 us of user
CPU for a reading's whole path, and 2 KiB of JVM memory per idle connection, socket included.

The figures below come from a loop over the production classes with a socket and a publish client
that do nothing: MQTT 5, a 400-byte payload in a direct buffer, 3 million packets per run, JDK 25
with compact object headers, on the shared 32-vCPU machine. The two codecs alternated, and each range
covers three runs after two of warm-up. They are not end-to-end figures.

## Our own codec, not Netty's

The design named Netty's MQTT codec. It builds an object tree per packet, and needs a Netty channel,
which the simulator does not have.

| PUBLISH in, PUBACK out, one connection | Time | Allocated |
|---|---|---|
| Netty's decoder and encoder, with no broker logic | 284-306 ns | 592 B |
| Flyweight codec and the whole connection state machine, QoS 1 | 74-90 ns | 0 |
| The same, QoS 2 with PUBREL and PUBCOMP | 113-132 ns | 0 |
| The same, QoS 1, on a random one of 18,000 connections | 432-482 ns | 0 |

The flyweight saves a tenth of the budget, and 118 MB/s of garbage at 200,000 readings/s. The price
is 1,400 lines. Netty's codec stays as the oracle of the property tests, and as the client in
all gateway tests.

The last row was the surprise: with a realistic number of connections, cache misses cost five times
as much as all the parsing. A reading touches six objects of its connection. Merging them is the next
gain here, of at most 0.35 us; it was not made, since the socket calls for the same reading cost
16-19 us and the split keeps each class to one job.

## Backpressure that keeps the connection alive

When a shard has no leader, its publishes must wait. Three options, compared by reasoning:

1. Stop reading the socket. PINGREQ then goes unanswered, so devices disconnect during the very
   failover that should be invisible. Their PUBACKs are not read either, so commands stall.
2. Keep a queue per connection and shard, and let other shards go ahead. Acknowledgments must leave in
   order anyway, so the device's window fills just the same, and topic aliases and DISCONNECT would
   need their own ordering rules.
3. Copy the packets that need order into one FIFO queue, handle the others at once, and stop reading
   only when that queue is full.

We chose 3. A device with one reading in flight never reaches the limit. The same queue serves every
other wait (CONNACK, SUBACK, the first QoS 2 use of a shard), which leaves one rule for the prefix
property and one timeout.

Two details came from working through real clients:

- A client may send QoS 0 publishes and DISCONNECT and close without waiting. Dropping the queue when
  the socket closes would lose those messages and publish the will, so the queue is finished first.
- The first idea for a client that does not read was to stop reading from it once its output queue is
  full. But a slow subscriber's queue is full most of the time, and its PUBACKs are what lets it make
  progress. So only *replies* queued during congestion count toward that limit.

## One array for all timeouts

| Option | Cost |
|---|---|
| A timer per connection, reset by each packet | an allocation and a priority queue update per reading (not built) |
| Visit every connection object periodically | a cache miss per connection per sweep (not built) |
| One `long` per connection: the earliest possible expiry, recomputed when it is reached | 1.1 ns per connection per sweep |

At four sweeps a second the last option costs 0.01 cores for 2 million connections, so a timer wheel
would add code and gain nothing measurable.

An idle connection with a resumed session holds 293 bytes in the gateway, and 437 after its first
QoS 2 publish, without the socket and the session client's state.

## No shard state for sessions that end with their connection

Holding QoS 2 packet ids in the shard costs two commits before a session's first append there, and a
commit per PUBREL. It protects only against a retransmission on a *later* connection, which a session
with no expiry cannot make. Those sessions deduplicate in the gateway. That also keeps clients with
random ids from creating replicated state.

## A paused gateway

The design asks a paused gateway to close its unanswered connects and to take a new incarnation. The
gateway does only the former. On a combined node a new incarnation starts elections for all of its
shards, and what the old gateway could still write is fenced by connection epoch anyway.

A check in the periodic timer alone is not enough: after SIGCONT the loop may handle socket events
before timers, and would forward the stale CONNECT first. So the check also runs on each step that
moves a CONNECT forward. Closing an admitted connect frees a slot, which would admit the next
stale one in the middle of the clean-up; so admission waits for the end of the loop cycle.

The node is usually declared dead sooner than the 2 s threshold, which triggers the same clean-up. A
lower threshold would narrow the remaining window, but a gateway that is merely busy in a reconnect
storm would then discard its backlog and make the storm worse.
