# The scrubber might never reach some entries

**Found.** A documented limit. Damage on a large or often restarted node stayed hidden until another copy failed.

**Cause.** Each boot started a new pass, and the rate was a fixed 10 MiB/s whatever the node held.

**Fix.** The shards have a cyclic order, and each loop stores its position. A boot continues there and goes round once, so a position that is stale, or
from another number of loops, omits nothing. The first pass also waits until all replicas are open. A turn reads as much as a pass of one day needs.

**Tests.** `ScrubTest.shouldResumePassAfterRestart`, which was an expected failure, and `shouldReadFasterToCompletePassWithinMaxDuration`.

**Cost.** One small synced write per second and node during a pass, and more background reads above 0.9 TB per node. Neither was measured.
