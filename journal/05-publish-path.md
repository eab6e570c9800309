# The publish path: one channel protocol, stored outcomes, no topic cache

## Problem

A reading must reach its shard once and in order across failovers, a frozen gateway must not replay
a finished QoS 2 exchange, and the state for this must be bounded without timers. The whole path
from socket to consumers has a budget of about 2 us of user CPU.

## Outcomes of resent operations

The first design stored no outcome: fences only rise, so a resent operation is fenced if its epoch
is stale now, and committed otherwise. That is wrong once a session can be closed:

1. A QoS 1 publish of an old connection is fenced, and the answer is lost.
2. The session ends, and its fence is removed.
3. The gateway resends. The sequence is a duplicate and no fence exists, so the answer is
   "committed", and a PUBACK goes out for a record that was never appended.

Not fencing QoS 1 at all would also close this, but then a connection's QoS 1 publish can be
appended after its earlier QoS 2 publish was refused, which is a hole. So the shard keeps each
writer's fenced sequences until the writer confirms them. The list is nearly always empty and costs
one byte per section. `shouldReportOriginalOutcomesAfterSessionWasClosed` is the regression test.

## Opening and closing sessions

Fencing these requests by the session shard's leader epoch is not enough. Within one epoch, an open
that is delayed in a frozen stream leader can land after its own retry and the close, and leak the
state for ever. They need a sequence too, which makes a session shard the same kind of writer as a
gateway. Both use one channel implementation.

## No topic cache

We expected each connection to cache its resolved topic. Measured for a random device, in ns, three
repetitions in one JVM, including the loop that writes the topic:

| Devices | Trie and murmur2 on every publish | Compare with a cached topic |
|---|---|---|
| 36,000 | 123-132 | 318-354 |
| 2,000,000 | 94-119 | 733-821 |

The cache costs dependent memory misses; the trie stays in the CPU cache. The second row overstates
the gap, since one gateway holds under 20,000 devices. Resolving also needs no invalidation and no
memory per connection, and is as fast for a concentrator with many keys.

## Cost

Gateway client and shard leader on one thread, with transport and replication replaced by direct
calls; 48 shards, 400-byte payloads, an 8-byte key, a frame every 1 ms and a commit every 2 ms. Three
repetitions in one JVM, on a 32-vCPU machine with a load average above 40, so the times are noisy.

| Gateways, readings/s, devices, QoS 2 | CPU ns per reading | Allocated bytes | Record bytes | State bytes |
|---|---|---|---|---|
| 3, 100,000, 36,000, 20% | 807-974 | 371 | 440 | 8.1 |
| 100, 200,000, 2,000,000, 20% | 3,401-3,544 | 553 | 433 | 9.5 |
| 100, 200,000, 2,000,000, 100% | 5,065-5,839 | 567 | 424 | 22.1 |

- Nothing is allocated per record, but at these rates a section holds only one or two readings, so
  the headers, replies and buffer views of sections and entries add up to the figures above.
- In a profile of the second row, 23% of the samples are hash lookups (sessions and channels) and
  20% are the benchmark's own random numbers. One thread holds 4,800 channels there, which a real
  deployment spreads over 100 processes.
- Next to try: flyweights for section headers and results, and one flat table of sessions.

## Smaller decisions

- **QoS 1 costs 11 bytes per record** for `mqtt.qos`, because a record without the header must mean
  QoS 2. The record's unused attributes byte would be free, but Kafka clients cannot see it.
- **Producer expiry** uses the monotonic time for which the shard has been led. With the leader's
  wall clock, one forward jump of a day would drop every producer and admit duplicates.
- **Retries** start with one operation and double their window. Resending the whole buffer after
  each refusal would multiply an overload. This is reasoning, not a measurement.
- **Key escapes** are a bijection, so that no topic needs to be refused: a level is an escape only
  if the key that it spells needs one. Percent-encoding would change or refuse a key such as `50%`.
- Mutated batches made snappy-java's stream throw an `Error`, which would stop a node. The contract
  of `Decompressor` forbids that, and the Kafka front end has its own Snappy framing.

## Do the tests catch bugs?

Seven deliberate bugs: no epoch fence, a hold that is not logged, a release that is not logged, an
answer one entry early, no gap check, a duplicate batch answered before its commit, and forgotten
fenced outcomes. The first tests caught five. They missed the unlogged hold, because no case combined
a leader crash with a reconnect, and the missing gap check, because no random fault refused one
section and accepted the next. Both cases have tests now, which catch them.
