# A lagging consumer reads from the leader when its site lacks a replica

**Problem.** In the [run at full size](2860-where-the-time-goes.md), all five groups fell behind before any fault, by 37 s after 75 s, on machines that were three quarters idle.
One of the site's three nodes was demoted. The other two forwarded its partitions, so each carried 1.5 times its Fetch traffic outward and another half inward.

**Method.** Nine storage machines in three sites 10 ms apart, five consumer machines in one site, and 200,000 readings/s from 54,000 devices. One node of the consumers' site is killed, and the consumers are then paused for 8 s.
One run per row, on the same machines, of which the hypervisor took up to 55%. A temporary log timed each Fetch.

| Design | Lag 24 s after the pause | Caught up after the load's end |
|---|---|---|
| Forwarding | 38 s, growing by half a second per second | Not within 40 s |
| Responses of 32 MiB, 16 disk reads at once | 28 s, growing likewise | Not within 40 s |
| **The leader as the preferred replica** | 12 s, nearly steady | 6 s |
| That, with responses of 16 MiB | 13 s, nearly steady | 6 s |

The rows are not fully comparable, because different nodes were demoted: a second one of the consumers' site in the first two, and one of another site in the last two.
That is partly an effect. With the consumers paused, the acknowledgment p99 fell from about 110 to 50 ms, so their traffic is what raises a node's round trip, and a demotion then moved it onto the next node.

**Wrong guesses.**

- *The pacing of reads.* The limit of the busy nodes was 136 to 2,057 MB/s at the end of the runs, above their use.
- *Serial waits in the node.* A cycle of 225 ms for 10 MB had 72 ms in the node, of which 35 to 70 were the query to the slowest leader. The rest was the transfer, so reading ahead could gain a factor of 1.5 at most.
- *Small responses.* Larger ones gained nothing, and 8 MiB stays.

The remaining node sent 370 MB/s and received 240 without other load. Plain TCP from an idle machine of the earlier cluster reached 490 to 660. So the forwarding node was near the network's limit, and only spreading the traffic helps.

**Choice.** A forwarded partition with over 5,000 unread records names its leader as the preferred replica (KIP-392). That leader serves it for as long as the site has no serving in-sync replica, which both derive from the metadata.
The records stay in the response, so a client that ignores the field still advances. Producers, and consumers that keep up, stay in their site.

**A mistake.** I had checked how clients enter a preferred replica, and not how they leave it. librdkafka 2.0.2 leaves only when the named leader changes, and a stand-in does not change. After a plain hand-over
it got nothing for over 70 s, which an independent check found. Only Fetch 13 and later is redirected now. Java and librdkafka 2.14.1 recover at once; the versions between were not tried.

**Cost.** If the leader's site goes silent while a consumer reads from it, those partitions wait for the client's request timeout. That takes two faults, and a consumer that was already behind.

**What remained.** The lag never fell below 8 s, which was [a bug of its own](2863-readers-stuck-behind-the-cache.md). It rose above that in the partitions of one node, whose machine lost 3.2 to 3.5 of 8 cores without being demoted.
A consumer could be sent away from such a node too, but that would expose it to a silent site without a first fault.
