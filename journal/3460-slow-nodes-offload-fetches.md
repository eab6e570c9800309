# A node that cannot send its share can pass partitions to its neighbors

**It is off by default** (`offloads_partitions`), because [the one comparison at full size](#at-full-size) showed no gain.

**Problem.** At full size, one machine of the consumers' site sent 130 MB/s where its third of five groups needs 150. Its neighbors could send 550, and all groups fell 27 s behind.
With one replica per site, a neighbor can serve its partitions only by forwarding.

## Options

| Option | Result |
|---|---|
| Name the leader as the preferred replica | Built and [removed](3062-site-ports-do-not-redirect.md) earlier: a client may not reach another site. |
| Demote the node | Rejected on paper. It also gives up the 130 MB/s that it can send, and its leaderships. |
| Each node answers Metadata by its own opinion | Rejected on paper. Clients ask any node, and would move back and forth. |
| A weight per node, with shards selected by hash | Rejected on paper. It also moves the producers of idle topics, and those without idempotence can reorder in a move. |
| **A list of shards and targets per node, in the metadata** | Chosen. Clients see a change of leader within an epoch, as they do at a demotion. It needs cluster version 5. |

A node never offloads a shard that it leads, because the target would read it from this node once per group. Shards without a local replica go first.

## The signal

Lag does not tell a slow node from a slow consumer, and the busy share of a connection depends on the client's processing time. The node samples `TCP_INFO` every 23 ms instead, and takes the median over connections of
the time for which a response is in flight. A consumer that does not read has nothing in flight. A distant or scanning one is slow on all nodes, so no node finds a target.

**A mistake.** The first version had one threshold, 100 ms. Beside five scanners at full size, a node at 101 to 115 ms gave 11 partitions to neighbors that were hardly faster, for nothing but traffic between sites.
A node now offloads from 150 ms on, and only to nodes below 70.

Nothing made a client leave a stand-in that still served its site, so it stayed until its next periodic refresh. A moved partition now gets `NOT_LEADER_OR_FOLLOWER` once every 2 s per connection.
That also brings consumers back at once when a node returns in sync.

## Measurements

Nine storage nodes in three sites shared four cores and loopback, with no delay between sites. `tc` (htb) limited the site ports of the consumers' three nodes to 550, 130 and 550 Mbit/s, and each node's share was 160.

```sh
scripts/scale steady --sites 3 --storage-hosts 127.0.0.1,... --gateways 1 --workload dense --zipf-exponent 0 --devices 2000 --rate 3000 --payload-bytes 4000 --ramp 5 --warmup 25 --duration 30
```

| Build | Publish to consumer, p99 | |
|---|---|---|
| 6f6be70f | 22.7, 21.2, 20.2 s, and growing | |
| One threshold, alternating with those | 0.31, 0.17, 0.24 s | The first run measured 50 s. The lag peaked near 4 s in the warm-up. |
| Two thresholds, on a host with a load average of 60 | **4.4, 4.0**, 0.16 s | In the first two, a neighbor was demoted for its loop delay. |

All audits were clean. In the two bad runs the slow node got its partitions back, and half of the demoted node's, and needed over 10 s to recover. The shards of a lost target now go to the other neighbor,
which only a unit test has checked. The half share still arrives, and leaves in steps.

With one node killed and the others at 550 and 200 Mbit/s, one run each: the lag was 17 s and growing before, and 0.1 s within 14 s afterwards. Those runs ended without an audit.

Other clients, at a third of that rate, in a run with three moves and no return:

| Client | Longest lag, then | Gaps, duplicates |
|---|---|---|
| librdkafka 2.0.2 and 2.14.1 | 2.2 and 1.8 s, then 0.2 | none |
| Sarama 1.22.1 | 5.8 s, then 0.2 | none |
| KafkaJS | 13 s, then 2.1 | 3 rewinds to a committed offset, since it joins its group again at a change of leader |

Only Java was run through a return. franz-go was not run: the machine has no Go module proxy.

## At full size

`fleet` with five groups, and one machine of their site capped near 130 MB/s. One run each, with different steal time:

| Build | Publish to consumer, p99 | Command p99 | Steal on the capped machine in the warm-up |
|---|---|---|---|
| 6f6be70f | 3.1 s | 162 ms | 0.3 to 2.9 cores |
| With offloads (7efa3836) | **6.0 s** | 102 ms | 1.8 to 3.7 cores |

**The emulation was wrong in one respect:** it limited only the site ports. A cap on the machine also delays its heartbeats, so in both runs the node was demoted three times. Idle, it was restored after 12 to 24 s,
got its whole share, and was demoted again within 6 to 12 s. An offload needs 4 s for its first step, and a demotion erases it. While the node was demoted, one busy neighbor also gave six partitions to the other.

[The next attempt](3464-offload-outlasts-demotion.md) keeps the offload across a demotion, and emulates a cap on all of a node's ports.

## A missing node

[The gain of the redirect](2861-lagging-consumers-read-from-leaders.md) was measured with one node left of three. With two left, forwarding keeps up: at full size and without this change, four groups had a p99 of about 137 ms beside a demoted node.
The fifth was 26 s behind, on a machine that lost 1.4 of its 4 cores. One node alone is bound by its network, and no safe cure was found, since no client may be sent to another site.

Two limits of forwarding were raised by arithmetic, and not measured by themselves. A Fetch's bytes are divided among the leaders by their partitions instead of equally, and a forwarded Fetch may exceed its equal share of 16 MiB
while little is in flight. Before, 20 to 30 attempts got 530 to 800 KB each, which is two partitions' records of a cycle of 225 ms.

## Open

- Each group's reads are forwarded separately. A shared cache would divide the traffic between sites by the number of groups.
- Forwarded responses are still copied on the main loop, and share the bulk lane with catch-up.
