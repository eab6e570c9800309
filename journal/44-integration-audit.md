# 44: Checking the fixes together

[Entries 32](32-disk-verification.md) to [43](43-delayed-closed-connect.md) describe fixes for data loss and for inputs that stop
a cluster. Each passed its own tests and a few hundred seeds. This entry records what only larger runs of the combined code showed,
and what the fixes cost together.

## A few hundred seeds prove little

| Commit | New seeds | Failed | What they were |
|---|---|---|---|
| 0c098d5 | 4,800 | 12 | Retention on a leader that had just lost the controller; "earliest" answered during a replay; two clocks wrong in succession; nodes that did not become ready; three that their checkers misjudged |
| de15630 | 8,000 | 7 | Three scans that ended early because a node now withholds an unconfirmed high watermark; three repetitions after a subscription during an outage; a refusal caused by a due will |
| ac4a76c | 12,000 | 2 | An offset commit acknowledged for a deleted stream, after which retention deleted unread records; a subscriber that a broadcast's notification skipped |
| 0c75235 | 5,000 | 0 | A further 1,000 did not finish in the time allowed |
| e741260 | 15,000 | 0 | |

The two bugs at ac4a76c each appeared once in 12,000 seeds, so 15,000 clean ones do not rule out another of that rarity.

## Four system tests failed only in the full suite

- In `KafkaWithoutQuorumIT`, kcat stopped reading for 60 s although a second node had returned. We infer that the survivor had redirected
  it to the node that stayed down, where librdkafka waits for its periodic metadata refresh; no client log was kept. A redirect now skips a
  voter that refuses connections. The price is that a firewall which rejects packets, instead of dropping them, prevents the redirect.
- `FaultScheduleIT` waited for `kcat -e` to exit on a sole survivor, which no longer reports an end of the log. We kept the new
  behaviour, because a former follower cannot know the end. The scan must still contain every committed command, and now fails if
  kcat does exit.
- `ConsoleIT` deleted a user while an earlier case had left a node dead, which is now reported as pending. It restarts the node.
- `PipelinedPublishIT` stored 98 of 100 messages on a loaded machine. [Entry 43](43-delayed-closed-connect.md) removed the refusals that
  had no newer connection as their reason. That cause was inferred and not observed. The test's 100 connections share a client id, so
  one that a later connection overtakes by more than 250 ms is still dropped. The test failed once more after that fix, over WebSocket.
  [Entry 46](46-overlapping-connects.md) traces that. The test requires every message, of sequential and of overlapping connections.

## Cost in CPU

678c74c and e17e0b6 alternated on an otherwise idle 32-vCPU machine, each with its own generator. The runs had 32 s of warm-up and 12 s of
measurement, so they are too short to be reported as results.

| Workload | Commit | Cores | Acknowledgment p99, ms | Steal, % |
|---|---|---|---|---|
| `dense`, 100,000/s | 678c74c | 5.62, 4.84, 5.03 | 13.1, 11.5, 12.2 | 0.4, 0, 0 |
| | e17e0b6 | 5.88, 5.04, 5.42 | 23.7, 12.1, 14.0 | 11.2, 0, 0.1 |
| `stream`, 200,000/s | 678c74c | 2.18, 1.98, 1.91 | 19.6, 13.3, 12.7 | 3.6, 0, 0 |
| | e17e0b6 | 1.99, 2.02, 1.95 | 13.2, 14.3, 14.4 | 0, 0, 0 |

`dense` costs 4% to 8% more in each pair, nearly all of it user time. `stream` is unchanged, so the 13% of [entry 41](41-client-limits.md)
came from its loaded machine. The same comparison at a802756, with the loop budget, disk vouching and client fences, gave 5.25, 4.71 and 4.89 cores against
5.07, 5.13 and 4.87. The fixes were not measured one by one, since each is below this noise.

In those earlier runs a reading of 678c74c took 7 µs of user and 21 µs of system time in the gateways, 9 and 4.5 µs in the main loops, 4 µs in the
write-ahead log, 1.5 µs in the segment writers and 1.4 µs in the compiler.

## Cost in availability

On three 4-core machines at 20,000 readings/s, all nodes lost power and only two were started, 4 s later. Acknowledgments resumed about
20 s after the loss, in both attempts; 5 s of that is the new wait for the third node. A step of 6 hours in one node's real clock was
logged as skew, and the audit stayed clean.

| Situation | Before | Now |
|---|---|---|
| Two of three nodes start after a planned stop of all, or after stops in sequence | They serve | They wait for the third, or for `accept-loss` |
| `kcat -e` on a sole survivor | It exits, perhaps early | It waits for a quorum |
| A user is deleted while a storage node is stopped | Success | Stored, and reported as pending |
| No majority of clocks agrees | Deletion continues | Deletion by age and session expiry pause |

## First use of memory

With only `-Xmx2g`, `large-record` and `byte-flood` at ten times their size caused about 130 shard elections in three runs on 8-vCPU
virtual machines. We suspected garbage collection, but in repetitions with a log no pause exceeded 120 ms; those had no election either. The worst second's command p99 in them was:

| | Growing heap | `-Xms2g -XX:+AlwaysPreTouch` |
|---|---|---|
| `large-record` | 872 ms | 206 ms |
| `compressed-batches` | 1,286 ms | 305 ms |
| `byte-flood` | 901, 422 ms | 387, 356 ms |

So the loops probably stall in page faults when they allocate in new regions. Each cell is a different machine. The launcher still does not
touch the whole heap, because that would lengthen every restart; [the manual](../docs/reference/limits.md) recommends it. `byte-flood` has a second cause, which
we did not trace: gateway cycles reached 579 ms, and commands have no priority in the write-ahead log.
[Entry 47](47-flood-pacing.md) traces both causes and changes the launcher.
