# A relay for the writes of sparse gateways

**Problem.** A process may hold 20,000 files, so `fleet` has over a hundred gateways and `grid` at least 550. Each has 1,000 to 1,800 readings/s and polls 62 times a second.
It sent each poll's 17 to 29 readings in one frame per leader, and woke for each leader's reply. [On separate machines](2601-site-loss-on-separate-machines.md), gateways took 18 of `fleet`'s 24 cores,
and frames grew as gateways times storage nodes.

## Designs

| | A gateway sends, per poll | It wakes for |
|---|---|---|
| Direct | a frame per leader | the poll, and each group of replies |
| Polled replies | the same | the poll only |
| **Relay** | one frame, to a storage node | the poll, and one reply |

Polled replies were measured by their bound: the gateway's cluster sockets were polled every 16 ms, commands included (`transport.min_poll_interval`). A real version needs a second connection per pair of nodes.

Three gateways, one of each design, ran at the same time in one cluster on a quiet 32-vCPU AMD EPYC machine, with 10,600 devices each. The figures are the loop thread's, over 14 s after 40 s of warm-up. All audits were clean.

```sh
scripts/benchmark fleet --devices 31800 --nodes 12 --gateways 3 --devices-on-gateways --groups 1 --command-rate 32 --ramp 5 --warmup 40 --duration 16
```

| Runs 1 to 3 | us per reading, 3 storage nodes | 12 storage nodes | Wake-ups/s, 3 nodes | 12 nodes |
|---|---|---|---|---|
| Direct | 57.3, 49.9, 53.0 | 71.1, 66.0, 68.9 | 208-226 | 268-296 |
| Polled replies | 45.8, 47.5, 44.8 | 57.7, 53.0, 56.1 | 84-88 | 83-85 |
| **Relay** | 51.0, 45.1, 48.5 | **46.8, 43.2, 46.7** | 155-163 | 156-167 |

Only the relay's cost does not grow with the storage nodes. **The premise that wake-ups dominate was half wrong:** with a third of them, polled replies still paid 1.1 us per reading for each further node, in sends and reads.
They would also leave the storage nodes' side unchanged, and add up to a poll to each acknowledgment. The same comparison with nine nodes in three sites did not start on that machine, and its log was not kept.

With 2,000,000 devices, 189 gateways and nine storage nodes in three sites, on separate machines, one run each and not side by side:

| | Direct, 15% steal | Relay, 9% steal |
|---|---|---|
| Cores | 24-25 | 20-21; 17.2 once the compilers were idle |
| Acknowledgment p50 and p99 on the median machine, ms | 48, 109 | 50, 70 |

## Choices

- **The leader's protocol is unchanged.** A shard batch names its writer, and so does its result. The relay copies batches into ordinary `WriteRequest`s, and sorts the results by writer.
- **The relay forwards 3 ms before the deferred round.** That wait replaces the leader's: `publish_append` fell from 4.9 to 2.9 ms, and the median acknowledgment rose by about 3 ms, in separate runs.
  Rounds of other sites lag by the one-way delay, so some batches wait there again. A phase per site would save about 5 ms of those, and was not built.
- **One reply per request.** The relay keeps a mask of each request's shards, and answers when it is empty or after 10 ms. Counting results would drift for good after one lost result.
- **The nearest site, by round trip.** The first version trusted the gateway's `rack`, which on the test machines is only a label. One probe per 500 ms now visits the sites in turn.
  Rendezvous hashing divides a site's gateways, and a node that leads nothing is skipped: it is slow, catching up or stopping.
- **Commands stay direct.** A gap in a session channel costs the replay of its connections, and a frozen relay would add to the wait that matters most.

## What two paths break

One connection delivered a channel's attempts in order, and died with its process. Both facts were relied on, and both were found by reading, not by the simulator.

| Case | Rule now | Test |
|---|---|---|
| Publish 5 is refused. The writer learns that, and the shard forgets it. An old attempt then brings publish 7 of the same connection, which leaves a hole. | The shard logs the completed sequence at which it forgot a rejection, and refuses batches with a lower one. | `RefusedPublishOrderTest.shouldRefuseOvertakenBatchThatPredatesKnownRefusal` |
| A relay holds a publish while its gateway restarts and confirms a revocation. | A leader refuses relayed batches of a dead or earlier process, and answers a `WriteBarrier` only once it knows the sender's incarnation. | `WriteRelayTest` |

Keeping the last rejection for good needed no new format, but would soon have cost every batch a lookup and an allocation on three replicas. A mark in the leader's memory would not have survived two elections.

Each test fails without its rule. The wait for the incarnation has no test of its own.

Six in ten random seeds lower the limits, so that their gateways use relays. Seed 189 found that a relay with an erased disk answered before it knew the cluster version, and stopped.

## Failures

A gateway probes a relay that has answered nothing for 50 ms, and leaves it 50 ms later, or after two mean round trips if those are longer. Late results alone prove nothing, because a leader may be slow. So a frozen node stalls its relayed gateways' other shards for about 0.1 s.
A cut link between a sparse gateway and a leader delays no reading. Any other gateway takes a relay after its first timeout, within 1.7 s in `WriteRelayTest`, where the handover took 3.1 s. Connects and commands still wait for that handover.

## The window collapsed when others caused the queue

In a fifth of `grid`, one node that committed in 150 ms delayed all acknowledgments by seconds. In the whole, a site's reconnects made every commit take 160 ms, and the fleet never recovered:
a gateway got 630 publishes/s, completed 270, and its devices gave up after 3 s and reconnected. `InFlightLimit` took each long round trip for its own queue, and fell to a floor of 1 KB per shard.

1. A channel whose own last round trip shows no queue keeps its part of the upper bound.
2. A sparse gateway's limit always admits twice its rate of the last 20 s, at any round trip up to 1 s. A burst is five times that rate, so it still waits in the gateway.
   A bound on the waiting time would have passed the whole burst to the storage nodes, ahead of the commands.
3. The mean round trip is weighted by commits. The mean of the samples was that of the fast channels.
4. A connection's first publish no longer counts as a gap. Resends after CONNACK had looked like fast clients, which turns off the relay and the deferral in a storm. That was found by reading, and not reproduced.

One of three storage nodes got a round trip of 200 ms for 15 s, with demotion off and each gateway's bounds lowered to those of the whole `grid`. One run each, on a busy machine:

```sh
scripts/benchmark grid --scale 0.0024 --gateways 2 --devices-on-gateways --groups 1 --fault packet-delay --fault-duration 15 --env ONELOG_TUNING_METADATA_SLOW_NODES_MIN_DELAY=1h \
    --env ONELOG_TUNING_PUBLISH_MIN_IN_FLIGHT_BYTES_PER_NODE=48KiB --env ONELOG_TUNING_PUBLISH_IN_FLIGHT_BYTES_PER_NODE=192KiB
```

| | Worst second's acknowledgment p99 | Disconnects |
|---|---|---|
| Before | 10.2 s, and rising | 888 |
| With 1, 2 and 4 | 1.9 s | 38 |
| And 3 | 1.8 s, falling to 1.2 | 0 |

The burst of 2,000,000 readings was not run again with these rules. Dropping the unsent publishes of closed connections was not built: without a backlog it gains nothing, and wills and the order of a connection depend on them.
