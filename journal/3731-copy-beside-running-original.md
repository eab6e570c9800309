# A copy used the store of an original that was running

**Found by** a model, which checked the claim that a cluster from copied disks is detected while the original runs ([2301](2301-object-collection.md#ownership)).

**Cause.** Each node watched only its own marker. If its original was stopped, removed or replaced, nothing overwrote that marker. The copy's other nodes did notice theirs, but still wrote the markers by which this node verified them.
It then had the right to upload and delete. On real processes, with one node of the original killed, the two clusters claimed 13 owner generations from each other in a minute, each of which supersedes the other's backups. That run lost no range.

**Rule.** A node uses the store only after it has seen the marker of every live storage node stay unchanged.

**Fix.** A marker counts its writes, so that two processes which alternate never show a peer the same text twice. `StoreMonitor` verifies a peer only after three equal reads. A peer that has passed once needs only its new incarnation after a restart, as before.

**Cost.** When a node first meets a peer, as after an addition, its uploads pause for three checks instead of one, or 15 s. Earlier builds ignore the count.

**Tests.** `StoreMonitorTest.shouldNotUseStoreAsCopyWhileAnyNodeOfOriginalRuns` failed before the fix. The same script now leaves one generation.

## A copy of a stopped original

This part stays open as `copied-cluster-shares-store`, among the limits of the fault model. Take a rehearsal without `read_only` while no node of the original reaches the store, and a real recovery from the same copies onto the same machines.
Disks, settings, commands and the store are equal in both. The recovery must apply retention and deletions, so the rehearsal does too.

| Option, not built | Why not |
|---|---|
| A restored directory deletes nothing until an operator confirms | That is `read_only` with the opposite default. The operator who omits one would give the other, and a recovery that omits it fills the store. |
| Take changed addresses for a rehearsal | A recovery onto new machines changes them too. |

`RestoreAfterChangeTest.shouldKeepHistoryOfStoppedOriginalThatItsCopyDeletes` has the expected failure.
