# Limits on one client

## The problem

Version 0.1.0 limited sizes and per-connection rates. One client within those limits could still delay every other, in five ways:

1. Counts had no limit. A PUBLISH could hold 200,000 user properties, and a 16 KB gzip batch 4 million headers.
2. A connection kept its loop for as long as it had input, and one request could hold any number of 16 MiB batches.
3. One device could fill its shard's retained quota, and nothing freed it.
4. A control character in a topic or property disconnected libmosquitto and Paho at every redelivery.
5. A stream snapshot was one task: 16 ms at 42,000 sessions per shard, and 178 ms at 420,000.

The simulator missed them because a task took no simulated time, its clients sent only ordinary messages, and its decoders
accept every character. The fault tests break machines and never add a client. `onelog bench --interference` now runs
a disruptive client beside the audited workload. The MQTT and Kafka read paths charge the loop's work budget, so the simulator
fails one that does not yield, and its small budgets exercise the waiting paths. It has no client that sends these inputs.

## Measurements

Each figure is one run on three local nodes with 2 GiB heaps: 1,000 devices, 2,000 readings/s, 500 commands/s, 12 s of warm-up
and 10 s of measurement. The 32-core machine was shared with builds, so the load average is in parentheses. **These runs
show elections, exits and outcomes, but they are too noisy to establish the 200 ms gate.** With no interference the command
p99 was 67 ms (51) and 188 ms (147). Every audit was clean, and no node exited.

| Case | 0.1.0, command p99 | Now, at scale 10 | Outcome now |
|---|---|---|---|
| `user-properties` | 301 ms at scale 1 (64) | 187 ms (150) | refused, 0x97 |
| `record-headers` | 1,532 ms at scale 1 (51) | 88 ms (89) | refused, `INVALID_RECORD` |
| `compressed-batches` | 2,884 ms and 187 shard elections at scale 1 (71) | 201 ms (37); 1,884 ms (140) | served, or `REQUEST_TIMED_OUT` after 30 s |
| `request-elements` | not measured | 160 ms (109) | served |
| `packet-flood` | 774 ms at scale 10 (49) | 121 ms (100) | 8.7 million served, against 27 million before |
| `byte-flood` | 655 ms at scale 10 (54) | 270 ms (25); 885 ms (135); 1,688 ms and one controller election (147) | served; 80 ms at scale 1 (81) |
| `retained-device` | every publish accepted | 115 ms (75) | 237 messages per device, then 0x97 |

Two cases miss the gate. In its best run `compressed-batches` misses it in the first second only (401 ms, then 69 to 95 ms),
probably because the code is not compiled yet; that was not verified. `byte-flood` at scale 10 writes about 100 MB/s to three
replicas that share one disk, and nothing gives other streams priority in the write-ahead log.

## Counts

The limits are in [docs/reference/limits.md](../docs/reference/limits.md). Too many user properties get a negative acknowledgment and not a
DISCONNECT, because a persistent client would resend the packet forever. A batch with too many records gets
`MESSAGE_TOO_LARGE`, which makes the Java producer split it. A stored record above the header limit is delivered with its first
user properties, and its `mqtt.*` headers count wherever they stand. Kafka consumers get all of it.

Failures on the old code: `BatchValidatorTest.shouldLimitRecordAndHeaderCounts` got no error, `UserPropertyLimitTest` got no
refusal, and `MessageMappingTest` decoded 199,999 properties and accepted 129 levels and 10,001 retained records.

**Repeated names** were found by accident: the benchmark's own client did not finish building a request with 9,900 equal topic
names in 170 s. Adding equal names to a collection of `kafka-clients` took 85 ms for 250, 0.8 to 1.5 s for 1,000 and 4.5 s for
2,000, against 75 ms for 9,900 distinct ones. The server decodes into the same collections, and its field limit allowed 9,999
names. Counting equal strings in the whole request would refuse CreateTopics with one setting for many topics, so
`RepeatedKeyCheck` walks the request's schema and counts per array. It does not count null names, nor distinct hash codes that
fall into one slot. Its test was not run on the old code.

## Sharing a loop

| Option | Result |
|---|---|
| Lower the fixed rates | Rejected by reasoning. A rate that lets one bridge carry the fleet lets ten clients overload a node. |
| A connection yields when its task's budget is used up, and busy ones resume one per cycle | Kept, but not enough: `packet-flood` still gave 1,425 ms (52), presumably because the flood then waited in the publish buffers, in front of everyone else. |
| Also bound a connection's uncommitted QoS 0 and large publishes, as Receive Maximum does for the rest | Kept: 121 ms (100). |
| Delay a Kafka connection after its expensive request | Rejected by reasoning. A hundred connections, or one that reconnects, each get a free first request. |
| One queue per node for expensive work, with a pause of eight times its estimated cost | Kept. While that queue is active, up to 2 MiB of each compressed batch is decompressed to classify it. Otherwise it costs nothing. |

The most expensive valid batch takes 21 to 47 ms of CPU to validate, 84 ms when cold, and 4 to 9 ms per scan once its decompressed
form is cached. The pause also grows with the measured time. That lowered the command p90 from 709 ms (161) to 114 ms (140), and did not help the p99.

The costs are reasoned. One MQTT connection publishes at most 1,024 QoS 0 messages, or about 1 MiB of large ones, per commit.
Batches above 2 MiB decompressed share about 60 MiB/s per node. Each Kafka request is walked twice; the CPU of that was not measured.
The target workloads reach none of these limits.

A pause must not lose the end of a burst whose sender has closed. The first test of that failed, because the simulated socket
reported a FIN while reading was disabled. The real one registers no `EPOLLRDHUP` and does not, so the simulated one was corrected.

Failures on the old code: in `ExpensiveRequestTest` the cheap producer's record landed at offset 60 or 61 and not at 3. In
`RateLimitTest` the other client was served after all 50,000 packets, and a reconnect renewed the allowance.

## Control characters

Refusing them at PUBLISH, as section 5.4.9 of MQTT 5 suggests, helps neither stored records nor binary Kafka keys, and makes an
MQTT 3.1.1 device resend forever. Extending the `%x` key encoding would change the meaning of stored keys, rules and
subscriptions. Skipping the message would lose it. So the one method that writes MQTT strings percent-encodes them, which
covers every source. The mapping is not reversible, since a literal `%0A` looks the same.

U+FFFD is no substitute: published copies of Paho Java's validation reject every character from U+FDD0 up, and surrogate pairs too.
MQTT requires most of those to be delivered unchanged, so Onelog does, and such a Paho version can still be stopped by an emoji.

`DisallowedCharacterTest` got the raw characters on the old code. `CommandLineClientsIT` and `JavaClientsIT` check real clients.

## Retained data

A limit per key stops a device whatever client id it uses, and needs no new stored data. In the `mqtt` stream every topic is its
own key, so there is also a limit per client, whose hashed id is logged with the record. That one is half of the quota, because a
service may retain a setting for every device. Deleting a device removes what it published, and what is under its key in
streams that it may write; the second rule finds what 0.1.0 stored. Sixteen devices of one shard can still fill it together.
The new cases in `RetainedQuotaTest` use new interfaces and could not run on the old code.

## Snapshots

The first task copies ids and references, and a session that changes before the snapshot ends is copied first. Sorting the ids kept
the restoring hash table from clustering; a prime stride over the unsorted ids avoids hash order without a sort. Once compiled, the first
task takes 0.6 ms at 42,000 sessions and 7 ms at 420,000, and a 64 KiB slice at most 2 to 7 ms. The total stays near 16 and 190 ms.
The first task is still linear, also in the producers' batches and the retained messages.

## Left open

These tasks are bounded by a limit and not sliced: a leader's handling of one frame of publishes, the removal or expiry of a
shard's retained messages, a timestamp search through one batch, and the matching of a group's patterns against all streams.

## Independent review

The review ran three local nodes with 2 GiB heaps, at load averages of 25 to 75. Each figure is one run. It supersedes what the
sections above say about Paho, the pause after a batch, and sixteen devices.

| Variation | Result before the review | Change |
|---|---|---|
| 1,000, 1,001 and 200,000 user properties at each QoS; up to 20,000 in a will | Served, then 0x97 | See below |
| Headers of a record; records, headers and retained records of a batch; levels of `mqtt.topic`; repeated names | Served at the limit, and the documented error at one more | |
| 9,000 and 10,001 names in Metadata | Served, then closed | |
| 2,000 filters; 100 of 4,096 characters; 128 wildcard arrangements | 1,024, 64 and 64 granted | |
| 8,000 PINGREQ packets; 300 retained messages of 10 KB under one key | Answered in 3 s; 102 accepted | |
| 436,000 small retained messages in full frames, which then all expire | Longest cycle 136 ms, no election | Still not sliced |
| One heartbeat with the pattern `((a?){1000}){50}` | **All three nodes exited** with `StackOverflowError` | The lower limit on patterns refuses it. A saved one matches nothing. |
| 60 clients search 16 batches of 15 MB by timestamp | **Node declared dead, 80 elections** | Two searches at a time: no election, and the same 6 s in all |
| 200 devices retain all they can | **They filled the node's budget**, and every later message was refused | A quarter is reserved for owners of up to 4 KiB: 300 of 300 other devices served |
| Paho Java 3, a topic with a character from U+FDD0 up | **Stopped for good** | `DeliveryFallback` |
| Paho Java 5, 65,535 bytes of correlation data | **Stopped** with `NegativeArraySizeException` | `DeliveryFallback` |
| libmosquitto, 3.1.1 and 5: 171 accepted messages with unusual strings in every field, from MQTT, Kafka and wills | All received | |

| Workload | 0.1.0 | Before the review | After |
|---|---|---|---|
| JSON to one shard, zstd, `batch.size` 1 MB | 316, 408 MB/s | **59, 51** | 214, 304 |
| The same with 64 KiB | 433 MB/s | 550 | 417 |
| Replay of those records | 1.6 million/s | 2.2 | 1.8 |
| One concentrator, 400 bytes, QoS 1 | 76,000, 110,000/s | 89,000, 136,000 | |
| The same at QoS 0 | 201,000, 486,000/s | 131,000, 182,000 | |
| `dense`, 6,000 devices at 50,000/s, readings per CPU-second | 9,565 | | 9,447 |
| `stream` at 200,000/s, readings per CPU-second | 87,635 | | 75,952 |

The last two had 10 s of warm-up and 6 s of measurement, and counted no throttled connection and no expensive operation. The
difference in `stream` was not traced. The second walk of a request with 16 partitions takes 1.2 µs for Produce and 1.6 µs for Fetch.

**Paho.** Decoding code points from every plane showed that its MQTT 5 client accepts emoji, and that its 3.1.1 client rejects
everything from U+FDD0, which includes the full-width forms of ordinary Japanese and Chinese text. Always escaping them would change
other clients' topics, and escaping at every redelivery would do so after any lost connection. So a node changes a message only for a
client id that has failed twice. Paho's receiving thread dies without closing the socket, so each failure takes two keep-alive intervals.
The first version failed three times: an escaped noncharacter was acknowledged, which counted as proof that the client reads emoji.
The history is shared by a node's gateway threads. The rate history had been per thread, so a reconnect could renew an allowance.

**The pause** is now 1 µs per unit up to a compression ratio of 32, and 16 µs for the rest. `compressed-batches` at scale 10 went from a
command p99 of 185 ms to 122 ms. One such batch is still a single task, which took up to 150 ms here.

**A refused publish** waited for no commit, so nothing paced it. Each KiB now counts as a control packet. `user-properties` at scale 10
got 222 packets through in place of 5,163. Its command p99 was 31 ms before and 41 ms after, since this machine had cores to spare.

**Tests.** With each fix undone, the retained, publish-window and repeated-name tests failed, as did the new ones for the reserve, the
pause, the search queue, the fallback and refused publishes. The snapshot test passed without slicing, because it did not check the
last slice; now it fails. The simulated socket matches the real one, which does not register `EPOLLRDHUP`. `AllocationTest` resets the
budget as the loop does before each socket event, and its limit is unchanged.
