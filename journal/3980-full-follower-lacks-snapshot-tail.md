# A full follower kept a snapshot beyond its log's end

**Found by** a model that tested entry 3741 on real processes, before any release had it. A full follower took the leader's snapshot and got no entries.
As a sole survivor it served 0 of 1,500 records, and after an accepted loss it never led. A second script showed that it got no snapshot at all once the leader had evicted every upload.

**Cause.** The log restarts after the last uploaded entry, and the snapshot's index is later. The state is unusable until the log reaches that index.

**Rule.** A follower that gives up its log for a snapshot also gets the entries up to the snapshot's index.

**Fix.** The leader sends that tail in chunks that are small enough for the write-ahead log, because a disk without a reserve rejects bulk writes.
It starts only if the tail is at most about one snapshot interval, the follower's write-ahead log is not reserved for retention, and no other transfer to that node runs. The leader's log may start right after its uploads.

**Failed attempt.** Requiring `RESERVE_ONLY` for the snapshot left the follower of the existing test full: its checkpoint had used up the reserve.

**Cost.** A follower that stays full gets a snapshot and a tail after each snapshot with new uploads, instead of once. Its shards are freed one after another.

**Test.** `TieringFaultsTest.shouldKeepFollowerReadableThatStaysFullAfterSnapshot` failed before the fix in all three cases.

## Still open

- `follower-without-reserve-stays-full`: a follower that cannot write the snapshot, or whose write-ahead log is reserved for retention, keeps its segments and stays readable.
- A change of leader during the tail, or a write-ahead log that fills during it, leaves that one replica unusable until it has space or gets the next snapshot. Any interrupted catch-up leaves that state.
