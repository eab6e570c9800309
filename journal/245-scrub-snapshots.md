# Damage to shard snapshots stayed hidden until a restart

**Found.** A documented limit. If the last intact replica lost its snapshot, the shard stayed unavailable.

**Cause.** The scrubber read only entries.

**Fix.** Each pass after the first reads every snapshot, and a damaged one is replaced from the state in memory. A loop holds one snapshot
in memory for that.

**Test.** `ScrubTest`.
