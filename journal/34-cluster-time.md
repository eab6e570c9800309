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
clock nearest to the saved time is wrong whenever a clock loses less than the outage lasted. The rule in docs/operations/time.md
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

## Independent review

Three real nodes ran under libfaketime. In each row, six offline sessions had 12 commands from `mosquitto_pub` and kcat, and six
readings were checked for their timestamps. Sessions and commands expired after 90 s.

| Variation | Before the review | After |
|---|---|---|
| One clock alternates between +40 and -40 days every second, then stays at +6 hours for 10 s | 12 of 12, true timestamps | The same |
| One clock at +6 hours and another at -6 hours | 12 of 12, true timestamps, both alarms | The same |
| One node killed and another at +40 days | 12 of 12, true timestamps, both alarms | The same |
| All killed for 100 s; two restart, one with the time at which it stopped; then the third | **0 of 12**, timestamps 99 s early | 12 of 12, true timestamps |

The last row is a host without a battery that restores its saved clock, and the preference for a short outage chose exactly that clock.

- The nodes now prefer a *continuous* clock: one that equals the saved agreed time plus the monotonic time since then. The monotonic
  clock outlasts a process, so this decides every restart without a reboot. Otherwise they take the later clock, which loses nothing. The price is the
  delayed retention described above, after reboots only. A rebooted clock that is behind by exactly its previous uptime passes as continuous;
  a new test met that by accident, because the simulator starts at an uptime of one hour.
- Logging each shard's offsets with unverified timestamps, to age them from the next agreement, was written and dropped untested. It needed a new
  stored record and protected only retention, not message expiry.
- Until its first agreement a node keeps its earliest and latest clock readings. Before, a silent peer left it to its own wrong clock after 3 s, and
  two clocks that were wrong one after the other left the true time outside its bounds. Seeds 6001688, 6003210, 6004580 and 6004770 of
  0c098d5 showed the second, and pass with this change applied to that commit.
- Under a clock that is ahead, a delayed will was stamped by one clock and judged by the other, so it was late by their difference. It now uses the
  earliest time for both, and `DisconnectTimes` logs the true time of each disconnect at the first agreement.

Eight new cases of `ClockSynchronizerTest` and three of `UnsynchronizedClockTest` failed before these changes. A simulated power loss now resets the
monotonic clock. Half of the seeds, up from a quarter, step several clocks, since only they make cluster time itself step; the other half is
needed because `TimeChecker` assumes one wrong clock. Nothing was added per reading.

This review left a producer's old timestamp to age its record, because it cannot be told from a backfill and Kafka treats it alike.

## A producer's clock

That was still one clock deciding a deletion. A producer 6 hours behind had its acknowledged commands dropped by a 15-minute expiry. A backfill need not be told
from a wrong clock, since keeping either for the retention time loses nothing. The first four verdicts are reasoned.

| Option | Verdict |
|---|---|
| `LogAppendTime` by default | It destroys event times. |
| Refuse old timestamps | It breaks backfills and Kafka Streams. |
| Raise the entry's greatest timestamp to the append time | One line, but that field is the time index. Every timestamp search in a backfill would scan the log. |
| A field in the entry's header, and in each segment's summary | New versions of stored formats, and 8 bytes in every entry |
| **A state change, only where a timestamp is over 1 s off** | Chosen. Expiry reads it from the entry, and retention from 32 merged ranges in the shard's state. |

Such a batch gets an entry of its own. Otherwise an MQTT command that an outage had delayed would share the append time of a delayed batch, and be delivered after its expiry.
In holdover every entry logs the latest time that may be right, which also removes the early expiry under a slow monotonic clock. Before the first agreement it does not,
because a clock that the continuous one has overruled would then hold retention. The minimum storage time of one minute from [entry 29](29-compatibility.md) is gone, since this covers it.

`CompactionTest` expected a record of 1970 to be deleted after that minute, and by the first `compact,delete` pass. Both cases now require it to stay for the retention time, and to go after it.
The reasoned cost is one comparison per Kafka record, one volatile read per entry, and about 100 bytes for each such batch. A backfill stays on the disks for the whole retention time.
