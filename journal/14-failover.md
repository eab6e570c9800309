# Failover

A `kill -9` of a shard leader stalled devices on other nodes for about 600 ms; the target is 200.
Timestamps on each step of the election, and stack samples of the main loop, showed where the time
went. The load was 9,000 devices at 20,000 readings/s unless stated. "Loaded" means that other work
kept the 32-vCPU machine at a load average of 30 to 140. "Quiet" means two clusters on 16 vCPUs each
of an otherwise idle machine. The final figures are in
[journal/2781-measurements-of-failover.md](2781-measurements-of-failover.md).

## The kernel closes a killed process's sockets last

Peers saw the first closed socket 184 to 293 ms after the kill. A small test program separated two causes:

| The killed process holds | Until its oldest socket closes |
|---|---|
| Nothing | 2 ms |
| 1 GiB in 4 KiB pages | 226, 235 ms |
| 1 GiB in huge pages | 10, 10 ms |
| 3,000 newer sockets | 51, 56 ms |
| 12,000 newer sockets | 210, 223 ms; the newest closes after 7 ms |

Linux frees the memory first, and then releases descriptors from the highest to the lowest. So storage
nodes now use huge pages, and each cluster socket has a duplicate near the descriptor limit. Huge pages
for the heap left 300 MB in small pages. `glibc.malloc.hugetlb=1` changed nothing until `arena_max=1`
put every allocation into the main arena, which left 60 MB.

| Quiet | Kill to refused connection, ms |
|---|---|
| Both changes | 24, 31, 51 |
| Without huge pages | 94, 113, 122 |
| Without duplicates | 65, 70, 80 |

A shorter heartbeat timeout would avoid the kernel's order, but cannot tell a crash from a collector
pause, of which one lasted 208 ms on the loaded machine. It was not built.

## The JIT compiler discards the hot path

After detection every step was 10 to 20 times slower than its work explains, and main loop cycles took
30 to 55 ms. The first guess was class loading and linking, but they were a sixth of the samples. An
ahead-of-time cache took 55 s to train, a second build step for every checkout; the one timing with it
was too noisy to show a gain, and it was dropped. The reconnecting devices were the second guess, but
spreading them over 8 s did not help (one loaded run).

The clue was that C1 alone was faster: 223 and 226 ms, against 306, 474 and 677 (quiet). The log
showed 104 and 126 deoptimizations on the two survivors within 400 ms. C2 omits branches that have
never run, a failover takes them, and the large inlined methods of the write path fall back to the
interpreter. `bin/storage.options` makes C2 compile those branches. Side by side, loaded:

| Readings/s | Stall before | Stall after | Broker cores before | Broker cores after |
|---|---|---|---|---|
| 20,000 | 739 ms | 368 ms | | |
| 30,000 | 694 ms | 457 ms | 3.78 | 3.83 |
| 30,000 | 848 ms | 429 ms | 4.05 | 3.81 |
| 30,000 | 960 ms | 441 ms | 4.22 | 3.84 |

A first, unpaired run had shown these options as much worse, which was noise. Their cost at saturation
is not measured. With them, and a whole idle machine for one cluster, the stall was 150, 186 and 264 ms.

## Round trips

Each of these removes a step that the trace showed. Their gains are smaller than the spread between
runs, so none is proven by itself. The quiet stall was 306, 474 and 677 ms with all of them.

| Change | Step removed | Quiet stall without it |
|---|---|---|
| A new leader holds early writes | A refusal, a backoff of up to 100 ms, and a round trip with a window of one operation | 476, 656 ms |
| Metadata waits for the election | The Kafka client's backoff of 100 ms or more | Producers: 409, 480 ms, against 313, 423, 553 |
| The dead node leaves the ISR 0.5 s later | One Raft entry ahead of the winners, 15 to 25 ms | 466, 476 ms, together with the next row |
| No second probe | One of three round trips before a leader is ready | |
| Plain loops in `Election` | 47 ms of cold stream pipelines in one trace; 4 to 13 ms for the same step afterwards | Not measured |

## Needless controller elections

Raft's messages pass through the main loop, and its timeout was 300 ms, so a stall of that loop elected
a new leader. A crash is detected without the timeout, which matters only for a frozen leader. It is
now 600 ms. That would have broken the 2 s target together with the new leader's grace period of 400 ms,
so the grace period now applies only if the voter was paused or has just begun to hear some node.
Refusing pre-votes for longer instead would not have helped, because Ratis's leader also steps down
after the timeout. Loop stalls of 0.7 to 1.4 s, on a starved machine, still elect.

## Restart

A restart of all nodes on the loaded machine took 2.5 s to start the JVM and open the store, 2 s to
start Ratis and elect, and 3.5 s until every leader was ready. The most frequent samples in that last
phase replayed the tiny entries of session shards, of which about 200,000 fit into the snapshot interval
of 16 MiB. A snapshot is now also due after 4,096 entries; that gain was not timed. A first CONNACK
after 17 s, as in [entry 0](00-baseline.md), did not recur at this lower load: it took 6 to 10 s.

The five rebalances after a restart of all nodes are requested by the Java consumers, with the reason
"cached metadata has changed". The likely cause is that the client discards its metadata when no broker
is reachable. No fault of a single node caused a rebalance.

## Not done

- A planned stop stalled devices for 778 ms (loaded) and 851 ms (quiet), both with tracing, the latter
  before the JIT options. Its resignations leave in three waves, because a node has one command batch in
  flight, and its devices reconnect at the same time. Pausing writes only for the next wave is the fix to try.
  Without tracing and with the JIT options, at a load average near 30, two runs stalled for 136 and 218 ms.
  Disconnecting the devices only after the handover gained nothing (273, 152 and 173 ms) and was dropped.
- Snapshots still run on the main loop. A session shard of a fleet of 2 million would block it for an
  estimated 100 ms.
