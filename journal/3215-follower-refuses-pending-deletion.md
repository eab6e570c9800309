# A follower answered OFFSET_OUT_OF_RANGE for records that were not deleted

**Found by** the simulator, in 2 of about 220 seeds. It came with [the fix for librdkafka's stall](3004-fetch-shapes-crash-clients.md).

**Cause.** The leader's range starts behind a deletion in progress, which the controller may still refuse. The follower's answer for such an offset had become final, so a client could reset its position.

**Fix.** From cluster version 4 the range also names the end of the final deletions. Only an offset below that is out of range; one in between gets `OFFSET_NOT_AVAILABLE`.

**Cost.** Until `finalize`, librdkafka 2.0 still stalls at a follower for a deleted offset.

**Test.** `FollowerFetchTest.shouldNotRefuseOffsetWhoseDeletionMayBeCanceled`.
