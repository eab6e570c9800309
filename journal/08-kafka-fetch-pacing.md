# Answering Fetch cheaply

## Problem

Five consumer groups read every reading. A long poll that is answered at every commit makes the
number of fetches follow the commit rate, and each fetch costs a read, a write and a wake-up on both
sides, however few records it carries. The gate for publish-to-consumer latency is 1 s, so there is
latency to trade.

## Options

1. **Answer at every commit.** The lowest latency and the most requests.
2. **One timer per node that wakes all waiting fetches every 20 ms.** It delays a quiet topic by
   10 ms on average for no saving. Not built.
3. **Pace per connection** (chosen). After a response that held several records and left none behind,
   the next fetch sleeps until 20 ms after that response. While it sleeps it is in no index, so under
   steady load a commit wakes nobody. A backlog and a quiet topic are not paced. Neither is a response
   of exactly one record, or a client that sends one record and waits for it would see 20 ms every
   time. With the Java clients that round trip had a median of 7.4 ms on a cold JVM.

`ONELOG_TUNING_KAFKA_FETCH_PACING_INTERVAL=0ms` selects option 1.

## Measurement

Three nodes on one 32-vCPU machine with a load average of 30-54 from other work. One idempotent Java
producer sent 30,000 records/s of 400 bytes round-robin to 48 partitions, and five Java consumers in
five groups read them. The runs alternated; each figure covers 10 s, about 12 s after the load began.

| Pacing | Fetches/s | Broker cores, without the JIT compiler | Mean latency to the consumer, median of three 1 s samples |
|---|---|---|---|
| off | 2,410; 2,290; 2,542 | 1.47; 1.35; 1.46 | 7; 10; 6 ms |
| 20 ms | 713; 734; 680 | 1.50; 1.40; 1.34 | 18; 16; 24 ms |

Pacing cut the fetches 3.4 times, to just under the bound of 15 connections x 50/s. The expected CPU
gain did not show: it is below the noise of these runs. A likely reason is that the Java consumer
and the producer's 5 ms linger already limited each connection to about 160 fetches/s. Pacing stays
on because it bounds the request rate whatever the commit rate, but its CPU gain under the gateways'
more frequent commits has yet to be measured.

In a 10 s profile of one node with pacing on, 16 of 196 Java samples were under Fetch.

## One copy

Kafka's codec needs a response's size before its bytes, and cached entries are only borrowed. Copying
them into a buffer first would double the copies. So the cache is visited twice in one loop task,
once to measure and once, from inside the codec's `writeRecords` callback, to copy to the connection.
That needs the response to be written at once, which holds because only Produce requests overlap on a
connection.

## Limits of the codec

kafka-clients 4.4 checks array and tagged-field counts against the remaining bytes, so a claimed
length allocates nothing. Reading its source showed three other hazards:

- A 3-byte array element becomes an object of about 100 bytes, and named elements go into hash tables
  that take quadratic time for equal names. `RequestReader` limits the fields of a request.
- Invalid UTF-8 triples in size when a name is echoed, and the encoder then throws, which would stop
  the node. It is refused as malformed, error messages are truncated, and a response that still cannot
  be encoded closes only its connection.
- snappy-java's stream allocates the length that a block claims. `SnappyBlockStream` validates each
  block first.
