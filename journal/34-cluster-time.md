# Cluster time

## The problem

In 0.1.0 each decision read the wall clock of whichever node made it. A step of 6 hours on one node for 10 s lost 157
sessions, dropped 2,450 acknowledged commands and deleted 833,019 fresh readings. A step back gave producers a fatal
InvalidTimestamp. Reading the code added a case: a node that booted with its clock outside its certificate's validity
refused to start, and would have refused its peers.

The tests missed it for three reasons. The simulator stepped clocks by at most 30 s, while its sessions lasted a day and
its messages had no expiry. No checker compared a timestamp or a deletion with the true time. The fault tests had no clock fault.

## Options

None but the last was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| The controller's leader distributes its time | One clock decides again. Having it poll the others still leaves no time without a leader, and none for the TLS handshakes that precede an election. |
| Commit the time through Raft | An fsync per tick, and the same dependence on a leader |
| Each node ignores steps and counts from its boot | Cannot handle a clock that is wrong at boot, and never follows a correction |
| Measure every lifetime in running time | Right for groups and producers, and used there. MQTT's expiries, Kafka's timestamps and certificates are defined in real time. |
| Every node votes | A hundred gateway processes may share one host's clock |
| **Every node polls the voters and takes the median of a majority** | Chosen. It has no leader and no log. |

## Design

One number cannot serve all callers, because the safe error differs. `ClusterClock` therefore offers an estimate for
timestamps, an earliest and a latest bound for refusals, an agreed time that stops without a majority, and an agreed
uptime. Each is one volatile read and one read of the monotonic clock.

- A sample is an interval, from the request to the response. The offset moves only when it falls outside the majority's
  interval, so delays and pauses cause no jitter. Of two agreeing clocks, neither can drag the time alone.
- A step needs 6 s of the same majority, twice the life of a sample. Otherwise a clock that was wrong just before its node
  paused, and another that is wrong just after, form a majority although only one was ever wrong.
- A node that boots takes a peer's cluster time before it looks at wall clocks. That covers a wrong clock at boot while
  a third node is down.
- An agreement expires by itself after 1 s, so a paused loop cannot delete by a time that nobody has confirmed.
- Wills and session expiry had one queue. They now have two, because only expiry may pause. A delay of 0 consults no clock.
- TLS needs the time and the time needs TLS. A node without bounds accepts its peers' dates provisionally, and closes the
  connection once cluster time shows that the certificate had expired.

The hard case is a restart of every node with one absent and one clock wrong. Clocks that show T and T + D fit two
histories: a short outage with one clock ahead, or a long one with one clock behind. Always taking the later clock
never expires anything early, but one segment stamped 40 days ahead blocks its shard's retention for 40 days. Always taking the
clock nearest to the saved time is wrong whenever a clock loses less than the outage lasted. The rule in docs/time.md
combines them, and deletes nothing in this state.

## What failed

Agreed uptime was first the agreed time minus the sum of the steps. With a monotonic clock at 10 times the true rate it
ran ahead, because each poll kept the second that the agreement had been extrapolated.
`shouldBoundErrorOfWrongClockRate` caught it. Uptime now adds only the intervals between two consecutive agreements.

A step first went to the nearest edge of the majority's interval. For a node that boots with its clock ahead, that is the
upper edge, which includes the time for which the request waited for a connection. A step now goes to the lower edge.

## Tests

| Test | On the old behavior |
|---|---|
| `scripts/fault-test --kinds CLOCK_STEP`, which `WrongClockIT` runs with TLS: a node boots 800 days wrong, steps to 40 days wrong the other way, and a second node is killed | 678c74c, without TLS: 18,919 violations, starting with readings stamped 800 days early |
| The simulator's `TimeChecker`, with `ExpiryProbe` (sessions and messages of 12 s), retention of 15 s, steps of 1 s to 4,000 days and rates of 0.1 to 10 | With `ClusterClock` changed to return the host's clock, 15 of 100 seeds fail on what clients see. With the timestamp check off too, 5 still fail: 2 on early message expiry and 3 on INVALID_TIMESTAMP. Unchanged, 560 seeds passed; 6 of them reached a state without evidence for the right time. |
| `ClockStepTest`: the same checkers, with a step of 40 days on each node in turn | Not run |
| `ClockSynchronizerTest`: each role, boot, holdover, rates, joint corrections, days of downtime | The class is new |

The simulator's wrong rate applies to the wall clock and to the monotonic clock behind cluster time, but not to timers.

## Cost

A read of cluster time took 31 to 34 ns, and `System.currentTimeMillis` 30 to 35 ns (four alternating loops of 20 million calls,
on a busy machine). `scripts/benchmark dense --rate 3000 --sequence all` had a clean audit: 329,972 readings and 219,956 commands,
and all 48,356 disconnected sessions resumed.

Each node sends 2 requests a second to each source: 600 a second for 100 gateways (reasoned). A node with a disk syncs 16 bytes
once a minute. No write, connect or delivery waits for agreement, except that a JWT login gets a retriable refusal until
its node has heard from one other node. A cluster whose voters' clocks are all more than 2 s apart now stops retention by age, with an alarm.
