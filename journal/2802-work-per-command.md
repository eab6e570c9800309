# The work per command, and what stands in the way of half

## Against 0a980aa

0a980aa and b8800d3e ran alternately on a 32-vCPU AMD EPYC machine, five cases at a time on 5 or 6 vCPUs each, for 12 s after 42 s of warm-up. **Steal time was 8 to 25%.** All audits were clean.
The figures are the cores of three nodes without the JIT compiler. Only b8800d3e has outcome events. The arguments follow `dense --devices 10000 --groups 0`.

| Case | 0a980aa | b8800d3e | Ratio of medians |
|---|---|---|---|
| `--rate 100 --command-rate 30000 --qos2-percent 0` | 1.91, 2.48, 2.27 | 1.95, 1.82, 1.81 | 0.80 |
| `--rate 100 --command-rate 10000 --qos2-percent 100` | 1.61, 2.08, 1.88 | 1.84, 1.84, 2.04 | 0.98 |
| `--rate 10 --broadcast --command-rate 3` | 1.71, 1.72, 1.74 | 1.79, 1.69, 1.75 | 1.02 |
| `--rate 30000 --command-rate 0 --mqtt-subscriber` | 2.24, 2.21, 2.25 | 2.32, 2.21, 2.32 | 1.03 |

At QoS 2 the busiest device gets 1,000 commands a second. The p99 was 1.4, 0.07 and 0.2 s on 0a980aa, and 10.2, 10.8 and 0.2 s on b8800d3e. Its window per round trip probably falls below that rate; the cause was not isolated.

**Events on and off**, both on b8800d3e, with `fleet --devices 36000 --groups 1 --command-rate 2000`, which has the commands of the whole fleet: 1.77, 1.74 and 1.58 cores with them, and 1.42, 1.65 and 1.77 without.
The medians differ by 0.08 cores, and the worst pair by 0.36. That is 0.4% and 1.8% of the 20 cores of [the whole fleet](2820-write-relay.md), which was not run without events.

**An offline backlog is still slower to drain.** `scripts/benchmark-backlog` queues and drains 100 commands for each of 1,500 sessions. These runs used six shared cores, and give µs per command, to queue and to drain:

| | 0a980aa | With outcomes |
|---|---|---|
| In turn, before the changes below, with a profiler on the second | 11.6, 14.8 | 11.5, 19.2 |
| After them | | 9.1, 16.2 |
| In turn, on 280e8f0b | 9.9, 13.1 | 9.7, 17.3 |
| At the same time, twice | 11.4, 14.0 and 10.8, 14.2 | 11.8, 16.2 and 10.0, 16.3 |

Draining takes 1.15 times the CPU side by side, and both steps together 1.08. The profile attributes about 5 µs to the outcomes, whose JSON is larger than the command and is replicated and indexed three times.
One stored event and one completion for a run of a session's commands would save an estimated 2 µs, and were not built.

## Changes

| Change | µs per live command in the profile, before and after |
|---|---|
| Events are written without a general JSON generator | 0.9, 0.7 |
| `RecordReader` reads by index: the key index's share | 0.8, 0.6 |
| The home shard of a topic is found without a full match | 0.4, under 0.2 |
| A filter that equals the topic is not split into levels | 0.3, under 0.2 |
| No search for QoS 0 subscriptions of an offline session whose match has a higher QoS | 0.4 per queued command, then skipped |

These are single profiles on a saturated machine. **Without a gain:** a cache of the last stream's cursors, whose 1 µs was probably the attribution of a neighboring cache miss, and was reverted.
A one-byte path for varints saved about 0.05 µs per pass in a microbenchmark, within its noise.

## The distance to the floor

The floor is 25 µs, and a command takes about 55 in a profile:

| Part | µs |
|---|---|
| Gateways, of which 7.5 are system calls | 13.5 |
| Routing, dispatch and completion on the leader, with their codecs | 10 |
| Outcome events: recording, forwarding, followers' copies and their index | 5.5 |
| Followers' other work | 5 |
| Frames, sockets and wake-ups on storage nodes | 8 |
| The produce path, in batches of three records | 3 |
| Rounds, the write-ahead log and segments | 6 |
| Ticks, the index of commands, and the rest | 4 |

Decoding a command's operations and event takes 0.4 µs in a hot loop, and about 0.9 in a node. Applying them takes 0.7 µs per follower in a backlog's large entries, and 1.6 in live ones.
So most of the excess appears to be cold caches: a shard has 12 commands per round, and seven stages visit it at different times. The machines have no hardware counters to confirm that.
Longer rounds would trade latency for it. Halving the cost needs fewer stages, such as a delivery without the session's commit, which [loses outcomes](2501-bulk-flushes-for-commands.md) unless gateways replay references.

**A broadcast** takes 42 µs per device against a floor of 13: 17 on gateways, and 1,170 syncs a second for prompt slices of 128 records. **Replay** was profiled and not changed.
The read, the checksum and the send are about a third of it, and the copy into the response a tenth. Half needs `sendfile`, which the entries' tags and checksums rule out.
