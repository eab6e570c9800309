# Session expiry counts from the commit of the disconnect

**Problem.** The contract counts the interval from the commit, but the logged start was read before the append. If the commit stalled while the shard was writable,
the session ended early: no device could resume during the stall, and the time counted. The two test cases for this had been removed with the [session clock](2001-session-clock.md).

**Rule.** An interval does not run before its disconnect is committed, and no leader logs a clock value beyond the start of such an interval.

| Option | Outcome |
|---|---|
| Stop the clock while a disconnect is uncommitted | Rejected on paper: under slow commits and steady disconnects every other session lasts several times as long, which was `slow-commits-delay-expiry`. |
| Log the start in a second operation after every commit | Exact, but doubles the operations of a storm of disconnects, and a new leader needs a state "not started" in entries and snapshots. |
| Hold the interval in the leader's memory only | A new leader would count the stall, because later entries log the clock. |
| Log a start 0.1 s ahead, correct it after a later commit, and limit the *logged* clock until then | Chosen. The correction precedes every later clock value in the log, so any prefix is right. It needs no new format, and a normal disconnect no second operation. |

**Cost.** A session lasts up to 0.1 s longer. If its leader crashes during a stall, the stall counts for no session, like an outage.

**Evidence.** `OutageExpiryTest` has the removed cases again, and one with a failover. With the rule disabled, the focused scenario `stalled-disconnect` failed 6 of its first 14 seeds.
