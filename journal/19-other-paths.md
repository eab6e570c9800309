# Other paths: payload sizes, shard counts, fan-out and idle

[The table](2784-measurements-of-other-paths.md) has every case. The 32-vCPU machine was shared, with a load average of 20-160, so we
looked for gaps in profiles and CPU time, and compared versions in alternating runs.

## 1 MiB payloads: receive buffers

The first run at 150 readings/s collapsed: an acknowledgment p99 of 10.7 s, 5.5 cores of system time and 8.6 GiB resident. Over
70% of the main and gateway threads' samples were page faults, most of them under array allocation. `ReceiveBuffer` gathered each
frame in new, doubling arrays, about 3 MiB per hop, and the heap kept growing into memory that had never been touched. Each loop
now recycles up to 32 MiB of these buffers.

| pair | before: cores, resident GiB, p99 in ms | after |
|---|---|---|
| 1, five minutes apart, load average 42 and 55 | 7.4, 8.6, 10,748 | 4.2, 2.8, 55 |
| 2, load average 23 | 4.0, 4.1, 30 | 3.5, 2.8, 23 |
| 3, load average 21 | 4.1, 4.2, 44 | 3.6, 2.8, 24 |

The first pair overstates the change: the collapse did not repeat on a quieter machine. The repeatable gain is 12% of the CPU and a
third of the memory. The newer build also had the checkpoint pacing below. The largest remaining allocation is the array that
`InProcessConnection` hands to the other loop.

## An overloaded store refused writes for a whole checkpoint

The ring is freed only when a checkpoint ends, so an overloaded store filled it at once and then refused every writer until then.
A checkpoint now withholds half of the free space, and releases it as runs are written. With 200 MB/s offered to the throttled
disk of [entry 20](20-write-ahead-log-and-commit-quorum.md), in three alternating runs:

| | longest refusal, ms | accepted, MB/s | commit p50, ms |
|---|---|---|---|
| before | 686, 692, 694 | 96, 96, 93 | 65, 87, 81 |
| after | 100, 118, 104 | 106, 107, 111 | 43, 48, 39 |

The price: while a checkpoint makes no progress at all, the store absorbs 64 MiB instead of 160 MiB before it refuses.

## A subscriber of all readings

Once behind, it was refilled by one read at a time, so it got one 512 KiB reply per round trip. Up to four sources are now read
at once, and share the inbox's free space. A fresh cluster at 100,000 readings/s builds a backlog while its code compiles.
Publish-to-subscriber latency in three alternating runs:

| | p50, s | p99, s |
|---|---|---|
| one read | 13.2, 4.2, 3.3 | 16.7, 7.6, 5.4 |
| four reads | 2.2, 4.1, 1.5 | 5.4, 6.4, 4.3 |

It won each pair, by a margin that varies widely. Neither version met the gate at that rate.

We first guessed that the windows were the limit. An inbox of 16,384, a 32 MiB message cache and a 4 MiB channel window gained
nothing in a single run: a p99 of 9.2 s against 7.6 s.

## Tried without a useful gain

- **32 segment writers for 3,000 shards**, with batches of 16 files. The limit rose from 303 and 290 MB/s to 368 and 411 MB/s, but
  the commit p50 rose from 3.2 to 8 ms, and CPU by half. The default stays 8. The cause is one write and one sync per shard per
  checkpoint; a larger ring is the remedy that exists, and segments shared between shards would be the redesign.
- **Idle CPU.** Ratis listed the snapshot directory for every heartbeat until a first snapshot existed. The voter now caches it,
  but the gain is below the noise: three idle nodes took 11.5% of a core before, and 8-14% after. The rest is spread over timers
  and heartbeats in code that is still being compiled.

## Profiled and left alone

- **50,000 commands/s** costs about 72 µs per command on three nodes. The profile is flat, and its largest part is the gateways'
  socket calls. Command p99 was 45 ms in the quietest run and 2 s in the busiest.
- **A broadcast** is similar: half of the samples are in the gateways.
- **3,000 shards per stream** saturate the main loop at 50,000 readings/s, because nearly every reading is its own entry. The
  replication tick takes 9% of that loop, and the controller changed its leader twice while the streams were being created.
