# A command's two commits overlap

**Problem (T23).** A command waited for its record's commit, and then for its inbox entry's. Across three sites each takes 12 to 20 ms. [Entry 2803](2803-hops-of-a-command.md) left that open.

## Options

| Design | Verdict |
|---|---|
| Send a QoS 1 command before its entry commits | Built as a bound, and rejected. No leader can know that it still leads without a round trip, so a deposed one sends what its successor then reports as `expired` or `no_subscriber`. If the gateway is lost too, as with a site, no replay repairs that. It cannot serve QoS 2. |
| The same, with a packet id that a new leader derives | Not built. The id depends on the order in which several stream shards answer, and the deposed leader remains. |
| Route the uncommitted record, and move the cursor | Not built. Subscription starts, backlog cursors and the ranges of outcomes all begin at cursors, and a truncation would have to undo each. |
| Flush the session shard at once | Not built. A prompt flush waits at most 1.25 ms, and the commit remains. |
| **Reserve the inbox entry, and leave the cursor** | Chosen. It is as fast as the first, also at QoS 2. |

A reservation logs the session, the sequence, and the record's offset and epoch. Its commit fixes the packet id and proves the leadership after the append.
Whether the entry is sent then follows from two committed logs, so that decision needs no commit. [Routing](../docs/internals/routing.md#reserved-entries) has the rules. It needs cluster version 5.

## Measurements

In d90f7f39, `COMMAND_DESIGN` selects the design. `fleet --devices 10000 --sites 3 --groups 1 --warmup 20 --duration 10` ran in turns, on four cores of a shared machine, which sets the p99s. These runs' audits were clean.

| | Command p50, ms | p99 | `delivery_commit` mean, ms | Cores without the JIT compiler | Entries/s |
|---|---|---|---|---|---|
| In series | 39.7, 37.6, 44.8 | 220, 197, 86 | 12.4, 13.6, 14.4 | 1.09, 1.24, 1.20 | 4,800 to 5,200 |
| **Reserved** | 25.5, 26.2, 29.4 | 201, 49, 67 | 1.3, 1.2, 1.4 | 1.20, 1.24, 1.21 | 5,700 to 6,000 |
| Sent uncommitted, two runs | 26.8, 28.3 | 47, 57 | 2.9, 3.3 | 1.15, 1.08 | 5,400 to 5,500 |

The first two runs of the upper rows used 44809ab2, whose third design stopped the nodes: it read a payload that it then sent from the cache.

**In one site**, `dense --devices 10000 --rate 10000 --groups 0 --warmup 25 --duration 8` had a p50 of 11.7 and 8.0 ms in series, and 9.5 and 7.0 reserved, on 1.28 and 1.30 cores against 1.29 and 1.33.
It has the 2,000 commands/s of the whole `dense`, which was not run.

**At full size**, `fleet` in three sites ran once each on the parent and on 536409f4, with clean audits:

| | Command p50, ms | p99 | p99.9 | Outcome p99 | Cores |
|---|---|---|---|---|---|
| In series | 42.8 | 73.7 | 101 | 239 | 18.5 |
| Reserved | 28.0 | 61.4 | 134 | 222 | 19.0 |

Of 180,000 commands, 176,267 used their reservation, and 386 reservations were canceled. The second run's consumers fell 26 s behind, with 49% steal time on one of their machines; the cause was not isolated.

## What the first sketch lacked

Each has a test in `EntryReservationTest` that fails without its guard.

| Case | Guard |
|---|---|
| A new stream leader writes another record with the same key at that offset | The epoch is compared, and not the topic. |
| A canceled entry is passed, and the cancellation is lost. The gateway's position then says that it was delivered. | Nothing is sent until the cancellation commits. |
| A retained scan starts below the reserved record, and sends an older message after it | A SUBSCRIBE cancels the leader's own reservations, and waits for inherited ones. |
| The session ends, and the record is truncated | The outcome waits in the reservation. |
| No record ever takes the truncated one's offset | A barrier in a later epoch cancels it. |
| An earlier record got no reservation | It cancels the later ones of its session. |

The random test there passed 3,000 seeds. Simulator seeds 0 to 259 passed with 21,547 confirmed and 431 canceled reservations. Real processes had clean audits of commands and outcomes when a leader was killed or stopped, at 20 to 100% QoS 2.

## Limits

- Commands in bulk rounds, as in `grid`, gain nothing: both commits wait for the same 20 ms rounds, so an earlier notice would only add work.
- Concentrators, broadcasts, transactions and streams without outcomes keep both commits in series.
- A poll is not live from a SUBSCRIBE's barrier until its next record, which therefore gets no reservation.
- An inherited reservation holds its session's later entries and SUBSCRIBEs while its stream shard is unavailable.
