# A checkpoint consumed the released disk reserve

**Found.** The tester of storage (a model) filled the disks under write load. A second after the release under 1 MiB was free, the
controller stopped, and retention could not be shortened.

**Cause.** A checkpoint repeated its failed write every second, whatever the free space was.

**Fix.** A checkpoint writes only if all of its remaining entries fit beside the reserve. While it waits, it drops the runs of segments
whose deletion is durable. Otherwise it would keep the very files that retention has to delete. Another program that keeps writing can still
take the released space.

**Test.** `ReserveFileTest.shouldKeepReserveFromCheckpointUntilRetentionDeletesItsEntries`.
