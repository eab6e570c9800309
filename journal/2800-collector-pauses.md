# Collector pauses with many sessions

**Problem.** At a tenth of `grid`, young collections took 45 ms on average and up to 540 ms. Creating ten million sessions caused 397 needless elections ([2560](2560-grid-workload.md)).

**Cause.** The phases of one pause showed 45 ms of CPU for scanning 25,000 cards, and 29 ms for copying. Two kinds of stores dirtied those cards:

- A new session went into three hash tables of references, at random positions. Each such card holds 128 references, and is scanned again until the session is promoted.
- A command stored an `InboxEntry` in an old `Inbox`, and its session in a table of sessions with unread messages, on three replicas.

The subscription index of a loop also rehashed all of its entries in one task.

## Changes

1. Sessions and index entries lie in dense paged arrays. The hash tables hold slot numbers, in segments that grow separately. The leader's attachments and receivers are arrays by slot, and unread messages a bit set.
   A snapshot, a listing and a count of subscriptions iterate over the slots, and no longer copy all sessions first.
2. An inbox holds primitive values, so a command stores no reference in an old object on a follower.
3. `-XX:MaxTenuringThreshold=1`.

The machine was shared and often saturated, so CPU time and counts are the reliable columns. Each row is one run of three nodes on six cores:

```sh
scripts/benchmark grid --devices 17000 --offline-devices 700000 --rate 5000 --command-rate 12500 --groups 1
```

| Build | Offline sessions | Pauses | CPU in pauses, s | Scanned cards | Sum of pauses per node, s | Longest, ms |
|---|---|---|---|---|---|---|
| Before, two runs | 700,000 | 662, 720 | 29.5, 32.4 | 12.2 and 13.4 million | 5.5 to 6.3 | 125, 112 |
| 1, and 2 for a sole entry | 700,000 | 382 | 11.3 | 2.0 million | 2.9 | 145 |
| Before, `-Xms1500m -Xmx3g` | 500,000 | 412 | 19.9 | | 5.3 | 144 |
| 1 and 2, with those options, on cores that were twice as busy | 500,000 | 413 | 12.6 | | 5.9 | 268 |
| And 3, without class unloading | 500,000 | 266 | 6.8 | | 2.8 | 103 |

**The collector works a third as much, but these runs show no shorter longest pause.** G1 answers cheaper pauses with a larger young generation, and its threads waited for cores.

A single thread that applied operations to 12 shards of one loop, with 2,500,000 sessions and the node's JVM options, isolates the state. Two runs each, alternating:

| | Before | 1 to 3 |
|---|---|---|
| The longest CPU time for 64 new sessions, which includes a rehash, ms | 185, 159 | 7, 11 |
| Mean pause while creating them without garbage, ms | 346, 298 | 189, 123 |
| Mean pause during commands to 5% of them, with 6 KB of garbage each, ms | 17.4, 12.7 | 1.8, 3.3 |
| Heap per session, bytes | 560 | 525 |

## Other collectors

One run each, as in the last row of the first table:

| | Longest safepoint, ms | Resident, GiB | Verdict |
|---|---|---|---|
| G1 | 103 | 6.0 | Stays |
| ZGC | 68, typically under 1 | 9.2 | It fills its heap, and has no compressed references, which the memory budgets assume. |
| Generational Shenandoah | 23 | 10.8 | It also fills its heap, and took 9% more CPU in [an earlier comparison](59-jvm-and-codecs.md). |

The noise hid any difference in CPU or latency. Class unloading stays on, because G1 frees obsolete compiled code only with it.

## What remains

- **Ten million sessions were not run again on three nodes**, so it is not shown that the needless elections are gone.
- A session is still nine objects, and copying new ones is now most of a pause. The floor is no pause at all, with rows of primitive values. About 60 files use `Session` by identity.
- Snapshots are not streamed. One waits in memory for its commit, at a fifth of its shard's heap.
- Without `-Xmx`, a heap with about 500 MB of live data marks continuously, because it grows only to 1.7 times that.
