# Gateway loops by shard, and what is left of a reading

**Problem.** `dense` at 100,000/s should cost two thirds of what it does on 0a980aa, and [cost 6% more](2411-cost-of-the-redesigns.md). **That target is still missed: no gain over 0a980aa was measured.**

## Method

Profiles are of async-profiler 4.1 on four cores, which also ran the generator. They used a quarter of the rate, eight gateway loops, and four times every interval of rounds, deferrals and polls,
which keeps the frames, entries and syncs per reading of the full workload. The compiler was still busy, so Java's share is too high. Each profile is one run, and shares exclude the compiler.

| Share before the changes | % |
|---|---|
| Devices' sockets, in the kernel | 30 |
| Other system calls of the loops: frames, Fetch responses, wake-ups | 10 |
| Write-ahead log and segments | 7 |
| Gateways' Java | 13 |
| Storage loops' Java, of which commands take about a third and the index by key 2 | 35 |
| Other threads | 5 |

No Java method has 2%. A reading takes 0.17 wake-ups, 0.95 frames, 0.11 entries and 0.017 syncs. Nearly half of the frames carried publishes, with under three each, and as many their results.

## Changes

| Change | Its own effect |
|---|---|
| **A device goes to the gateway loop of its shard** | 17,500 instead of 43,600 publish frames/s at the full rate. In the profile, all work relative to the devices' kernel time fell by 5%. |
| The index by key prefetches each entry | Its share fell from 2.3% to 1.4%. |
| One queue per loop for the frames of all nodes | With eight gateway-only nodes, forwarding fell from 1.6% to 0.9% of a storage node. Its buffers no longer grow with the nodes. |

A loop's devices used all 48 shards on 12 endpoints. By the hash of its client id, which is normally the key, each loop now has six shards on three to six endpoints.
The accepting loop peeks at the CONNECT, so nothing but a descriptor moves. Three rules keep the guards:

- Input older than 50 ms stays with the accepting loop, which alone knows whether it was paused. A discarded backlog includes the sockets in transit.
- A loop takes a socket only while half of each accept limit is free. Otherwise one client id that reconnects in a loop could lock out an eighth of the devices.
- TLS, WebSocket and PROXY connections are not routed. The simulator has one listener per gateway, so only `ConnectionRouterTest` and the system tests cover this path.

## At the full rate

0a980aa and 0fe67a09, which has the first two changes, alternated under one generator on a 32-vCPU machine, with 45 s of warm-up and 20 s of measurement. All audits were clean.

| Runs 1 to 3 | 0a980aa | 0fe67a09 |
|---|---|---|
| us per reading | 51.1, 51.4, 43.4 | 57.6, 53.3, 49.9 |
| of which gateways | 28.0, 28.1, 23.6 | 30.2, 27.8, 25.9 |
| of which storage loops | 16.6, 16.7, 14.3 | 20.1, 17.8, 16.8 |
| Acknowledgment p99, ms | 30.3, 28.8, 21.9 | 62.0, 24.4, 22.7 |
| Steal, % | 3.6, 3.6, 0.0 | 14.6, 0.5, 0.1 |

The runs vary by more than the 6% that the profile predicts, so **that gain is not confirmed**. The newer build also reports outcomes, indexes keys and supports transactions.

**What is above the floor.** The target is about 30 us. System time alone is 26 to 32 us, of which [17 are the devices' sockets](58-socket-path.md). That leaves almost nothing for Java.
It would need fewer commit rounds, which the commands' latency sets, and fewer polls, which the acknowledgments' does. An overloaded node on one core batches both, and takes 28 us.

| Not built | Why |
|---|---|
| Direct calls between loops that share a thread | After the routing, the queues between them have about 1.5%. |
| Polls aligned with the deferred round | Polling four times as often cost about 9%, so 10 ms instead of 6 would gain 1%. A late poll would cost a whole deferral. |
| Avoiding the inode write of `fdatasync` | It is a quarter of a sync on ext4 without a journal. No portable call omits it. |

## Connections of the shard loops

One run each, overloaded, with all three nodes confined alike:

| Cores per node | Readings/s | Busy cores of all nodes | us per reading | Main loop busy |
|---|---|---|---|---|
| 1, on 0a980aa | 102,900 | 2.9 | 28.2 | 13% |
| 1 | 104,200 | 3.0 | 28.4 | 11% |
| 4 | 266,700 | 9.6 | 36.0 | 48% |

**Four cores served 2.6 times what one does, against a target of 3.** They were 80% busy, so something else limited that run; the three nodes wrote over 700 MB/s to one disk. At that cost per reading, busy cores would give 3.2.
The main loop was not the limit, so shard loops did not get connections of their own. Those would quadruple the sends between nodes, which are 3% of a reading at 100,000/s.
