# The benchmark's subscriber reported stored readings as lost

**Found by** a review of the documented limits (a model), with the subscriber's node stopped during a run.

**Cause.** The audit expected every acknowledged reading, although the subscriber's session ends with its connection.

**Fix.** After `SESSION_LOST`, which still fails the run, only gaps before a device's last received reading count as lost.

**Test.** `SubscriberTaskTest.shouldNotReportLossAfterItsNodeStops`.
