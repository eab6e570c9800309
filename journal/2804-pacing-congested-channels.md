# Session channels are paced while they are congested

**Problem.** In the whole `grid`, 864 gateways and 24 storage nodes form 20,736 pairs, so nearly every request and event is a packet. After the loss of a site, a storage node sent 55,000 frames a second,
its network was saturated, and commits took 160 ms, while its loops were 25 to 40% busy.

| Option | Verdict |
|---|---|
| Hold acknowledgments for 250 ms instead of 50 | A pair has 6 commands a second, so by calculation that saves 15% of the packets. Outcomes would miss their gate, and a storm gains nothing. |
| Relay the channels, as [writes](2820-write-relay.md) are | The only design that helps the steady state, by about four times. A change of path needs resends and reordering, or else the replay of every connection. Not built. |
| Pace above a fixed rate of frames | That rate is a property of the network, and would delay commands on a faster one. |
| **Pace while round trips are inflated** | Chosen |

A gateway compares each heartbeat's round trip with the least one to that node. If the median over at least six nodes exceeds it by 50 ms for two seconds, both ends send small batches only at multiples of 50 ms.
All loops use the same multiples, so their frames can share a packet. Ten quiet seconds end it. With fewer nodes, frames are large anyway, and pacing would only slow a wide subscriber.

In `ChannelPacingTest`, 1,000 QoS 2 commands in a second to devices of eight nodes take 3,061 frames, and 417 when paced. With three nodes the same delay changes nothing: 2,740 and 2,729.
**It was not measured by itself on real machines.** Random seeds 400 to 439 passed in a build that always paces.

**Cost.** While paced, a command waits 25 ms more on average. A connect's round trip grows by up to 100 ms, and connects are limited by a window, so a storm that the network could have carried ends later.
The first version of the test showed that: it used connects, and they did not finish within its second.
