# Sparse gateways

**Problem.** A gateway with 1,000 to 1,800 readings/s spent 90 to 100 us on each, and held 100 MiB before its first device. Two million devices need over a hundred such processes.

**Method.** Gateways with different settings ran at the same time in one cluster, on four virtual CPUs of a busy machine, under
`onelog bench fleet` with 10,000 devices each. A figure is the process's CPU time without the JIT compiler over 15 s, from one run.

## CPU follows wake-ups

| Poll interval, 3 storage nodes | Wake-ups/s | us per reading |
|---|---|---|
| 6 ms, with a send every 10 ms | 516 | 90 |
| 12 ms | 339 | 76 |
| **16 ms** | 283 | 69 |
| 24 ms | 195 | 59 |

That is about 40 us per reading plus 95 us per wake-up, whose caches are cold. These four processes also differed in their class archives.

A reading used to wait for a poll of 6 ms and then for a separate send timer of 10 ms. One poll of 16 ms has the same bound, so it is the default: the median acknowledgment took
17.8 and 18.8 ms against 19.8 and 17.8, in alternating runs. Their p99s were 30 and 83 ms against 43 and 30; the commands' p99s moved with them, so stalls of the machine decided those.
24 ms would leave too little of the 50 ms gate. The signal is the time between a socket's events: below 256 intervals the former limit of 6 ms applies, so `dense`, bursts and storms keep it.
A command is a task from another loop, and waits for no poll. A device's own round trips, such as those of a handshake, each wait up to 10 ms longer.

| Side by side | Before | 16 ms, a direct call of the boot clock | And huge pages |
|---|---|---|---|
| `fleet`, 3 storage nodes, with a profiler | 100 | 78 | 71 |
| `fleet`, 6 storage nodes | 97 | 73 | 66 |
| `grid --scale 0.0034` on two gateways, with a profiler | 104 | | 80 |

On 32 CPUs, a tenth of `grid` did not show the gain: 0.126 cores per gateway, against about 0.12 on an earlier commit. Those were single runs, not side by side, with other changes between them and storage nodes that paused. The difference is unexplained.

## A relay was not built

A relay would leave a gateway one peer, so the growth with the number of peers bounds its gain there. Doubling the storage nodes added 3 to 7 us, in separate runs:
their commit rounds are aligned, so the replies share wake-ups. Across sites they will share fewer. Longer polls saved 20 us without another hop or failure domain.

Publish frames still grow with gateways times storage nodes, up to 62 per second and pair and never above one per reading. By calculation, 550 gateways and 12 storage nodes exchange 360,000 segments a second
each way, where 6 ms polls made 580,000. A relay is the next step for the storage nodes' side of that. Session heartbeats are one segment per second and pair, 2% of it; the controller's go to the voters only.

## Memory

| 10,000 devices | Anonymous MiB |
|---|---|
| Before | 109 |
| The JDK's class archive at its default address | 102 |
| The storage nodes' ahead-of-time cache | 99 |
| **A cache without class linking** | 90 |
| Huge pages | up to 7 more |
| A young generation of 6 MiB (not kept: connect storms were not measured with it) | 6 fewer |

The JVM relocates its archive to a random address, which makes every page private. That is why a cache had seemed to cost 25 MiB. The resident size now counts about 45 MiB of
cache that all processes of a host share, so compare proportional sizes. Without `onelog create-aot-cache`, huge pages use up the saving.

## What is left

Of 63 profiled us, 19 are the send to the device with loopback's soft interrupt, 5 its read, 10 waits and sends to storage nodes, and 29 Java code that takes 7.5 when it is warm.
A bare epoll server needs about 19 in all. Three quarters of the remaining wake-ups are replies, which share a connection with commands and so cannot wait for the poll.
Of the 90 MiB, 35 are heap, 17 written pages of the cache, 11 compiled code and about 23 the JVM's other allocations.
