# Shards are balanced by traffic and bytes

**Problem.** The planner counted replicas and leaders. With Zipf traffic over 48 shards and three nodes, one node led over 1.6 times the traffic of another, and a small disk got as many replicas as a large one.

| Option | Result |
|---|---|
| Plan from the live reports | Not built. `onelog node wait` runs the planner on any node's image, and could no longer tell whether moves are due. Changing inputs also void the proof that balancing ends. |
| Keep the counts, and swap hot shards for cold ones | Not built. It cannot fill unequal disks, or give a very hot shard a node of its own. |
| Replicate a profile, and plan from the image | Chosen. In `ProfileBalancerTest` the 1.6 falls below 1.1, and a disk of half the size gets about half the bytes. |

Hysteresis has two parts. A profile is averaged over 10 minutes, and replaces the recorded one only if a tenth of the traffic or bytes has shifted; even growth and a quiet night change nothing.
Within one profile, each move lowers the sum of the squared loads, and needs a difference of 5% beyond the shard's own weight. Noise of 10% per shard moves nothing.

Small, quiet streams stay balanced by counts, because they have no signal yet and may grow. So do the sessions, whose cost is memory.

On four real nodes with a profile interval of 15 s, three shards of one leader each got about 1 MB/s. Two of them moved to other leaders and replicas, and nothing moved in the next 30 s.

**Not measured.** The gain in latency or capacity. **Remains.** Reads, unequal processors and the shards of one loop are not weighed.
