# Damage to shard snapshots stayed hidden until a restart

**Found.** A documented limit. If the last intact replica lost its snapshot, the shard stayed unavailable.

**Cause.** The scrubber read only entries.

**Fix.** Each pass after the first reads every snapshot, and a damaged one is replaced from the state in memory. A loop holds one snapshot
in memory for that. The scrubber still starts over at each restart, and its rate is still fixed.

**Test.** `ScrubTest`, in which the restart is an expected failure.
