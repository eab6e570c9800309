# Session frames and heartbeats share the packets of the write relay

**Problem.** In [the whole `grid`](2862-whole-grid.md), storage machines were saturated by packets. This is the budget of one of 30 storage nodes with 864 gateways, in both directions.
It is counted from the code, with one TCP acknowledgment for each frame that nothing answers at once.

| Kind | Per pair and second | Per node and second |
|---|---|---|
| 4.8 commands, and their reports | 19 | 16,600 |
| Channel heartbeats, and the replies of four loops | 3 to 5 | 2,600 to 4,300 |
| Pings, while a pair has no other traffic | up to 8 | up to 6,900 |
| Heartbeats to a voter; with the leader's answers | 10; 15 | 8,600; 13,000, on three nodes |
| Clock requests to a voter | 6 | 5,200, on three nodes |
| The write relay, for 29 gateways | 124 or more | 3,600 |

## Options

| Option | Verdict |
|---|---|
| Longer heartbeat and ping intervals | They are a fifth of the packets, and failure detection depends on them. |
| Hold or relay only the reports | At most half, and [holding gains 15%](2804-pacing-congested-channels.md). |
| Relay at once | A command then costs two packets. The relay must wait for packets that leave anyway. |
| Relay in the session channel | Each change of path needs resends or a replay. Privileges and incarnations need rules of their own, as [writes](2820-write-relay.md) did. Pings and voters' heartbeats stay. |
| **A second path for a connection's own frames** | Chosen |

Only the last was built. [The transport page](../docs/internals/transport.md#forwarded-frames) has its rules. Their reasons:

- **Positions count the bytes of the direct connection.** The order of a lane, the report of a loss, the key's privilege and the end of a process then need no new rule. A relay keeps no state.
- **The relay is that of the gateway's writes**, because its packets exist already, and `RelayClient` leaves a frozen one within 0.1 s. A gateway without a write relay stays direct.
- **The timeout follows the node's mean round trip.** A fixed one would return all traffic to the direct path just when the network is congested. Its cap of 600 ms keeps a gateway's heartbeat within the failure timeout.
- **After a timeout, forwarded frames are no sign of life** until the connection itself delivers. Otherwise one side of a cut link would notice it 3 s late.
- **The storage node decides**, since only it sees the sum. With few peers, frames fill as the load rises, so the signal needs both a rate and a count of peers.
  The count of 256 is a judgment: it keeps `fleet`'s reconnects, which are limited by windows, on the shorter round trip.
- **Clock requests stay direct**, because unequal delays would bias them. So do metadata updates with a change, which carry elections.

## Measurements

A fifth of `grid` on separate machines, with 189 gateways, nine storage nodes, a frozen site, and `min_peer_count` lowered to 64. One run each, which froze different sites. Both audits were clean.

| | 6f6be70f | Forwarded |
|---|---|---|
| Packets/s of a storage machine before the fault: mean, range | 37,200, 30,900-41,700 | 28,000, 24,900-35,800 |
| Command p50 and p99 before the fault, ms | 63, 100 | 69, 114 |
| Longest wait of a command in the other sites, and in the lost one, s | 1.48, 5.27 | 1.44, 5.22 |
| Broker cores | 31.6 | 31.9 |

By the budget above, sessions caused about 12,000 of those packets. **So the machine's total fell by only a quarter.** The rest is between storage nodes, with consumers, and of the write relay.

On four shared and nearly saturated cores, with six storage nodes and six gateways, alternately and on one build. The counts are the kernel's, per socket, from `ss -ti`.

```sh
scripts/benchmark grid --scale 0.002 --nodes 6 --gateways 6 --devices-on-gateways --groups 1 --ramp 8 --warmup 24 --duration 18 \
    --env ONELOG_TUNING_TRANSPORT_FORWARDING_MIN_PEER_COUNT=2 --env ONELOG_TUNING_TRANSPORT_FORWARDING_MIN_PACKETS_PER_SECOND=10
```

| Packets/s, runs 1 to 3 | Direct, without the two settings | Forwarded |
|---|---|---|
| The median pair of a gateway and a storage node; half of those nodes vote | 99, 84, 117 | 7, 15, 7 |
| A storage node with all gateways | 723, 661, 796 | 219, 320, 213 |
| A storage node with the other five | 6,406, 6,214, 5,654 | 6,236, 5,960, 6,378 |

The direct runs had twice the packets that the budget predicts, and longer stalls. Those may have made gateways leave their write relay, so the ratio is an upper bound, and the latencies and CPU times are not reported.
A comparison on a quiet machine gave no figures, because its sampling script outlasted the runs. **The whole `grid` has not run with this change.**

## What is left

A pair of storage nodes exchanged over 1,000 packets a second in those runs, and the whole `grid` has 29 such peers per node. That is the likely next limit.

**Tests.** `FrameForwardingTest` has a frozen, crashed and cut relay, a restarted gateway, privileges, bad input, and 40 random schedules that check the order. `ForwardedSessionTest` freezes each node under commands.
Random seeds that use write relays also forward: 54 of seeds 40 to 159 did, and 50 had timeouts.
