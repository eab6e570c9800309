# 59: Generated codecs, the compilers and the collector

## Problem

At 100,000 readings/s the JIT compilers still took 2 us per reading 50 s after the start, a cold node needed a ramp, and every
message between nodes was encoded by reflection. Entries [14](14-failover.md), [27](27-peak-rate.md) and [47](47-flood-pacing.md)
had each treated one symptom of compilation.

## Method

Two runs on one machine differ by 10%, which is more than most JVM options change. So **each node of one cluster got other options**, and
we compared their threads' CPU time during the same seconds. Three equal nodes differed by 3%. The split into user and system time is sampled by
the kernel's tick, and differed by up to 13% once timers were aligned, so the tables give the sum. A node's speed affects its peers' batches, which may shrink a difference.

Unless stated, a figure is one such run of `dense` at 30,000 to 50,000 readings/s on a virtual machine with 8 vCPUs, which also ran the
generator. The data path changed meanwhile, so compare only within a row.

## Codecs

`CodecGenerator` writes one hidden class per record with the JDK's class-file API. Composed method handles were not built: they become constants only
inside a generated class anyway, and link further classes for each shape. An annotation processor cannot reach private records, and would add a step to every module's build.

| Three runs on a busy machine | Reflection | Generated |
|---|---|---|
| Create the codecs of 188 record types, CPU ms | 97, 133, 131 | 198, 235, 196 |
| Use each for the first time, CPU ms | 245, 348, 316 | 29, 42, 46 |
| Write a member of a sealed interface, ns | 132, 146, 171 | 58, 34, 49 |
| Read it, ns | 110, 124, 134 | 90, 48, 71 |
| Bytes allocated for both | 283 | 139 |

Creation is 90 ms slower, but reflection had only deferred its linking to the first message of each type, which is often during a failover.
On a node, the loops took 1,060 instead of 1,093 CPU ms per second. Both implementations decoded 56,400 random inputs for those types, with
random format versions, and encoded the 50,043 valid ones again. A hash of all outputs and rejections was equal.

Varints were then the largest part of the codec in a profile. They are now written and read as one 8-byte word, without a branch per byte.
On three nodes each, their share of the samples fell from 2.0%, 2.1% and 2.5% to 1.5%, 1.6% and 1.7%. Shifts and masks are used instead of
`Long.expand`, which is one instruction only on some CPUs.

## Compiler options

| Option | Loops' CPU time against the control | Compilers' CPU time | Kept |
|---|---|---|---|
| **`FreqInlineSize=100`, `InlineSmallCode=1000`** | 0% in `dense`; +4% on a storage node in `fleet`; -3% on three gateways against three | Up to 25 s of load: 12 s instead of 24. Seconds 60 to 84: 35 instead of 58 ms/s | Yes |
| Only `FreqInlineSize=100` | 0% | 16 s; 47 ms/s | |
| Only `InlineSmallCode=1000` | +3% | 22% less | |
| Limits of 70 and 500, and 6 levels | +7% | 57% less | |
| Tier 4 thresholds at a fifth | +1% and 0% | 33% and 34% more | |
| No loop unrolling, peeling or vectorization | +2% | 4% less | |
| No branch pruning | +6% | The same | |
| Only C1 | +32% | 88% less | |

We had expected lower thresholds to help, because rare paths stay in profiled tier 3 code. But a method that is too rare to be compiled is also too
rare to cost much. The code cache was already entirely in huge pages.

**A ramp is no longer needed at 100,000/s.** On 32 vCPUs, with full load from the first second, the acknowledgment p99 was 395 to 590 ms in that second,
33 to 43 ms in the next, and steady in the third (three runs, without the cache below). The cheaper data path has a share in that, and higher rates were not tried.

### The priority of C2

Two nodes served 50% QoS 2 from a cold start, with the third dead. There were two runs of each case.

| CPU per node | Figure | nice 10 | nice 0 |
|---|---|---|---|
| 2 cores, half busy | Acknowledgment p99 in seconds 35 to 45, ms | 24, 20 | 24, 29 |
| 1 core, saturated | The same | 365, 2,097 | 204, 223 |
| 1 core, saturated | Compilers in those seconds, us per reading | 5.8, 7.3 | 4.1, 4.3 |

So the low priority prolongs the warm-up of a saturated node, and does no harm with spare CPU. Commit 08f4668 lowered it only after 30 s. That gave
212 and 203 ms against 213 and 228, with backlogs of seconds in both variants, and was reverted. (By a mistake, that control fell to nice 19 after 30 s.)
The option stays for its gain in entry 47. The full case of 200,000/s on two nodes of 4 cores was not run.

## The ahead-of-time cache

Entry 14 dropped this cache after one noisy timing, and our first result was also unclear: trained on steady load, it gave failover stalls of 310, 318 and 244 ms against 555, 312 and 350.
A log of one failover then showed 28 and 60 lambdas linked on the two survivors, besides 160 deoptimizations each. So the training must contain a
failover, as `onelog demo` does.

| | No cache | Classes and profiles | **Classes only** |
|---|---|---|---|
| `kill leader` at 10,000/s, stall in ms | 382, 320, 364 | 253, 231, 300 | 276, 269, 289 |
| `kill leader` at 100,000/s on 32 vCPUs | 312, 404, 329 | 193, 266, 199 | Not measured |
| User time until the devices are connected, s | 7.5, 7.3 | 4.3, 4.0 | 6.2, 5.9 |
| Loops in seconds 60 to 85, CPU ms/s | 1,005, 1,006 | 1,029, 1,048 | 1,000, 1,015 |
| Compilers in those seconds, ms/s | 34, 33 | 46, 41 | 34, 36 |

With the demo's method profiles a node warms up sooner, but was still 2% to 5% more expensive at the end of the runs. We suppose that C2 compiles from profiles of
another workload, with the failover's branches, and never revisits them. Steady CPU matters most, so the launcher passes `-XX:-AOTReplayTraining`.
Profiles from a minute of the measured workload itself had no such cost, and shortened a restart of all nodes from 10.8 and 11.1 s to 8.4 and 8.3.
That would be tuning for the benchmark, since users have other workloads.

**Who creates it.** The cache fits one JDK build, so the release archive cannot carry it. The launcher's build would take 30 to 40 s longer after every edit. A
node could train in the background, but three more JVMs could exceed its container's memory. A node that records itself writes 70 MB when it stops, and has nothing after a
crash or an upgrade. So the Dockerfile and the installation steps run `onelog create-aot-cache`, and **a checkout has no cache unless one asks for it**.
CI checks only which cache is selected (`AotCacheIT`), and runs no node from one.

**Hazards.** Two bugs of JDK 25 are known upstream, and were not reproduced here. It accepts the cache of changed jars (JDK-8377932), so the file's name holds a checksum of
the jars. It runs cached adapter code on any CPU (JDK-8388703), so that part is off. The JVM expands a class path wildcard in directory order, so the launcher sorts it.
A corrupt, truncated, empty or stale file, another collector, and a heap of 40 GiB each gave a start without the cache and without a message about it.
A gateway-only node's resident memory rose from 128 to 153 MiB, which would be 3 GiB for the fleet, so those nodes do not use it.

## The collector and the heap

| Option | Result against G1 with a young generation of up to 256 MiB |
|---|---|
| Parallel | The loops took 0% and 3% less CPU. A full collection of 2 million synthetic sessions (1.1 GiB) paused for 439 and 669 ms, which is near the election timeout. |
| Serial, with 64 MiB | 4% less, against a control that was recording a cache. The same full collection took 1.7 and 1.9 s. |
| Generational Shenandoah | Pauses of at most 1 ms, but 9% more CPU in the loops, 41 instead of 3 ms/s in the collector, and 3.2 instead of 1 GiB resident |
| A young generation of 32 MiB, the size of the L3 cache | The loops took the same time, and the collector 15.5 instead of 2.7 ms/s. |
| Tenuring after 1 or 2 collections | No consistent change of the pauses in three runs |

G1 stays. Its barriers cost at most about 3%, and its threads 0.4% of a node's CPU time. No real node with 2 million sessions was run.
`MetaspaceSize=128m` avoids two marking cycles during a start. It also avoids, by reasoning, a full collection on a gateway, which idles at 19 of the default 21 MiB.

Touching 8 GiB took 3.6 s the first time and 0.2 s the second, and Linux frees [10 ms per GiB](14-failover.md) before it closes a killed node's sockets. A heap of
32 GiB would so add about 320 ms to a failover. A heap of 8 GiB or more now starts at 4 GiB, which is twice what a node of the fleet is given.

The gateway-only options stay. With 8,000 devices a process has 124 MiB, or 16 GiB for 130. Against 88 CPU ms/s for the control, huge pages gave 91, branch pruning 84,
and a young generation of 2 MiB 97, with 12 MiB less memory. Equal gateways differed by 7%.

## Background work

| Idle, 20 to 35 s after the start, without compilers and collector | Wake-ups/s | CPU ms/s |
|---|---|---|
| A storage node's loops | 120 | 29 |
| Its identity file | 39 | 5 |
| Ratis | 27 | 7 |
| A gateway-only node | 25 | 7 |

A wake-up of such a cold process costs about 250 us on this machine, and the profile is flat: the largest periodic task, the identity write, has 6%. Sharing threads and aligning timers,
which is not part of this entry, lowered the loops from about 175 wake-ups and 47 ms/s. The rest follows from heartbeat and generation intervals, on which
failure detection and durability depend, so **nothing was changed, and an idle node still takes 4% of a core**. Keeping the identity files open would save 2% of that.

Under load, Ratis had 2.0% of the samples, identity writes 0.7%, ticks 0.8% and Micrometer 0.9%. Two thirds of the last was the histogram of loop cycles, which
now records only long ones. Its other callers in the profile ran per batch or per sample, and not per reading.
