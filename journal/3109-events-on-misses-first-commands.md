# The first commands after switching outcomes on had none

**Found by** a model tester. About 15 of 200 commands that followed the successful request had no outcome.

**Cause.** The request returned with the controller's commit, and each session shard started at its own later barrier.

**Fix.** The request, over HTTP or Kafka, sends `ConfirmEventSettings` to every session shard, and returns once all have committed the change. After 12 s it fails with a timeout that says so.


**Cost.** The request takes some tenths of a second longer, and needs a leader for every session shard. The query needs cluster version 4.

**Test.** `EventStreamsIT.shouldReportCommandsThatFollowSwitchAtOnce`. A simulated cluster won the race without the fix too, even with a paused node or slow disks.
