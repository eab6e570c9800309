# The controller keeps a copy of the timeline

**Problem.** The sum of all clock steps was only in each node's `agreed-time`. If every node lost that file after a step forward, all ages jumped, and retention deleted early.

| Option | Result |
|---|---|
| Derive it from the entries' append times | Not built. Recovery reads no segment, and the entries have no downtimes. |
| Follow every change of the controller's copy | Not built. A node that has yet to see the step would apply its offset to the old time. |
| **Read the copy once, at registration, on a node that knows no timeline** | Chosen. A node leads nothing before it has registered. |

A source saves a timeline once most sources have it. If all nodes lose the file, the outage that follows counts by the wall clocks.

**Three wrong ages** that the simulator found meanwhile, each with a test in `ElapsedTimeTrackerTest`:

| Error | Cause | Rule now |
|---|---|---|
| +420 s | Voters on empty directories took a pending step for elapsed time, and running nodes adopted that. | A node without a timeline offers no evidence. If no source has one, the other hosts' monotonic clocks decide. |
| -31 s | The monotonic clock of a source that had missed a step was ignored. | Only a missed downtime invalidates it. |
| -12.5 s | The wall clocks limited a single monotonic clock, although they had stepped back. | They limit it only if they do not precede the last agreement. |

A step back while every host reboots remains undecidable, and ages then omit the outage.

**Checker.** The focused scenario `lost-timeline`. Its seeds 11, 23, 35, 47 and 59 failed when the copy was ignored.

**Size.** 116 lines of production code added and 9 deleted.
