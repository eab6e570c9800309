# A stale marker ended a deleted stream's restore period at once

**Found by** a model tester, on real processes. A deleted stream returned through copies of the disks. When it was deleted again over a day later, the next collection deleted its objects.

**Cause.** The collector removes the markers of existing streams, but did not run in a cluster whose metadata had no deletion, as after that rollback.

**Fix.** It then still visits the markers. Its first pass starts as soon as the node may delete, so a rollback's markers go about 20 s after the start, and not after 10 minutes.

**Cost.** One listing per collection interval in a cluster without deletions.

**Remains.** A stream that is deleted again before that pass inherits the marker.

**Test.** `RestoreAfterChangeTest.shouldRemoveDeletionMarkerOfExistingStream` failed before the fix. The tester's script now restores the stream.
